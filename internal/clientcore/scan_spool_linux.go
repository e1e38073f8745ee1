package clientcore

import (
	"os"

	"golang.org/x/sys/unix"
)

// createSpoolFile returns an unlinked temporary file and a quarter of the free space, or nil and zero.
func createSpoolFile() (_ *os.File, sizeLimit int64) {
	var status unix.Statfs_t
	if unix.Statfs(os.TempDir(), &status) != nil {
		return nil, 0
	}
	file, err := os.OpenFile(os.TempDir(), os.O_RDWR|os.O_EXCL|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, 0
	}
	return file, int64(status.Bavail * uint64(status.Bsize) / 4)
}
