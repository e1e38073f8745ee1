package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func TestErrnoTable(t *testing.T) {
	for _, testCase := range []struct {
		err      error
		expected unix.Errno
	}{
		{&clientcore.ConflictError{}, unix.ECANCELED},
		{clientcore.ErrOverloaded, unix.EBUSY},
		{fmt.Errorf("%w: %w", unix.ECONNREFUSED, clientcore.ErrUnavailable), unix.EHOSTUNREACH},
		{errors.Join(context.Canceled, clientcore.ErrUnavailable, clientcore.ErrUnknownOutcome), unix.EIO},
		{errors.Join(clientcore.ErrUnavailable, clientcore.ErrPermission), unix.EACCES},
		{clientcore.ErrCorrupt, unix.EIO},
		{unix.ENOTEMPTY, unix.ENOTEMPTY},
	} {
		if actual := fstree.ToErrno(testCase.err); actual != testCase.expected {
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
		m.crashWorker()
		expectErrno(t, "close of a descriptor from before the crash", writer.Close(), unix.ESTALE)
		relative := os.NewFile(uintptr(must(unix.Openat(int(directory.Fd()), "f", unix.O_RDONLY|unix.O_CLOEXEC, 0))), "f")
		expectRead(t, relative, 0, 100, "kept\n")
		check(t, relative.Close())
		m.expectNames("", "c")
		check(t, m.begin("t").commit())
	}
}

func (m *testMount) crashWorker() {
	worker := m.getStatistics().PID
	check(m.t, unix.Kill(worker, unix.SIGKILL))
	waitUntil(m.t, "the worker has exited", func() bool { return unix.Kill(worker, 0) != nil })
}

func TestCleanDescriptorsSurviveWorkerCrashes(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.runShell("printf abcdef | tee f replaced unlinked dirty > moved")
	reader, unlinked, moved := a.open("f", unix.O_RDONLY), a.open("unlinked", unix.O_RDWR), a.open("moved", unix.O_RDONLY)
	log, directory := a.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND), a.open("", unix.O_RDONLY)
	replaced, dirty, dirtyReader := a.open("replaced", unix.O_RDONLY), a.open("dirty", unix.O_RDWR), a.open("dirty", unix.O_RDONLY)
	check(t, errors.Join(os.Remove(a.getPath("unlinked")), os.Rename(a.getPath("moved"), a.getPath("target"))))
	expectRead(t, replaced, 0, 3, "abc")
	b.write("replaced", "UVWXYZ")
	for round := range 2 {
		check(t, errors.Join(getError(log.WriteString("line\n")), log.Sync()))
		if round == 0 {
			check(t, dirty.Truncate(0))
		}
		a.crashWorker()
		for _, opened := range []*os.File{reader, unlinked, moved, dirtyReader} {
			expectRead(t, opened, 3, 10, "def")
		}
		expectErrno(t, "continuing on a replaced file", getError(readAt(replaced, 3, 10)), unix.ESTALE)
		expectErrno(t, "fsync of a lost change", dirty.Sync(), unix.ESTALE)
	}
	expectRead(t, replaced, 0, 10, "UVWXYZ")
	check(t, errors.Join(getError(log.WriteString("last\n")), log.Close()))
	b.expectContent("log", "line\nline\nlast\n")
	if size, names := must(reader.Stat()).Size(), must(directory.Readdirnames(0)); size != 6 || len(names) != 5 {
		t.Errorf("fstat size = %d and the directory lists %q, expected 6 and five names", size, names)
	}
}

func TestLockHolderIsFencedAfterWorkerCrash(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.runShell("touch held released data")
	held, released, data := m.open("held", unix.O_RDONLY), m.open("released", unix.O_RDONLY), m.open("data", unix.O_WRONLY)
	check(t, errors.Join(flock(held, unix.LOCK_EX), flock(released, unix.LOCK_EX), flock(released, unix.LOCK_UN)))
	m.crashWorkerWithLostWrite()
	writeAt(t, data, 0, "late")
	expectErrno(t, "write under a lost lock", data.Sync(), unix.ENOLCK)
	m.expectOnlyOtherCgroupsUnfenced()
	_ = held.Close()
	waitUntil(t, "the close has removed the fence", func() bool { return os.WriteFile(m.getPath("data"), nil, 0) == nil })
	expectRead(t, released, 0, 10, "")
}

// overloadedMetadata rejects the lookups of keys with the prefix in rejectedPrefix.
type overloadedMetadata struct {
	object.Metadata
	rejectedPrefix *atomic.Pointer[string]
}

func (overloadedMetadata) TryLookup(object.LookupRequest) (object.LookupResult, bool) {
	return object.LookupResult{}, false
}

func (m overloadedMetadata) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	if prefix := m.rejectedPrefix.Load(); prefix != nil && strings.HasPrefix(request.Key, *prefix) {
		done(object.LookupResult{}, object.ErrOverloaded)
		return
	}
	m.Metadata.StartLookup(request, done)
}

func TestOverloadGivesEBUSYButKnownDirectoryWaits(t *testing.T) {
	var rejectedPrefix atomic.Pointer[string]
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return overloadedMetadata{metadata, &rejectedPrefix}
	}})
	m := startMount(t, cluster.WriteConfig(0))
	m.runShell("mkdir d; echo content > d/f")
	reader := m.open("d/f", unix.O_RDONLY)
	rejectedPrefix.Store(new("d/f"))
	expectErrno(t, "stat", getError(os.Stat(m.getPath("d/f"))), unix.EBUSY)
	expectErrno(t, "read", getError(readAt(reader, 0, 10)), unix.EBUSY)
	rejectedPrefix.Store(new("d"))
	time.AfterFunc(10*overloadRetryDelay, func() { rejectedPrefix.Store(nil) })
	m.expectContent("d/f", "content\n")
}
