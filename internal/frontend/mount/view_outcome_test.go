package mount

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func (m *testMount) readState() string { return string(must(os.ReadFile(m.getPath(controlName)))) }

func TestViewStaysFailedAfterWorkerCrash(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("seats", "100")
	lost, committed := m.begin("lost"), m.begin("committed")
	lost.write("seats", "99")
	m.handOver()
	check(t, m.begin("removed").commit())
	committed.write("other", "")
	committed.write(controlName, "commit")
	state := committed.readState()
	for range 2 {
		m.crashWorker()
		m.expectNames(".txn", "committed lost")
		require.Equal(t, state, committed.readState())
		require.Contains(t, lost.readState(), "failed: ")
		expectErrno(t, "mkdir -p in the lost view", os.MkdirAll(lost.getPath("bookings"), 0o755), unix.ECANCELED)
	}
	expectErrno(t, "commit of the lost view", lost.commit(), unix.ECANCELED)
	m.expectContent("seats", "100")
	check(t, m.begin("lost").commit())
}

// unansweredMetadata applies transactions and sends no reply.
type unansweredMetadata struct {
	object.Metadata
	isApplied *atomic.Bool
}

func (m unansweredMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	_, err := m.Metadata.Submit(ctx, transaction)
	m.isApplied.Store(err == nil)
	<-ctx.Done()
	return object.Outcome{}, object.ErrUnknownOutcome
}

func TestViewReportsUnknownOutcome(t *testing.T) {
	for _, isCrashed := range []bool{false, true} {
		var isApplied atomic.Bool
		cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
			return unansweredMetadata{metadata, &isApplied}
		}})
		m := startMount(t, cluster.WriteConfig(0), "-supervise", "-timeout", "2s")
		view, result := m.begin("t"), make(chan error, 1)
		view.write("booking", "Ada")
		go func() { result <- os.WriteFile(view.getPath(controlName), []byte("commit"), 0) }()
		waitUntil(t, "the commit has applied", isApplied.Load)
		if isCrashed {
			m.crashWorker()
		}
		require.Error(t, <-result)
		require.Regexp(t, "^unknown: ", view.readState())
		expectErrno(t, "abort", os.WriteFile(view.getPath(controlName), []byte("abort"), 0), unix.EIO)
		check(t, unix.Rmdir(view.directory))
	}
}

// Python repeats a failed write at the close of the file, and raises the second error.
func TestRepeatedWriteAfterWorkerCrashDoesNotDenyCommit(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	view := m.begin("t")
	view.write("booking", "Ada")
	control := view.open(controlName, unix.O_WRONLY)
	must(control.WriteString("commit"))
	m.crashWorker()
	expectErrno(t, "repeated commit", getError(control.WriteString("commit")), unix.EIO)
	expectErrno(t, "fsync", control.Sync(), unix.EIO)
	require.Contains(t, view.readState(), "committed ")
}

func TestRepeatedSynchronousWriteAfterWorkerCrashDoesNotDenyFirst(t *testing.T) {
	delayer := &commitDelayer{isApplied: true}
	a, b := delayer.startMounts(t)
	a.write("log", "")
	log, result := a.open("log", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC), make(chan error)
	check(t, flock(log, unix.LOCK_EX))
	go func() {
		result <- delayer.delayCommits("log", func() error { return getError(log.WriteString("Ada")) })
	}()
	waitUntil(t, "the append has applied", func() bool { return must(os.Stat(b.getPath("log"))).Size() > 0 })
	a.crashWorker()
	require.Error(t, <-result)
	expectErrno(t, "repeated write", getError(log.WriteString("Ada")), unix.EIO)
	expectErrno(t, "close", log.Close(), unix.EIO)
}
