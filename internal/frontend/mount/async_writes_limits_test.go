package mount

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

func TestVectoredAsynchronousAppendIsOneCommit(t *testing.T) {
	const writeVectorsOpcode, vectorCount = 2, 300
	m := startSiteMounts(t, 1)[0]
	m.write("log", "")
	log, data, vectors := m.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_DSYNC), make([]byte, 2*vectorCount), make([]unix.Iovec, vectorCount)
	for index := range vectors {
		vectors[index].Base = &data[2*index]
		vectors[index].SetLen(1)
	}
	var pinner runtime.Pinner
	pinner.Pin(&vectors[0])
	defer pinner.Unpin()
	commitCount := m.getStatistics().Commits
	check(t, runInRing(t, log, asyncOperation{opcode: writeVectorsOpcode, address: uint64(uintptr(unsafe.Pointer(&vectors[0]))), length: vectorCount}))
	commitCount = m.getStatistics().Commits - commitCount
	expectedfailure.Run(t, "the kernel splits the call after 256 buffers, and its length is unknown", func(t require.TestingT) {
		require.Equal(t, 1, commitCount)
	})
}
