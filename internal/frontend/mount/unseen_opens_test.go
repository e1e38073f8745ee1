package mount

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// openThroughRing opens and closes path with one IORING_OP_OPENAT, on a thread of io_uring if isAsync.
func openThroughRing(t *testing.T, path string, flags uint32, isAsync bool) error {
	const (
		opcodeOpenAt, asyncFlag, waitFlag = 18, 1 << 4, 1
		entriesOffset, entrySize          = 0x10000000, 64
		// These are indexes in io_uring_params, taken as words.
		submissionTailIndex, completionsIndex = 11, 25
	)
	var parameters [30]uint32
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		t.Skipf("io_uring is unavailable: %v", errno)
	}
	defer unix.Close(int(ring))
	queues := must(unix.Mmap(int(ring), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	entry := must(unix.Mmap(int(ring), entriesOffset, entrySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	defer func() { _, _ = unix.Munmap(queues), unix.Munmap(entry) }()
	var pinner runtime.Pinner
	defer pinner.Unpin()
	name := must(unix.BytePtrFromString(path))
	pinner.Pin(name)
	entry[0] = opcodeOpenAt
	if isAsync {
		entry[1] = asyncFlag
	}
	binary.NativeEndian.PutUint64(entry[16:], uint64(uintptr(unsafe.Pointer(name))))
	binary.NativeEndian.PutUint32(entry[28:], flags|unix.O_NONBLOCK|unix.O_CLOEXEC)
	binary.NativeEndian.PutUint32(queues[parameters[submissionTailIndex]:], 1)
	// A signal ends the wait without an error if the call has submitted an entry.
	for submitCount := uintptr(1); ; submitCount = 0 {
		_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, submitCount, 1-submitCount, waitFlag, 0, 0)
		if submitCount == 0 && errno != unix.EINTR {
			break
		}
	}
	require.Zero(t, errno)
	result := int32(binary.NativeEndian.Uint32(queues[parameters[completionsIndex]+8:]))
	if result < 0 {
		return unix.Errno(-result)
	}
	return unix.Close(int(result))
}

func TestOpensThatHideTheirFlagsBypassNoCheck(t *testing.T) {
	skipWithoutRoot(t)
	settings := t.TempDir()
	check(t, os.WriteFile(filepath.Join(settings, "protected_regular"), []byte("1"), 0o644))
	m := startSiteMounts(t, 1, "-sysctl-directory", settings)[0]
	m.runShell("mkfifo -m 600 private; mkfifo -m 666 public; mkdir -m 1777 shared; touch shared/f; chmod 666 shared/f; chown 7 shared/f")
	runAsUser(1000, func() {
		for _, isAsync := range []bool{false, true} {
			expectErrno(t, "private FIFO", openThroughRing(t, m.getPath("private"), unix.O_RDWR, isAsync), unix.EPERM)
			expectErrno(t, "protected file", openThroughRing(t, m.getPath("shared/f"), unix.O_RDWR|unix.O_CREAT, isAsync), unix.EPERM)
			check(t, openThroughRing(t, m.getPath("public"), unix.O_RDWR, isAsync))
		}
		expectErrno(t, "O_PATH of a private FIFO", m.tryOpen("private", unix.O_PATH), unix.EPERM)
		check(t, m.tryOpen("public", unix.O_PATH))
		must(os.Stat(m.getPath("private")))
	})
}

func TestReopenedFIFOHasNoWiderAccess(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkfifo -m 644 readable owned; mkfifo -m 622 writable; mkfifo -m 666 public; chown 1000 owned; chmod 444 owned")
	m.open("writable", unix.O_RDWR)
	runAsUser(1000, func() {
		// The kernel checks no mode when a descriptor is reopened, so the user must get none.
		expectErrno(t, "open of a FIFO that the user may only read", m.tryOpen("readable", unix.O_RDONLY), unix.EPERM)
		expectErrno(t, "open of a FIFO that the user may only write", m.tryOpen("writable", unix.O_WRONLY), unix.EPERM)
		check(t, m.tryOpen("owned", unix.O_RDONLY))
		descriptors := testMount{directory: "/proc/thread-self/fd"}
		check(t, descriptors.tryOpen(fmt.Sprint(m.open("public", unix.O_RDONLY|unix.O_NONBLOCK).Fd()), unix.O_WRONLY))
	})
}

func TestInheritedFIFOHasNoWiderAccess(t *testing.T) {
	skipWithoutRoot(t)
	m := startSiteMounts(t, 1)[0]
	m.runShell("mkfifo -m 644 fifo")
	inherited, descriptors := m.open("fifo", unix.O_RDONLY|unix.O_NONBLOCK), testMount{directory: "/proc/thread-self/fd"}
	var reopenErr error
	runAsUser(1000, func() { reopenErr = descriptors.tryOpen(fmt.Sprint(inherited.Fd()), unix.O_WRONLY) })
	expectedfailure.Run(t, "an inherited FIFO is reopened with wider access", func(t require.TestingT) {
		require.ErrorIs(t, reopenErr, unix.EACCES)
	})
}
