package callers

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	i386Socketcall, i386Sendfile, i386Fcntl64 = 102, 187, 221
	i386SetLock64, i386SetLockWait64          = 13, 14
	// x32CallBit marks the calls of the x32 ABI.
	x32CallBit = 1 << 30
	// otherCall stands for every call that this package does not distinguish.
	otherCall = unix.SYS_GETPID
)

// i386Calls maps each call that this package distinguishes to the native one. The arguments that it
// uses have the same indexes in both.
var i386Calls = map[int64]int64{
	4: unix.SYS_WRITE, 181: unix.SYS_PWRITE64, 146: unix.SYS_WRITEV, 334: unix.SYS_PWRITEV, 379: unix.SYS_PWRITEV2,
	3: unix.SYS_READ, 180: unix.SYS_PREAD64, 145: unix.SYS_READV, 333: unix.SYS_PREADV, 378: unix.SYS_PREADV2,
	5: legacyOpen, 8: legacyCreat, 295: unix.SYS_OPENAT, 437: unix.SYS_OPENAT2,
	14: legacyMknod, 297: unix.SYS_MKNODAT, 39: legacyMkdir, 296: unix.SYS_MKDIRAT,
	83: legacySymlink, 304: unix.SYS_SYMLINKAT, 85: legacyReadlink, 305: unix.SYS_READLINKAT,
	38: legacyRename, 302: unix.SYS_RENAMEAT, 353: unix.SYS_RENAMEAT2,
	10: legacyUnlink, 301: unix.SYS_UNLINKAT, 40: legacyRmdir,
	106: legacyStat, 195: legacyStat, 107: legacyLstat, 196: legacyLstat,
	33: legacyAccess, 307: unix.SYS_FACCESSAT, 439: unix.SYS_FACCESSAT2,
	55: unix.SYS_FCNTL, i386Fcntl64: unix.SYS_FCNTL,
	93: unix.SYS_FTRUNCATE, 194: unix.SYS_FTRUNCATE, 324: unix.SYS_FALLOCATE,
	94: unix.SYS_FCHMOD, 95: unix.SYS_FCHOWN, 207: unix.SYS_FCHOWN, 320: unix.SYS_UTIMENSAT, 412: unix.SYS_UTIMENSAT,
	228: unix.SYS_FSETXATTR, 237: unix.SYS_FREMOVEXATTR, 231: unix.SYS_FGETXATTR, 234: unix.SYS_FLISTXATTR,
	19: unix.SYS_LSEEK, 140: unix.SYS_LSEEK,
	28: unix.SYS_FSTAT, 108: unix.SYS_FSTAT, 197: unix.SYS_FSTAT, 300: unix.SYS_NEWFSTATAT, 383: unix.SYS_STATX,
	i386Sendfile: unix.SYS_SENDFILE, 239: unix.SYS_SENDFILE, 313: unix.SYS_SPLICE, 377: unix.SYS_COPY_FILE_RANGE,
	248: unix.SYS_IO_SUBMIT, 426: unix.SYS_IO_URING_ENTER, 21: unix.SYS_MOUNT, 429: unix.SYS_MOVE_MOUNT, 428: unix.SYS_OPEN_TREE, 467: unix.SYS_OPEN_TREE_ATTR,
	362: unix.SYS_CONNECT, 369: unix.SYS_SENDTO, 370: unix.SYS_SENDMSG, 345: unix.SYS_SENDMMSG,
}

// connectingSocketcalls has the first argument of socketcall for connect, sendto, sendmsg and sendmmsg.
var connectingSocketcalls = []uint64{3, 11, 16, 20}

// are32BitAddresses takes the stack pointer and the program counter at the end of a syscall file.
func are32BitAddresses(addresses string) bool {
	stackPointer, programCounter, _ := strings.Cut(strings.TrimSpace(addresses), " ")
	return max(len(stackPointer), len(programCounter)) <= len("0xffffffff")
}

// translateIf32Bit returns the native equivalent of c, or errors.ErrUnsupported for an ABI other than i386.
func (c *Call) translateIf32Bit() (Call, error) {
	vector, err := readFields(c.threadID, "auxv")
	// The auxiliary vector starts with a small type. In a 32-bit process its value follows at byte 4.
	if err == nil && len(vector) >= 8 && vector[4:8] == "\x00\x00\x00\x00" {
		return *c, nil
	}
	if err == nil && (runtime.GOARCH != "amd64" || c.number&x32CallBit != 0) {
		err = errors.ErrUnsupported
	}
	if err != nil {
		return Call{}, fmt.Errorf("decode the 32-bit system call %d of thread %d: %w", c.number, c.threadID, err)
	}
	native := *c
	native.is32Bit, native.hasShortOffset = true, c.number == i386Sendfile
	var isDistinguished bool
	native.number, isDistinguished = i386Calls[c.number]
	switch {
	case c.number == i386Socketcall && slices.Contains(connectingSocketcalls, c.arguments[0]):
		native.number = unix.SYS_CONNECT
	case c.number == i386Fcntl64 && c.arguments[1] == i386SetLock64:
		native.arguments[1] = unix.F_SETLK
	case c.number == i386Fcntl64 && c.arguments[1] == i386SetLockWait64:
		native.arguments[1] = unix.F_SETLKW
	case !isDistinguished:
		native.number = otherCall
	}
	return native, nil
}
