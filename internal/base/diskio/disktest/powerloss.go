package disktest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// VolatileDisk is ext4 with a journal on a loop device, which can lose what has not been synced.
type VolatileDisk struct {
	directory, imagePath string
}

// MountVolatileDisk mounts a new disk on directory until the test ends. Like MountTmpfs, it needs the privilege to mount.
func MountVolatileDisk(t testing.TB, directory string) VolatileDisk {
	t.Helper()
	backingDirectory := t.TempDir()
	MountTmpfs(t, backingDirectory, 2048)
	disk := VolatileDisk{directory, filepath.Join(backingDirectory, "image")}
	runCommand(t, "mkfs.ext4", "-q", "-b", "4096", disk.imagePath, "2000m")
	disk.mountImage(t)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	// A new file system's root is not empty.
	require.NoError(t, errors.Join(os.Remove(filepath.Join(directory, "lost+found")), os.Chmod(directory, 0o700), syncFileSystem(directory)))
	return disk
}

func runCommand(t testing.TB, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
}

func syncFileSystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(file.Fd())), file.Close())
}

func (d VolatileDisk) mountImage(t testing.TB) {
	t.Helper()
	runCommand(t, "mount", "-o", "loop,commit=600", d.imagePath, d.directory)
}

// CutPower drops the unsynced data and metadata, and fails all further access until RestorePower.
func (d VolatileDisk) CutPower(t testing.TB) {
	t.Helper()
	// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
	const shutdownRequest, noLogFlush = 0x8004587d, 2
	file, err := os.Open(d.directory)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.IoctlSetPointerInt(int(file.Fd()), shutdownRequest, noLogFlush), file.Close()))
}

// RestorePower mounts a copy of the device as CutPower left it. The old mount may linger, in the
// mount namespace of an unrelated process or in a forked child, and would otherwise be reused.
func (d VolatileDisk) RestorePower(t testing.TB) {
	t.Helper()
	require.NoError(t, unix.Unmount(d.directory, unix.MNT_DETACH))
	runCommand(t, "cp", "--sparse=always", d.imagePath, d.imagePath+".next")
	require.NoError(t, os.Rename(d.imagePath+".next", d.imagePath))
	d.mountImage(t)
}
