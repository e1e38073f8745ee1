package mount

import (
	"context"
	"encoding/binary"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// asyncOperation has the fields of an io_uring_sqe.
type asyncOperation struct {
	opcode          byte
	offset, address uint64
	length, flags   uint32
}

type asyncWriter func(*testing.T, *os.File, asyncOperation) error

var asyncWriters = map[string]asyncWriter{"io_uring": runInRing, "io_submit": writeBySubmission}

func toError(result int64) error {
	if result < 0 {
		return unix.Errno(-result)
	}
	return nil
}

func runInRing(t *testing.T, opened *os.File, operation asyncOperation) error {
	return toError(getRingResult(t, opened, operation))
}

// getRingResult returns a count or a negative errno.
func getRingResult(t *testing.T, opened *os.File, operation asyncOperation) int64 {
	const (
		waitFlag, entriesOffset, entrySize    = 1, 0x10000000, 64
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
	entry[0] = operation.opcode
	binary.NativeEndian.PutUint32(entry[4:], uint32(opened.Fd()))
	binary.NativeEndian.PutUint64(entry[8:], operation.offset)
	binary.NativeEndian.PutUint64(entry[16:], operation.address)
	binary.NativeEndian.PutUint32(entry[24:], operation.length)
	binary.NativeEndian.PutUint32(entry[28:], operation.flags)
	binary.NativeEndian.PutUint32(queues[parameters[submissionTailIndex]:], 1)
	for submitCount := uintptr(1); ; submitCount = 0 {
		_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, submitCount, 1-submitCount, waitFlag, 0, 0)
		if submitCount == 0 && errno != unix.EINTR {
			break
		}
	}
	require.Zero(t, errno)
	return int64(int32(binary.NativeEndian.Uint32(queues[parameters[completionsIndex]+8:])))
}

func writeBySubmission(t *testing.T, opened *os.File, operation asyncOperation) error {
	const writeOpcode = 1
	var contextID uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&contextID)), 0); errno != 0 {
		t.Skipf("io_submit is unavailable: %v", errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, contextID, 0, 0) //nolint:errcheck
	block := new([64]byte)
	binary.NativeEndian.PutUint32(block[12:], operation.flags)
	binary.NativeEndian.PutUint16(block[16:], writeOpcode)
	binary.NativeEndian.PutUint32(block[20:], uint32(opened.Fd()))
	binary.NativeEndian.PutUint64(block[24:], operation.address)
	binary.NativeEndian.PutUint64(block[32:], uint64(operation.length))
	binary.NativeEndian.PutUint64(block[40:], operation.offset)
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, contextID, 1, uintptr(unsafe.Pointer(&block)))
	require.Zero(t, errno)
	var event [4]int64
	for errno = unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, contextID, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	require.Zero(t, errno)
	return toError(event[2])
}

// ringWriteOpcode is IORING_OP_WRITE.
const ringWriteOpcode = 23

func (run asyncWriter) write(t *testing.T, opened *os.File, offset uint64, content string, flags uint32) error {
	data := []byte(content)
	var pinner runtime.Pinner
	pinner.Pin(&data[0])
	defer pinner.Unpin()
	return run(t, opened, asyncOperation{ringWriteOpcode, offset, uint64(uintptr(unsafe.Pointer(&data[0]))), uint32(len(data)), flags})
}

func (m *testMount) appendTo(name, content string) {
	log := m.open(name, unix.O_WRONLY|unix.O_APPEND|unix.O_CREAT)
	must(log.WriteString(content))
	check(m.t, log.Close())
}

func TestFailedAsynchronousWriteKeepsAppendsOfOtherSite(t *testing.T) {
	a, b, _ := startMounts(t)
	for name, run := range asyncWriters {
		for cause, fail := range map[unix.Errno]func(*os.File) error{
			unix.EFBIG: func(log *os.File) error { return run.write(t, log, 1<<41, "refused;", 0) },
			unix.EFAULT: func(log *os.File) error {
				return run(t, log, asyncOperation{opcode: ringWriteOpcode, offset: 100, address: 8, length: 1})
			},
		} {
			a.write(name, "header;")
			log := a.open(name, unix.O_WRONLY)
			b.appendTo(name, "booking;")
			expectErrno(t, name, fail(log), cause)
			check(t, log.Close())
			b.expectContent(name, "header;booking;")
		}
	}
}

func TestTruncationThroughRingShortensFile(t *testing.T) {
	const truncateOpcode = 55
	a, b, _ := startMounts(t)
	a.write("f", "header;booking;")
	err := runInRing(t, a.open("f", unix.O_WRONLY), asyncOperation{opcode: truncateOpcode, offset: 7})
	if err == unix.EINVAL { //nolint:errorlint
		t.Skip("IORING_OP_FTRUNCATE needs Linux 6.9")
	}
	check(t, err)
	b.expectContent("f", "header;")
}

func TestAppendFlagOnNewFileKeepsRecordsOfOtherCreator(t *testing.T) {
	a, b, _ := startMounts(t)
	log := a.open("log", unix.O_WRONLY|unix.O_CREAT)
	b.appendTo("log", "remote;")
	must(unix.Pwritev2(int(log.Fd()), [][]byte{[]byte("local;")}, 0, unix.RWF_APPEND))
	check(t, log.Close())
	b.expectContent("log", "remote;local;")
}

func TestAsynchronousAppendFlagOverwritesNothing(t *testing.T) {
	a, b, _ := startMounts(t)
	for name, run := range asyncWriters {
		a.write(name, "header;")
		log := a.open(name, unix.O_WRONLY)
		b.appendTo(name, "remote;")
		if err := run.write(t, log, 0, "local;", unix.RWF_APPEND); err != nil {
			expectErrno(t, name, err, unix.ESTALE)
			// Older kernels do not ask for the size after the failure.
			must(log.Stat())
			check(t, run.write(t, log, 0, "local;", unix.RWF_APPEND))
		}
		check(t, log.Close())
		b.expectContent(name, "header;remote;local;")
	}
}

func TestBufferedAsynchronousAppendFlagOverwritesNothing(t *testing.T) {
	faults := new(commitFaults)
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return faultyPatches{faultyMetadata{metadata, faults}}
	}})
	a, b := startMount(t, cluster.WriteConfig(0), "-supervise", "-timeout", "1s"), startMount(t, cluster.WriteConfig(1))
	a.write("log", "header;")
	log := a.open("log", unix.O_WRONLY)
	faults.refuseCommits(object.ErrOverloaded)
	check(t, asyncWriters["io_submit"].write(t, log, 0, "local;", unix.RWF_APPEND))
	b.appendTo("log", "remote;")
	a.handOver()
	faults.acceptCommits()
	require.Error(t, log.Close())
	b.expectContent("log", "header;remote;")
}

// faultyPatches applies its faults only to writes in place.
type faultyPatches struct{ faultyMetadata }

func (m faultyPatches) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if len(transaction.Mutations) > 0 && transaction.Mutations[0].Kind == object.Patch {
		return m.faultyMetadata.Submit(ctx, transaction)
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestAsynchronousAppendIsWholeOrRefused(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	longest := strings.Repeat("x", fusedevice.MaxTransferSize-os.Getpagesize())
	for name, run := range asyncWriters {
		m.write(name, "")
		log := m.open(name, unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC)
		expectErrno(t, name, run.write(t, log, 0, longest+longest, 0), unix.EMSGSIZE)
		m.expectCommits(name, 1, func() { check(t, run.write(t, log, 0, longest, 0)) })
		m.expectContent(name, longest)
	}
}

func TestCloseOrFsyncInOtherThreadKeepsSplitAppendWhole(t *testing.T) {
	a, b, _ := startMounts(t)
	record := strings.Repeat("r", 8<<20)
	for name, interfere := range map[string]func(*os.File) error{"close": closeDuplicate, "fsync": (*os.File).Sync} {
		a.write(name, "")
		log := a.open(name, unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC)
		stop := runUntilStopped(t, func() error { return interfere(log) })
		for count := 1; count <= 2; count++ {
			must(unix.Write(int(log.Fd()), []byte(record)))
			assert.EqualValues(t, count*len(record), must(os.Stat(b.getPath(name))).Size(), "size after %d appends beside %s", count, name)
		}
		stop()
	}
}
