package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

// The reserve is 1/reserveDivisor of a file system, because compactions grow with the
// stores. It is at least minReserveBytes, but at most half of the file system.
const (
	minReserveBytes = 256 << 20
	reserveDivisor  = 1000
)

// Space describes a file system. The zero value is one that is not full.
type Space struct {
	SizeBytes, FreeBytes int64
	// ReserveBytes is the free space that new data must leave, so that the log,
	// checkpoints and compactions can carry out deletes.
	ReserveBytes int64
}

// GetSpace describes the file system of directory, or returns zero if that cannot tell.
func GetSpace(fileSystem vfs.FS, directory string) Space {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil {
		return Space{}
	}
	totalBytes := int64(usage.TotalBytes)
	return Space{
		SizeBytes:    totalBytes,
		FreeBytes:    int64(usage.AvailBytes),
		ReserveBytes: min(max(totalBytes/reserveDivisor, minReserveBytes), totalBytes/2),
	}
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
	case s.ReserveBytes > 0 && s.FreeBytes-pendingBytes < s.ReserveBytes/2:
		return Exhausted
	case s.FreeBytes < s.ReserveBytes:
		return Full
	}
	return NotFull
}
