package fstree

import "golang.org/x/sys/unix"

// OpenForExecution is the kernel's FMODE_EXEC in the flags of an OPEN request.
const OpenForExecution = 0x20

// IsReadable takes the flags of an open.
func IsReadable(flags uint32) bool { return flags&unix.O_ACCMODE != unix.O_WRONLY }

// IsWritable takes the flags of an open.
func IsWritable(flags uint32) bool { return flags&unix.O_ACCMODE != unix.O_RDONLY }

// IsAppending takes the flags of an open.
func IsAppending(flags uint32) bool { return flags&unix.O_APPEND != 0 && IsWritable(flags) }

// IsRewriting omits a truncation for appending, which commits at once.
func IsRewriting(flags uint32) bool { return flags&(unix.O_TRUNC|unix.O_APPEND) == unix.O_TRUNC }

// CanChangeFile reports whether an open with flags can write, create or truncate.
func CanChangeFile(flags uint32) bool {
	return IsWritable(flags) || flags&(unix.O_CREAT|unix.O_TRUNC) != 0
}

// CanTransfer reports whether an open with flags yields a descriptor that can read.
func CanTransfer(flags uint32) bool { return IsReadable(flags) && flags&OpenForExecution == 0 }
