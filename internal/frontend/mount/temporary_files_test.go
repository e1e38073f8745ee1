package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func getDescriptorPath(opened *os.File) string { return fmt.Sprint("/proc/self/fd/", opened.Fd()) }

func (m *testMount) linkDescriptor(opened *os.File, name string) error {
	return unix.Linkat(unix.AT_FDCWD, getDescriptorPath(opened), unix.AT_FDCWD, m.getPath(name), unix.AT_SYMLINK_FOLLOW)
}

func TestTemporaryFileAppearsWholeAtItsLink(t *testing.T) {
	for _, acknowledgment := range []Acknowledgment{AcknowledgeClose, AcknowledgeFsync} {
		t.Run(string(acknowledgment), func(t *testing.T) {
			mounts := startSiteMounts(t, 2, "-supervise", "-acknowledge", string(acknowledgment))
			a, b := mounts[0], mounts[1]
			a.runShell("mkdir d e; touch taken")
			for name, testCase := range map[string]struct {
				flags, size int
			}{"empty": {unix.O_RDWR, 0}, "small": {unix.O_RDWR, 5}, "appended": {unix.O_RDWR | unix.O_APPEND, 5}, "streamed": {unix.O_RDWR, 9 << 20}} {
				name, content := "e/"+name, strings.Repeat("x", testCase.size)
				opened := a.open("d", unix.O_TMPFILE|testCase.flags)
				must(opened.WriteString(content))
				check(t, errors.Join(opened.Chmod(0o640), opened.Sync()))
				expectLinkCount(t, opened, 0)
				a.expectNames("d", "")
				expectErrno(t, "link to a name that exists", a.linkDescriptor(opened, "taken"), unix.EEXIST)
				check(t, a.linkDescriptor(opened, name))
				expectLinkCount(t, opened, 1)
				expectErrno(t, "second link", a.linkDescriptor(opened, "second"), unix.EPERM)
				check(t, a.syncPath("e"))
				b.expectContent(name, content)
				require.True(t, os.SameFile(must(opened.Stat()), must(os.Stat(a.getPath(name)))), name)
				require.Equal(t, os.FileMode(0o640), must(os.Stat(b.getPath(name))).Mode(), name)

				must(opened.WriteString("end"))
				expectRead(t, opened, int64(testCase.size), 10, "end")
				check(t, errors.Join(opened.Close(), a.syncPath(name)))
				b.expectContent(name, content+"end")
			}

			exclusive := a.open("d", unix.O_TMPFILE|unix.O_RDWR|unix.O_EXCL)
			writeAt(t, exclusive, 2, "text")
			require.Equal(t, "\x00\x00text", string(must(os.ReadFile(getDescriptorPath(exclusive)))))
			expectErrno(t, "link after O_EXCL", a.linkDescriptor(exclusive, "exclusive"), unix.ENOENT)

			kept, lost := a.open("d", unix.O_TMPFILE|unix.O_WRONLY), a.open("d", unix.O_TMPFILE|unix.O_WRONLY)
			writeAt(t, kept, 0, "kept")
			writeAt(t, lost, 0, "lost")
			a.handOver()
			check(t, errors.Join(a.linkDescriptor(kept, "kept"), kept.Sync()))
			a.crashWorker()
			require.Error(t, a.linkDescriptor(lost, "lost"), "link of a file whose content the crash has dropped")
			b.expectContent("kept", "kept")
			b.expectNames("", "d e kept taken")
		})
	}
}

func TestTemporaryFileNeedsPermissionsAndLeavesNoObject(t *testing.T) {
	skipWithoutRoot(t)
	cluster := clienttest.Start(t, clienttest.Options{})
	m, store := startMount(t, cluster.WriteConfig(0)), cluster.NewClient(t, 0)
	m.runShell("chmod 755 .; mkdir -m 777 open; mkdir .txn/view")
	expectErrno(t, "O_TMPFILE in a view", m.tryOpen(".txn/view/open", unix.O_TMPFILE|unix.O_RDWR), unix.EOPNOTSUPP)
	runAsUser(1000, func() {
		expectErrno(t, "O_TMPFILE without write permission", m.tryOpen("", unix.O_TMPFILE|unix.O_RDWR), unix.EACCES)
		opened := m.open("open", unix.O_TMPFILE|unix.O_RDWR)
		expectErrno(t, "link without write permission", m.linkDescriptor(opened, "f"), unix.EACCES)
	})
	countTemporaryObjects := func() int {
		return len(must(store.List(t.Context(), clientcore.ListRequest{Prefix: object.UnlinkedPrefix, After: object.UnlinkedPrefix})).Entries)
	}
	var opened *os.File
	m.expectCommits("an O_TMPFILE without a link", 0, func() {
		opened = m.open("open", unix.O_TMPFILE|unix.O_RDWR)
		writeAt(t, opened, 0, "text")
		check(t, opened.Sync())
	})
	expectErrno(t, "link into a view", m.linkDescriptor(opened, ".txn/view/f"), unix.EXDEV)
	// A change of the size by path commits the file.
	check(t, os.Truncate(getDescriptorPath(opened), 2))
	check(t, opened.Close())
	waitUntil(t, "the temporary area is empty", func() bool { return countTemporaryObjects() == 0 })
}

func TestChildrenReopenTemporaryFile(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	for name, testCase := range map[string]struct {
		flags       int
		isCommitted bool
	}{"pending": {0, false}, "appended": {unix.O_APPEND, false}, "committed": {0, true}} {
		opened := m.open("", unix.O_TMPFILE|unix.O_RDWR|testCase.flags)
		must(opened.WriteString("earlier content"))
		if testCase.isCommitted {
			check(t, os.Truncate(getDescriptorPath(opened), 7))
		}
		writer := m.newShell("cp /bin/true /dev/stdout; chmod 755 /dev/stdout; printf end >> /dev/stdout")
		writer.Stdout, writer.Stderr = opened, os.Stderr
		require.NoError(t, writer.Run(), name)

		readOnly := must(os.Open(getDescriptorPath(opened)))
		check(t, opened.Close())
		program := exec.Command("/dev/fd/3")
		program.ExtraFiles = []*os.File{readOnly}
		require.NoError(t, program.Run(), name)
		check(t, errors.Join(m.linkDescriptor(readOnly, name), readOnly.Close()))
		m.expectContent(name, string(must(os.ReadFile("/bin/true")))+"end")
	}
}

func TestTemporaryFileOfOtherUserIsProtected(t *testing.T) {
	skipWithoutRoot(t)
	// A setting that the mount cannot read is on.
	m := startSiteMounts(t, 1, "-sysctl-directory", t.TempDir())[0]
	m.runShell("chmod 777 .")
	opened := m.open("", unix.O_TMPFILE|unix.O_RDWR)
	writeAt(t, opened, 0, "text")
	runAsUser(1000, func() {
		expectErrno(t, "link without write permission", m.linkDescriptor(opened, "f"), unix.EPERM)
		expectErrno(t, "O_TRUNC without write permission", getError(os.OpenFile(getDescriptorPath(opened), os.O_TRUNC, 0)), unix.EACCES)
	})
	check(t, opened.Chmod(0o666))
	runAsUser(1000, func() { check(t, m.linkDescriptor(opened, "f")) })
	m.expectContent("f", "text")
}

func TestPathDescriptorLinksClosedTemporaryFile(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	opened := m.open("", unix.O_TMPFILE|unix.O_RDWR)
	pathDescriptor := must(os.OpenFile(getDescriptorPath(opened), unix.O_PATH, 0))
	defer pathDescriptor.Close()
	check(t, opened.Close())
	waitUntil(t, "the mount has released the file", func() bool { return getError(pathDescriptor.Stat()) != nil })
	linkErr := m.linkDescriptor(pathDescriptor, "f")
	expectedfailure.Run(t, "an O_PATH descriptor does not keep a temporary file", func(t require.TestingT) {
		require.NoError(t, linkErr)
	})
}
