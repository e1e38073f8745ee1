package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestExtendedAttributesReadInViewAreConditions(t *testing.T) {
	a, b, _ := startMounts(t)
	b.runShell("touch file; mkdir directory; touch directory/child")
	for call, observe := range map[string]func(path string){
		"getxattr":  func(path string) { must(unix.Getxattr(path, "user.owner", make([]byte, 16))) },
		"listxattr": func(path string) { must(unix.Listxattr(path, make([]byte, 64))) },
		"refused setxattr": func(path string) {
			expectErrno(t, "XATTR_CREATE", unix.Setxattr(path, "user.owner", nil, unix.XATTR_CREATE), unix.EEXIST)
		},
	} {
		for _, name := range []string{"file", "directory"} {
			check(t, unix.Setxattr(b.getPath(name), "user.owner", []byte("free"), 0))
			for _, isChanged := range []bool{false, true} {
				view := a.begin("t")
				view.expectContent("directory/child", "")
				observe(view.getPath(name))
				view.write("booking", "Ada")
				if isChanged {
					check(t, unix.Removexattr(b.getPath(name), "user.owner"))
					expectErrno(t, "commit after "+call+" of "+name, view.commit(), unix.ECANCELED)
				} else {
					check(t, view.commit())
				}
			}
		}
	}
}

func TestSymbolicLinksStayInView(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell(`mkdir flight links; echo 100 > flight/seats; ln -s seats flight/alias
		ln -s "$PWD/flight" links/absolute; ln -s "$PWD" links/root; ln -s ../../../flight links/above`)
	check(t, os.Symlink(t.TempDir(), a.getPath("links/outside")))
	view := a.begin("t")
	view.write("links/absolute/seats", "99\n")
	view.expectContent("links/root/flight/seats", "99\n")
	for _, name := range []string{"links/above/seats", "links/outside/seats"} {
		expectErrno(t, "write of "+name, os.WriteFile(view.getPath(name), []byte("98\n"), 0o644), unix.EXDEV)
	}
	require.Equal(t, a.getPath("flight"), must(os.Readlink(view.getPath("links/absolute"))))
	check(t, os.Remove(view.getPath("flight/alias")))
	expectErrno(t, "readlink through a link", getError(os.Readlink(view.getPath("links/absolute/alias"))), unix.ENOENT)
	b.expectContent("flight/seats", "100\n")
	check(t, view.commit())
	b.expectContent("flight/seats", "99\n")
}
