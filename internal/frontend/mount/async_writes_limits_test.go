package mount

import (
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestAsynchronousAppendFlagAfterWorkerCrashOverwritesNothing(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.write("log", "header;")
	log := a.open("log", unix.O_WRONLY)
	a.crashWorker()
	b.appendTo("log", "remote;")
	check(t, asyncWriters["io_uring"].write(t, log, 0, "H", 0))
	if err := asyncWriters["io_submit"].write(t, log, 0, "local;", unix.RWF_APPEND); err != nil {
		expectErrno(t, "append at an outdated size", err, unix.ESTALE)
		must(log.Stat())
		check(t, asyncWriters["io_submit"].write(t, log, 0, "local;", unix.RWF_APPEND))
	}
	check(t, log.Close())
	b.expectContent("log", "Header;remote;local;")
}

// vectorCount makes the kernel split a call into two requests.
const vectorCount = 300

// appendVectors writes vectorCount zeros through io_uring, and returns the count.
func appendVectors(t *testing.T, log *os.File) (int, error) {
	const writeVectorsOpcode = 2
	data, vectors := make([]byte, 2*vectorCount), make([]unix.Iovec, vectorCount)
	for index := range vectors {
		vectors[index].Base = &data[2*index]
		vectors[index].SetLen(1)
	}
	var pinner runtime.Pinner
	pinner.Pin(&vectors[0])
	defer pinner.Unpin()
	result := getRingResult(t, log, asyncOperation{opcode: writeVectorsOpcode, address: uint64(uintptr(unsafe.Pointer(&vectors[0]))), length: vectorCount})
	return int(result), toError(result)
}

func TestVectoredAsynchronousAppendIsContiguousOrShort(t *testing.T) {
	var hold atomic.Pointer[func()]
	a, b := startMountsWithHold(t, object.Append, &hold)
	a.write("log", "")
	log, remote := a.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC), b.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC)
	require.Equal(t, vectorCount, must(appendVectors(t, log)))
	// The other site appends just before the commit of the second request.
	hold.Store(new(func() { hold.Store(new(func() { must(remote.WriteString("remote")) })) }))
	count, _ := appendVectors(t, log)
	require.Less(t, count, vectorCount)
	require.Equal(t, vectorCount, must(appendVectors(t, log)))
	check(t, log.Close())
	b.expectContent("log", strings.Repeat("\x00", vectorCount+256)+"remote"+strings.Repeat("\x00", vectorCount))
}

func TestVectoredAsynchronousAppendIsOneCommit(t *testing.T) {
	m := startSiteMounts(t, 1)[0]
	m.write("log", "")
	log, commitCount := m.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC), m.getStatistics().Commits
	must(appendVectors(t, log))
	commitCount = m.getStatistics().Commits - commitCount
	expectedfailure.Run(t, "the kernel splits the call after 256 buffers, and its length is unknown", func(t require.TestingT) {
		require.Equal(t, 1, commitCount)
	})
}
