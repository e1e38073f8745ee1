// Package callers finds out what the kernel omits from a FUSE request: the system
// call that the requesting thread is blocked in, and its arguments.
//
// It needs the permission to trace that thread, which root has. It never stops the
// thread or writes to its memory. See journal/page-cache.md.
package callers

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A thread queues its request before it blocks, and may be preempted in between.
	// It is polled spinCount times, and then at pollInterval up to maxPollCount in all.
	spinCount, maxPollCount = 20, 2000
	pollInterval            = time.Millisecond
	// maxVectorCount is UIO_MAXIOV.
	maxVectorCount = 1024
	// Newer architectures have only the variants of these that take a directory.
	hasLegacyCalls                        = runtime.GOARCH == "amd64"
	legacyOpen, legacyAccess, legacyCreat = 2, 21, 85
	legacyMkdir, legacyMknod              = 83, 133
	legacyReadlink, legacySymlink         = 89, 88
)

// runningLine is the syscall file of a thread that is not blocked.
const runningLine = "running\n"

// ringThreadAddresses is the stack pointer and the program counter of a thread of io_uring, which has no user mode.
const ringThreadAddresses = "0x0 0x0\n"

type thread struct {
	threadID uint32
	// beforeWait precedes each step that may block.
	beforeWait func()
	// is32Bit says that pointers and lengths in the thread's memory have 32 bits.
	is32Bit bool
}

// Call is the system call that a thread is blocked in.
type Call struct {
	thread
	// number is -1 in a page fault outside any system call.
	number    int64
	arguments [6]uint64
	// hasShortOffset says that the call is a sendfile whose offset has 32 bits.
	hasShortOffset bool
}

// GetCall returns the call of a thread that is blocked or about to block. It and the
// methods of its result call beforeWait before each step that may block.
func GetCall(threadID uint32, beforeWait func()) (Call, error) {
	for count := range maxPollCount {
		line, err := readCallLine(threadID)
		if err != nil {
			return Call{}, fmt.Errorf("read the system call of thread %d: %w", threadID, err)
		}
		if line != runningLine {
			return thread{threadID: threadID, beforeWait: beforeWait}.parseCall(line)
		}
		if count >= spinCount {
			beforeWait()
			time.Sleep(pollInterval)
		}
	}
	return Call{}, fmt.Errorf("thread %d has not blocked: %w", threadID, unix.ETIMEDOUT)
}

// IsBlockedIn reports whether the thread is now blocked in the system call with the number.
func IsBlockedIn(threadID uint32, number int) bool {
	line, _ := readCallLine(threadID)
	return strings.HasPrefix(line, strconv.Itoa(number)+" ")
}

func (t thread) parseCall(line string) (Call, error) {
	call := Call{thread: t}
	field, rest, _ := strings.Cut(line, " ")
	var err error
	call.number, err = strconv.ParseInt(field, 10, 64)
	for index := 0; err == nil && call.number >= 0 && index < len(call.arguments); index++ {
		field, rest, _ = strings.Cut(rest, " ")
		call.arguments[index], err = strconv.ParseUint(field, 0, 64)
	}
	if err != nil {
		return Call{}, fmt.Errorf("parse the system call %q of thread %d: %w", line, t.threadID, err)
	}
	if rest == ringThreadAddresses {
		// The number and the arguments are copies of those of the thread that started this one.
		return Call{thread: t, number: unix.SYS_IO_URING_ENTER}, nil
	}
	if call.number >= 0 && are32BitAddresses(rest) {
		return call.translateIf32Bit()
	}
	return call, nil
}

// readMemory fills values, which is not empty, from an address of the thread.
func readMemory[T any](t thread, address uint64, values []T) error {
	// Another thread may hold the lock of the address space during a page fault.
	t.beforeWait()
	size := len(values) * int(unsafe.Sizeof(values[0]))
	local := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(&values[0]))}}
	local[0].SetLen(size)
	remote := []unix.RemoteIovec{{Base: uintptr(address), Len: size}}
	length, err := unix.ProcessVMReadv(int(t.threadID), local, remote, 0)
	if err == nil && length != size {
		return unix.EFAULT
	}
	return err
}

// Write describes a call of the write family.
type Write struct {
	// Length is the sum of all buffers.
	Length int64
	// Flags holds the RWF_ flags of pwritev2.
	Flags uint32
	// KeepsOffset says that a pwritev2 leaves the offset of its descriptor alone.
	KeepsOffset bool
}

// IsAppend reports whether the call appends, on a descriptor with openFlags.
func (w *Write) IsAppend(openFlags uint32) bool {
	return openFlags&unix.O_APPEND != 0 && w.Flags&unix.RWF_NOAPPEND == 0 || w.Flags&unix.RWF_APPEND != 0
}

// GetWrite returns errors.ErrUnsupported for any other kind of call.
func (c *Call) GetWrite() (Write, error) {
	var write Write
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return Write{Length: int64(c.arguments[2])}, nil
	case unix.SYS_WRITEV, unix.SYS_PWRITEV:
	case unix.SYS_PWRITEV2:
		write.Flags, write.KeepsOffset = uint32(c.arguments[5]), int32(c.arguments[3]) != -1
	default:
		return Write{}, errors.ErrUnsupported
	}
	length, err := c.getVectorLength()
	if err != nil {
		return Write{}, err
	}
	write.Length = length
	return write, nil
}

// IsSubmission reports whether the call is io_submit.
func (c *Call) IsSubmission() bool { return c.number == unix.SYS_IO_SUBMIT }

// IsAsynchronous reports whether the call is io_submit or belongs to io_uring. Their operations have unknown flags and lengths.
func (c *Call) IsAsynchronous() bool { return c.IsSubmission() || c.number == unix.SYS_IO_URING_ENTER }

// getVectorLength returns the bytes of a vectored read or write.
func (c *Call) getVectorLength() (int64, error) {
	sumLengths := sumVectorLengths[uint64]
	if c.is32Bit {
		sumLengths = sumVectorLengths[uint32]
	}
	return sumLengths(c.thread, c.arguments[1], uint32(c.arguments[2]))
}

func sumVectorLengths[Word uint32 | uint64](t thread, address uint64, count uint32) (sum int64, _ error) {
	vectors := make([]struct{ _, length Word }, max(1, min(count, maxVectorCount)))
	err := readMemory(t, address, vectors)
	for _, vector := range vectors {
		sum += int64(vector.length)
	}
	return sum, err
}

// UsesWritableDescriptor reports whether the call is fchmod or one of its kind, on a
// descriptor that is open for writing.
func (c *Call) UsesWritableDescriptor() bool {
	switch c.number {
	case unix.SYS_FTRUNCATE, unix.SYS_FALLOCATE:
		return true
	case unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
	default:
		if c.number != unix.SYS_UTIMENSAT || c.arguments[1] != 0 {
			return false
		}
	}
	return c.isDescriptorWritable()
}

// TestsRealUser reports whether the call is access, or faccessat without AT_EACCESS.
func (c *Call) TestsRealUser() bool {
	return hasLegacyCalls && c.number == legacyAccess || c.number == unix.SYS_FACCESSAT ||
		c.number == unix.SYS_FACCESSAT2 && c.arguments[3]&unix.AT_EACCESS == 0
}

// GetOpenFlags returns false unless the call opens a path.
func (c *Call) GetOpenFlags() (flags uint32, isOpen bool) {
	switch {
	case c.number == unix.SYS_OPENAT:
		return uint32(c.arguments[2]), true
	case hasLegacyCalls && c.number == legacyOpen:
		return uint32(c.arguments[1]), true
	case hasLegacyCalls && c.number == legacyCreat:
		return unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC, true
	case c.number == unix.SYS_OPENAT2:
		var how [1]unix.OpenHow
		_ = readMemory(c.thread, c.arguments[2], how[:])
		return uint32(how[0].Flags), true
	}
	return 0, false
}

// StatsPath reports whether the call is stat or one of its kind, with a path.
func (c *Call) StatsPath() bool {
	isStat := c.number == unix.SYS_NEWFSTATAT || c.number == unix.SYS_STATX ||
		hasLegacyCalls && (c.number == legacyStat || c.number == legacyLstat)
	return isStat && !c.StatsDescriptor()
}

// IsKnown is false for a page fault and for io_uring, whose requests may belong to any operation.
func (c *Call) IsKnown() bool { return c.number > 0 && c.number != unix.SYS_IO_URING_ENTER }

// StatsDescriptor reports whether the call is fstat or an equivalent, or lseek.
func (c *Call) StatsDescriptor() bool {
	return c.number == unix.SYS_FSTAT || c.number == unix.SYS_LSEEK ||
		c.number == unix.SYS_NEWFSTATAT && c.arguments[3]&unix.AT_EMPTY_PATH != 0 ||
		c.number == unix.SYS_STATX && c.arguments[2]&unix.AT_EMPTY_PATH != 0
}
