package mount

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// queueAppend stores "start;" in the file "log", and then queues an append to it until unblock.
func (f *writeBehindFixture) queueAppend() (unblock func()) {
	f.queued.write("log", "start;")
	check(f.queued.t, f.queued.syncPath("log"))
	unblock = f.blockBatches()
	f.queued.append("log", "queued;")
	return unblock
}

func TestReadBesideQueuedAppendHasAcknowledgedAppendOfOtherMount(t *testing.T) {
	f := startWriteBehind(t)
	unblock := f.queueAppend()
	f.queued.expectContent("log", "start;queued;")
	f.other.append("log", "other;")
	time.AfterFunc(50*time.Millisecond, unblock)
	f.queued.expectContent("log", "start;other;queued;")
}

func TestRewriteAfterQueuedAppendKeepsNoTruncatedBytes(t *testing.T) {
	f := startWriteBehind(t)
	unblock := f.queueAppend()
	rewriting := f.queued.open("log", unix.O_WRONLY|unix.O_TRUNC)
	must(rewriting.WriteString("new;"))
	f.other.append("log", "R;")
	unblock()
	waitUntil(t, "the append is committed", func() bool { return must(ReadStatistics(f.queued.directory)).WriteBehind.PendingChanges == 0 })
	expectErrno(t, "close", rewriting.Close(), unix.ESTALE)
	f.other.expectContent("log", "start;R;queued;")
	f.queued.write("log", "new;")
	check(t, f.queued.syncPath("log"))
	f.other.expectContent("log", "new;")
}

func TestRewriteKeepsAppendToFileThatWriteBehindHasCreated(t *testing.T) {
	f := startWriteBehind(t)
	rewriting := f.other.open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	f.queued.write("log", "")
	check(t, f.queued.syncPath("log"))
	f.queued.append("log", "record;")
	check(t, f.queued.syncPath("log"))
	check(t, errors.Join(getError(rewriting.WriteString("a longer header;")), rewriting.Close()))
	f.other.expectContent("log", "a longer header;record;")
}

func TestSyncOfRenamedTreeReportsItsDroppedChange(t *testing.T) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	m.runShell("mkdir -p build.tmp/lib releases other; sync .")
	unblock := f.blockBatches()
	m.write("build.tmp/lib/lost", "content")
	check(t, unix.Kill(m.getStatistics().PID, unix.SIGKILL))
	waitUntil(t, "the next worker serves", func() bool { return getError(ReadStatistics(m.directory)) == nil })
	unblock()
	expectErrno(t, "the first fsync", m.syncPath(""), unix.EIO)
	check(t, os.Rename(m.getPath("build.tmp"), m.getPath("releases/build")))
	for _, name := range []string{"releases/build/lib", "releases/build", "releases"} {
		expectErrno(t, "fsync of "+name, m.syncPath(name), unix.EIO)
	}
	require.NoError(t, m.syncPath("other"))
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}

func TestCrashThatDropsQueuedWriteLosesItsLock(t *testing.T) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	m.runShell("echo free > seat; touch lock; sync .")
	locked := m.open("lock", unix.O_RDWR)
	check(t, errors.Join(flock(locked, unix.LOCK_EX), locked.Sync()))
	unblock := f.blockBatches()
	m.write("seat", "sold")
	check(t, unix.Kill(m.getStatistics().PID, unix.SIGKILL))
	waitUntil(t, "the next worker serves", func() bool { return getError(ReadStatistics(m.directory)) == nil })
	unblock()
	expectErrno(t, "read under the lock", getError(os.ReadFile(m.getPath("seat"))), unix.ENOLCK)
	expectErrno(t, "conversion", flock(locked, unix.LOCK_SH), unix.ENOLCK)
	expectErrno(t, "unlock", flock(locked, unix.LOCK_UN), unix.EIO)
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}

func TestUnlockAfterHandoverReportsDropThatAnotherCallHasReported(t *testing.T) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	m.runShell("mkdir job other; touch job/lock; sync .")
	locked := m.open("job/lock", unix.O_RDWR)
	check(t, flock(locked, unix.LOCK_EX))
	unblock := f.blockBatches()
	m.write("job/result", "queued")
	must(f.store.PutBytes(t.Context(), "job/result", []byte("conflicting")))
	unblock()
	expectErrno(t, "fsync elsewhere", m.syncPath("other"), unix.EIO)
	m.handOver()
	expectErrno(t, "unlock", flock(locked, unix.LOCK_UN), unix.EIO)
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}
