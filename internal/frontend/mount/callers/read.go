package callers

import (
	"errors"
	"math"

	"golang.org/x/sys/unix"
)

// GetReadOffset returns the file offset at which a call of the read family or a transfer started. The
// kernel stores the new position only when the call returns. Any other call gives errors.ErrUnsupported.
func (c *Call) GetReadOffset() (int64, error) {
	if transfer, isTransfer := c.GetTransfer(); isTransfer {
		return transfer.GetOffset()
	}
	switch c.number {
	case unix.SYS_READ, unix.SYS_READV:
	case unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		offset := int64(c.arguments[3])
		if c.is32Bit {
			offset |= int64(c.arguments[4] << 32)
		}
		// The offset -1 makes preadv2 use the position.
		if offset >= 0 {
			return offset, nil
		}
	default:
		return 0, errors.ErrUnsupported
	}
	info, err := readDescriptorInfo(c.threadID, int32(c.arguments[0]))
	return int64(info.GetNumber("pos", 10)), err
}

// GetReadLength returns the bytes that a call of the read family or a transfer asks for. Any other
// call gives errors.ErrUnsupported.
func (c *Call) GetReadLength() (int64, error) {
	if transfer, isTransfer := c.GetTransfer(); isTransfer {
		return int64(min(uint64(transfer.Length), math.MaxInt64)), nil
	}
	switch c.number {
	case unix.SYS_READ, unix.SYS_PREAD64:
		return int64(c.arguments[2]), nil
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return c.getVectorLength()
	}
	return 0, errors.ErrUnsupported
}

// UsesDescriptor reports whether the call reads or changes the attributes of the descriptor in its first argument.
func (c *Call) UsesDescriptor() bool {
	switch c.number {
	case unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR, unix.SYS_FGETXATTR, unix.SYS_FLISTXATTR:
		return true
	case unix.SYS_UTIMENSAT:
		return c.arguments[1] == 0 || c.arguments[3]&unix.AT_EMPTY_PATH != 0
	}
	return c.StatsDescriptor()
}

// GetDescriptor returns the call's first argument.
func (c *Call) GetDescriptor() int32 { return int32(c.arguments[0]) }

// UseDescriptorCopy calls use with a copy of a descriptor of the thread. It returns EBADF unless that is a regular file.
func UseDescriptorCopy(threadID uint32, descriptor int32, use func(duplicate int) error) error {
	duplicate, release, err := openCopy(threadID, descriptor)
	defer release()
	if err != nil {
		return err
	}
	var stat unix.Statx_t
	_ = unix.Statx(duplicate, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat)
	if stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return unix.EBADF
	}
	return use(duplicate)
}
