package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
	"tierstore.example/tierstore/internal/object"
)

func TestErrnoTable(t *testing.T) {
	for _, testCase := range []struct {
		err      error
		expected unix.Errno
	}{
		{&client.ConflictError{}, unix.EAGAIN},
		{client.ErrOverloaded, unix.EBUSY},
		{fmt.Errorf("%w: %w", unix.ECONNREFUSED, client.ErrUnavailable), unix.EHOSTUNREACH},
		{errors.Join(context.Canceled, client.ErrUnavailable, client.ErrUnknownOutcome), unix.EIO},
		{client.ErrCorrupt, unix.EIO},
		{unix.ENOTEMPTY, unix.ENOTEMPTY},
	} {
		if actual := toErrno(testCase.err); actual != testCase.expected {
			t.Errorf("toErrno(%v) = %v, expected %v", testCase.err, actual, testCase.expected)
		}
	}
}

func TestUnavailableStoreGivesErrorsAndNoCachedAnswers(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	m := startMount(t, cluster.WriteConfig(0), "-timeout", "1s")
	m.write("f", "content")
	reader, writer := m.open("f", unix.O_RDONLY), m.open("g", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	expectRead(t, reader, 0, 100, "content")
	writeAt(t, writer, 0, "lost")
	for node := range 3 {
		cluster.SetServing(node, false)
	}
	time.Sleep(object.MaxValidity)
	expectErrno(t, "read", getError(readAt(reader, 0, 100)), unix.EHOSTUNREACH)
	expectErrno(t, "stat", getError(os.Stat(m.getPath("f"))), unix.EHOSTUNREACH)
	expectErrno(t, "fsync", writer.Sync(), unix.EHOSTUNREACH)
	for node := range 3 {
		cluster.Kill(node)
		cluster.Restart(node)
		cluster.SetServing(node, true)
	}
	expectRead(t, reader, 0, 100, "content")
	expectErrno(t, "write after a failed replacement", getError(writer.WriteAt([]byte("rest"), 4)), unix.EHOSTUNREACH)
	expectErrno(t, "close after a failed replacement", writer.Close(), unix.EHOSTUNREACH)
	m.expectAbsent("g")
}

func TestWorkingDirectorySurvivesWorkerCrashes(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.runShell("mkdir -p a/b; echo kept > a/b/f")
	directory := m.open("a/b", unix.O_PATH)
	check(t, os.Rename(m.getPath("a"), m.getPath("c")))
	for range 2 {
		writer := m.open("unacknowledged", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
		writeAt(t, writer, 0, "x")
		worker := m.getStatistics().PID
		check(t, unix.Kill(worker, unix.SIGKILL))
		waitUntil(t, "the worker has exited", func() bool { return unix.Kill(worker, 0) != nil })
		expectErrno(t, "close of a descriptor from before the crash", writer.Close(), unix.ESTALE)
		relative := os.NewFile(uintptr(must(unix.Openat(int(directory.Fd()), "f", unix.O_RDONLY|unix.O_CLOEXEC, 0))), "f")
		expectRead(t, relative, 0, 100, "kept\n")
		check(t, relative.Close())
		m.expectNames("", "c")
	}
}
