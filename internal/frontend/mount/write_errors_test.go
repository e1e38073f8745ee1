package mount

import (
	"context"
	"errors"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// commitFaults refuses commits, and lets reads through.
type commitFaults struct {
	refusal      atomic.Pointer[error]
	refusedCount atomic.Int64
}

type faultyMetadata struct {
	object.Metadata
	faults *commitFaults
}

func (m faultyMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if err := m.faults.refusal.Load(); err != nil {
		m.faults.refusedCount.Add(1)
		return object.Outcome{}, *err
	}
	return m.Metadata.Submit(ctx, transaction)
}

func (f *commitFaults) refuseCommits(err error) { f.refusal.Store(&err) }
func (f *commitFaults) acceptCommits()          { f.refusal.Store(nil) }

func (f *commitFaults) waitForRefusal(t *testing.T) {
	count := f.refusedCount.Load()
	waitUntil(t, "a commit is refused", func() bool { return f.refusedCount.Load() > count })
}

func startMountWithCommitFaults(t *testing.T, flags ...string) (*testMount, *commitFaults) {
	faults := new(commitFaults)
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return faultyMetadata{metadata, faults}
	}})
	return startMount(t, cluster.WriteConfig(0), flags...), faults
}

func (m *testMount) waitForEmptyWriteBuffers() {
	waitUntil(m.t, "the write buffers are empty", func() bool { return m.getStatistics().DirtyBytes == 0 })
}

func expectOneFailedFsync(t *testing.T, description string, opened *os.File) {
	t.Helper()
	expectErrno(t, "first fsync of "+description, opened.Sync(), unix.EIO)
	check(t, opened.Sync())
}

func TestEveryDescriptorReportsFailedWriteBack(t *testing.T) {
	m, faults := startMountWithCommitFaults(t)
	m.write("f", "old")
	earlier, writing := m.open("f", unix.O_RDONLY), m.open("f", unix.O_WRONLY)
	faults.refuseCommits(object.ErrNoSpace)
	writeAt(t, writing, 0, "new")
	m.waitForEmptyWriteBuffers()
	faults.acceptCommits()
	expectErrno(t, "write after the loss", getError(writing.WriteString("x")), unix.ENOSPC)
	expectErrno(t, "close after the loss", writing.Close(), unix.ENOSPC)
	expectOneFailedFsync(t, "a later descriptor", m.open("f", unix.O_RDONLY))
	expectOneFailedFsync(t, "an earlier descriptor", earlier)
	check(t, m.open("f", unix.O_RDONLY).Sync())
}

func TestLossOutlivesLastCloseAndWorkerCrashes(t *testing.T) {
	m, faults := startMountWithCommitFaults(t, "-supervise")
	m.runShell("printf old | tee closed rewritten dirty > clean")
	faults.refuseCommits(object.ErrNoSpace)
	for _, name := range []string{"closed", "rewritten"} {
		expectErrno(t, "rewrite of "+name, os.WriteFile(m.getPath(name), []byte("new"), 0), unix.ENOSPC)
	}
	faults.acceptCommits()
	m.write("rewritten", "new")
	faults.refuseCommits(object.ErrUnavailable)
	idle := m.open("dirty", unix.O_RDWR)
	writeAt(t, m.open("dirty", unix.O_WRONLY), 0, "new")
	m.crashWorker()
	m.crashWorker()
	expectOneFailedFsync(t, "a closed file", m.open("closed", unix.O_RDONLY))
	expectOneFailedFsync(t, "a file that was dirty", m.open("dirty", unix.O_RDONLY))
	expectOneFailedFsync(t, "a descriptor without changes", idle)
	check(t, m.open("rewritten", unix.O_RDONLY).Sync())
	check(t, m.open("clean", unix.O_RDONLY).Sync())
}

func TestFsyncCommitsRewriteOfOtherDescriptor(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	syncing := a.open("f", unix.O_RDONLY)
	writeAt(t, a.open("f", unix.O_WRONLY|unix.O_TRUNC), 0, "new")
	check(t, syncing.Sync())
	b.expectContent("f", "new")
}

func TestKilledCallDropsWriteBuffer(t *testing.T) {
	for call, number := range map[string]int{"os.fsync(3)": unix.SYS_FSYNC, "os.close(os.dup(3))": unix.SYS_CLOSE} {
		m, faults := startMountWithCommitFaults(t, "-timeout", "1h")
		m.write("f", "old")
		other := m.open("f", unix.O_RDONLY)
		faults.refuseCommits(object.ErrUnavailable)
		caller := m.newShell(`exec 3<>f python3 -uc '
import os
os.write(3, b"new")
input()
` + call + `
print("returned")
input()'`)
		var output strings.Builder
		caller.Stdout = &output
		input := must(caller.StdinPipe())
		check(t, caller.Start())
		faults.waitForRefusal(t)
		must(input.Write([]byte("\n")))
		waitUntil(t, call+" blocks", func() bool { return callers.IsBlockedIn(uint32(caller.Process.Pid), number) })
		// The kernel withdraws a killed caller's request that the mount has not read. This one follows it in the queue.
		m.getStatistics()
		check(t, caller.Process.Kill())
		if err := caller.Wait(); err == nil || output.Len() > 0 {
			t.Errorf("%s printed %q and ended with %v, expected it to block while commits are refused", call, &output, err)
		}
		faults.acceptCommits()
		m.waitForEmptyWriteBuffers()
		expectOneFailedFsync(t, "another descriptor after "+call, other)
	}
}

func TestPreemptionSignalDoesNotCancelCommit(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	for name, commit := range map[string]func(*testMount, *os.File) error{
		"close": func(_ *testMount, writer *os.File) error { return writer.Close() },
		"fsync": func(_ *testMount, writer *os.File) error { return writer.Sync() },
		"mkdir": func(m *testMount, writer *os.File) error {
			return errors.Join(unix.Mkdir(m.getPath("d"), 0o755), writer.Close())
		},
	} {
		m, faults := startMountWithCommitFaults(t, "-timeout", "1m")
		m.write(name, "old")
		writer := m.open(name, unix.O_WRONLY|unix.O_TRUNC)
		writeAt(t, writer, 0, "new")
		faults.refuseCommits(object.ErrUnavailable)
		stop := runUntilStopped(t, func() error {
			time.Sleep(10 * time.Millisecond)
			return unix.Tgkill(unix.Getpid(), threadID, unix.SIGURG)
		})
		time.AfterFunc(2*fusedevice.InterruptDelay, faults.acceptCommits)
		err := commit(m, writer)
		stop()
		check(t, err)
		m.expectContent(name, "new")
	}
}

func TestPartlyAppliedChangesGiveEIO(t *testing.T) {
	m, faults := startMountWithCommitFaults(t, "-supervise")
	openAndAppend := func(name string) *os.File {
		m.write(name, "")
		opened := m.open(name, unix.O_WRONLY|unix.O_APPEND)
		must(opened.WriteString("debit;"))
		m.expectContent(name, "debit;")
		if strings.HasPrefix(name, "synced") {
			check(t, opened.Sync())
		}
		return opened
	}
	closed, syncedClosed := openAndAppend("closed"), openAndAppend("synced-closed")
	crashed := openAndAppend("crashed")
	faults.refuseCommits(object.ErrNoSpace)
	for _, opened := range []*os.File{closed, syncedClosed, crashed} {
		must(opened.WriteString("credit;"))
	}
	expectErrno(t, "close after an unacknowledged commit", closed.Close(), unix.EIO)
	expectErrno(t, "close after an acknowledged commit", syncedClosed.Close(), unix.ENOSPC)
	m.crashWorker()
	expectErrno(t, "fsync after a crash", crashed.Sync(), unix.EIO)
}

func TestCrashDuringWriteBackGivesEIO(t *testing.T) {
	m, faults := startMountWithCommitFaults(t, "-supervise")
	m.write("f", "")
	opened := m.open("f", unix.O_WRONLY|unix.O_APPEND)
	faults.refuseCommits(object.ErrUnavailable)
	must(opened.WriteString("booking"))
	faults.waitForRefusal(t)
	m.crashWorker()
	expectErrno(t, "fsync", opened.Sync(), unix.EIO)
	expectErrno(t, "close", opened.Close(), unix.EIO)
}

// waitForRepeatedCommit returns once a commit of the mount's only dirty file has failed and been repeated.
func (m *testMount) waitForRepeatedCommit() {
	count := m.getStatistics().Commits
	waitUntil(m.t, "the write-back is repeated", func() bool { return m.getStatistics().Commits >= count+2 })
}

func TestNewLogSurvivesOutage(t *testing.T) {
	m, faults := startMountWithCommitFaults(t, "-timeout", "1s")
	log := m.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	faults.refuseCommits(object.ErrOverloaded)
	must(log.WriteString("outage;"))
	m.waitForRepeatedCommit()
	faults.acceptCommits()
	m.expectNames("", "log")
	must(log.WriteString("recovered;"))
	check(t, log.Sync())
	m.expectContent("log", "outage;recovered;")
}

func TestFailedLockCallKeepsWritesOfOtherDescriptor(t *testing.T) {
	m, faults := startMountWithCommitFaults(t, "-timeout", "1s")
	m.write("log", "")
	log, reader := m.open("log", unix.O_WRONLY|unix.O_APPEND), m.open("log", unix.O_RDONLY)
	faults.refuseCommits(object.ErrOverloaded)
	must(log.WriteString("outage;"))
	expectErrno(t, "flock", flock(reader, unix.LOCK_SH), unix.EBUSY)
	faults.acceptCommits()
	check(t, log.Sync())
	m.expectContent("log", "outage;")
}

func TestWriteBackRunsWhileWritesFollowLargeWrite(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "old")
	writing, reading := a.open("f", unix.O_WRONLY), b.open("f", unix.O_RDONLY)
	writeAt(t, writing, 100, strings.Repeat("x", 2*backend.UploadThreshold))
	waitUntil(t, "another mount reads the write", func() bool {
		writeAt(t, writing, 0, "new")
		return must(readAt(reading, 0, 3)) == "new"
	})
}

func TestListingWaitsOnceForManyNewFiles(t *testing.T) {
	const fileCount = 32
	m := startSiteMounts(t, 1)[0]
	for index := range fileCount {
		m.open(strconv.Itoa(index), unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	}
	if actual := m.runShell("ls | wc -l"); actual != strconv.Itoa(fileCount) {
		t.Errorf("ls printed %s names, expected %d", actual, fileCount)
	}
}

func TestSyncedRewriteSurvivesWorkerCrash(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	opened := m.open("f", unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC)
	writeAt(t, opened, 0, "hello world")
	check(t, opened.Sync())
	m.crashWorker()
	expectRead(t, opened, 6, 5, "world")
}

func TestFailedRewriteDoesNotAnswerStatOfPath(t *testing.T) {
	m, faults := startMountWithCommitFaults(t)
	m.write("f", "old")
	failed := m.open("f", unix.O_WRONLY|unix.O_TRUNC)
	writeAt(t, failed, 0, "x")
	faults.refuseCommits(object.ErrNoSpace)
	expectErrno(t, "fsync", failed.Sync(), unix.ENOSPC)
	faults.acceptCommits()
	if actual := m.runShell("stat -c %s f"); actual != "3" {
		t.Errorf("another process got the size %s, expected 3", actual)
	}
	if actual := must(os.Stat(m.getPath("f"))).Size(); actual != 3 {
		t.Errorf("the writer's process got the size %d, expected 3", actual)
	}
}
