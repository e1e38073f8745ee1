package mount

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mountOverlay returns the path, with a final slash, of an overlay whose lower directory on m has the files f and other.
func (m *testMount) mountOverlay() string {
	t := m.t
	check(t, os.Mkdir(m.getPath("lower"), 0o755))
	m.write("lower/f", "1")
	m.write("lower/other", "other")
	// The temporary directory may be on a file system that cannot hold an upper directory.
	local := t.TempDir()
	check(t, unix.Mount("tmpfs", local, "tmpfs", 0, ""))
	t.Cleanup(func() { check(t, unix.Unmount(local, unix.MNT_DETACH)) })
	for _, name := range []string{"upper", "work", "merged"} {
		check(t, os.Mkdir(local+"/"+name, 0o755))
	}
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s/upper,workdir=%s/work", m.getPath("lower"), local, local)
	if err := unix.Mount("overlay", local+"/merged", "overlay", 0, options); err != nil {
		t.Skipf("overlayfs is unavailable: %v", err)
	}
	return local + "/merged/"
}

func TestOverlayCopiesUpLowerFileWithOpenReader(t *testing.T) {
	skipWithoutRoot(t)
	other, m, _ := startMounts(t)
	merged := m.mountOverlay()
	other.write("lower/f", "3")
	require.Equal(t, "32", m.runShell(`cd `+merged+`; exec 7< f; printf 2 >> f; exec 7<&-; cat f`))
}

func TestOverlayReadsLowerFileTwiceAfterTransfer(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	merged := m.mountOverlay()
	must(os.Stat(merged + "f"))
	// Each further reader of a file in this directory would now get a node of its own.
	require.Equal(t, "other", must(readBySendfile(m.open("lower/other", unix.O_RDONLY), 0, 5)))
	m.open("lower/f", unix.O_RDONLY)
	m.expectContent("lower/f", "1")
	require.Equal(t, "11", m.runShell(`cd `+merged+`; exec 7< f; cat f; exec 7<&-; cat f`))
}

func TestRewriteOfMappedFileSucceedsAfterOverlay(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	merged := m.mountOverlay()
	must(os.Stat(merged + "f"))
	check(t, unix.Unmount(merged, unix.MNT_DETACH))
	copyMapping, _ := mapFile(t, m.open("lower/f", unix.O_RDONLY))
	copyMapping(1)
	m.write("lower/f", "2")
	m.expectContent("lower/f", "2")
	require.Equal(t, "1", copyMapping(1))
}
