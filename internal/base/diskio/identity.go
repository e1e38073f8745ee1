package diskio

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// GetFileIdentity returns a nonzero hash of the inode number and birth time of the file at descriptor, which no copy of it preserves.
func GetFileIdentity(descriptor uintptr) (uint64, error) {
	var status unix.Statx_t
	if err := unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return 0, fmt.Errorf("statx: %w", err)
	}
	fields := binary.LittleEndian.AppendUint64(nil, status.Ino)
	if status.Mask&unix.STATX_BTIME != 0 {
		fields = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(fields, uint64(status.Btime.Sec)), status.Btime.Nsec)
	}
	return xxh3.Hash(fields) | 1, nil
}
