// Package disktest gives tests small file systems of their own, to fill or damage.
package disktest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// FixedUsageFS reports Usage whatever it holds.
type FixedUsageFS struct {
	vfs.FS
	Usage vfs.DiskUsage
}

// GetDiskUsage implements vfs.FS.
func (f FixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.Usage, nil }

// Unwrap implements vfs.FS. It hides the real file system, whose inodes would otherwise count.
func (FixedUsageFS) Unwrap() vfs.FS { return nil }

// MountTmpfs mounts a tmpfs of sizeMiB on directory until the test ends. It skips
// the test if the process may not mount.
func MountTmpfs(t testing.TB, directory string, sizeMiB int) {
	t.Helper()
	err := unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%dm,mode=700", sizeMiB))
	if errors.Is(err, os.ErrPermission) {
		t.Skipf("mount a tmpfs on %s: %v", directory, err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
}

// FillFileSystem takes all free space of a file system from MountTmpfs for a new
// file in directory, and returns that file's path.
func FillFileSystem(t testing.TB, directory string) string {
	t.Helper()
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	require.EqualValues(t, unix.TMPFS_MAGIC, status.Type, "file system type of %s", directory)
	file, err := os.CreateTemp(directory, "filler")
	require.NoError(t, err)
	for data := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(data)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	require.NoError(t, file.Close())
	return file.Name()
}

// LoopDisk is ext4 on a loop device. Its image is sparse, and is alone on a tmpfs, so
// filling that makes the device fail writes as a thin volume does.
type LoopDisk struct {
	Directory, ImagePath string
}

// MountLoopDisk mounts a new disk until the test ends. It skips the test without loop devices.
func MountLoopDisk(t testing.TB) LoopDisk {
	t.Helper()
	backingDirectory := t.TempDir()
	MountTmpfs(t, backingDirectory, 40)
	disk := LoopDisk{Directory: t.TempDir(), ImagePath: filepath.Join(backingDirectory, "image")}
	for _, command := range []*exec.Cmd{
		// A journal would abort at the first failed write, and end all access.
		exec.Command("mkfs.ext4", "-q", "-b", "4096", "-O", "^has_journal", disk.ImagePath, "128m"),
		disk.newMountCommand(),
	} {
		output, err := command.CombinedOutput()
		if err != nil {
			t.Skipf("%v: %v: %s", command, err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk.Directory, unix.MNT_DETACH)) })
	return disk
}

func (d LoopDisk) newMountCommand() *exec.Cmd {
	return exec.Command("mount", "-o", "loop,errors=continue", d.ImagePath, d.Directory)
}

// Remount empties the disk's page cache.
func (d LoopDisk) Remount(t testing.TB) {
	t.Helper()
	require.NoError(t, unix.Unmount(d.Directory, 0))
	require.NoError(t, d.newMountCommand().Run())
}

// EraseFromDevice zeroes the last occurrence of pattern in the image. The page cache keeps it.
func (d LoopDisk) EraseFromDevice(t testing.TB, pattern []byte) {
	t.Helper()
	content, err := os.ReadFile(d.ImagePath)
	require.NoError(t, err)
	image, err := os.OpenFile(d.ImagePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = image.WriteAt(make([]byte, len(pattern)), int64(bytes.LastIndex(content, pattern)))
	require.NoError(t, errors.Join(err, image.Close()))
}
