package diskio

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The reserve is 1/reserveDivisor of a file system, because compactions grow with the
// stores. It is at least minReserveBytes and minReserveInodes, but at most half of the file system.
const (
	minReserveBytes  = 256 << 20
	minReserveInodes = 2048
	reserveDivisor   = 1000
)

// Space describes a file system. The zero value is one that is not full.
type Space struct {
	SizeBytes, FreeBytes int64
	// ReserveBytes is the free space that new data must leave, so that the log,
	// checkpoints and compactions can carry out deletes.
	ReserveBytes int64
	// FreeInodes and ReserveInodes are the same for files. They are zero if the file system has no such limit.
	FreeInodes, ReserveInodes int64
}

// String describes the free space and the reserve.
func (s Space) String() string {
	return fmt.Sprintf("%d bytes and %d inodes free, with a reserve of %d and %d", s.FreeBytes, s.FreeInodes, s.ReserveBytes, s.ReserveInodes)
}

func getReserve(total, minimum int64) int64 { return min(max(total/reserveDivisor, minimum), total/2) }

// GetSpace describes the file system of directory, or returns zero if that cannot tell.
func GetSpace(fileSystem vfs.FS, directory string) Space {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil {
		return Space{}
	}
	totalBytes := int64(usage.TotalBytes)
	space := Space{SizeBytes: totalBytes, FreeBytes: int64(usage.AvailBytes), ReserveBytes: getReserve(totalBytes, minReserveBytes)}
	// vfs.DiskUsage has no inodes. A file system without a limit reports none at all, or -1 free ones.
	var status unix.Statfs_t
	if vfs.Root(fileSystem) == vfs.Default && unix.Statfs(directory, &status) == nil && status.Ffree <= status.Files {
		space.FreeInodes, space.ReserveInodes = int64(status.Ffree), getReserve(int64(status.Files), minReserveInodes)
	}
	return space
}

// Fullness says how much of its reserve a file system has used.
type Fullness uint8

// The degrees of fullness, in increasing order.
const (
	// NotFull admits every write.
	NotFull Fullness = iota
	// Full admits no new data. Existing data may still move.
	Full
	// Exhausted means that half of the reserve is used too. Only deletes are admitted.
	Exhausted
)

// GetFullness returns the fullness of a file system to which pendingBytes are still
// to be written. They count only against the reserve, because writing them releases as
// many bytes of the log.
func (s Space) GetFullness(pendingBytes int64) Fullness {
	switch {
	case s.ReserveBytes > 0 && s.FreeBytes-pendingBytes < s.ReserveBytes/2, s.FreeInodes < s.ReserveInodes/2:
		return Exhausted
	case s.FreeBytes < s.ReserveBytes, s.FreeInodes < s.ReserveInodes:
		return Full
	}
	return NotFull
}
