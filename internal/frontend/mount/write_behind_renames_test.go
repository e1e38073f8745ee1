package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// checkAfterRemoteRename calls checkMount once a change in build.tmp/lib/python has been dropped, and another mount has moved build.tmp to target.
func checkAfterRemoteRename(t *testing.T, target string, checkMount func(m, other *testMount)) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	m.runShell("mkdir -p build.tmp/lib/python releases; sync .")
	unblock := f.blockBatches()
	m.write("build.tmp/lib/python/lost", "content")
	check(t, unix.Kill(m.getStatistics().PID, unix.SIGKILL))
	waitUntil(t, "the next worker serves", func() bool { return getError(ReadStatistics(m.directory)) == nil })
	unblock()
	expectErrno(t, "the first fsync", m.syncPath(""), unix.EIO)
	check(t, os.Rename(f.other.getPath("build.tmp"), f.other.getPath(target)))
	checkMount(m, f.other)
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}

func TestSyncOfTreeThatOtherMountHasRenamedReportsItsDroppedChange(t *testing.T) {
	checkAfterRemoteRename(t, "build", func(m, _ *testMount) {
		for _, name := range []string{"build", "build/lib", "build/lib/python"} {
			expectErrno(t, "fsync of "+name, m.syncPath(name), unix.EIO)
		}
		require.NoError(t, m.syncPath("releases"))
	})
}

func TestSyncOfNewParentReportsDroppedChangeOfMovedTree(t *testing.T) {
	checkAfterRemoteRename(t, "releases/build", func(m, other *testMount) {
		expectErrno(t, "fsync of the tree", m.syncPath("releases/build"), unix.EIO)
		expectErrno(t, "fsync of its new parent", m.syncPath("releases"), unix.EIO)
		other.runShell("mkdir -p archive/old empty; mv releases archive/old/; mkdir releases")
		expectErrno(t, "fsync above the moved parent", m.syncPath("archive"), unix.EIO)
		require.NoError(t, m.syncPath("releases"))
		require.NoError(t, m.syncPath("empty"))
	})
}

// checkAfterDroppedQueue calls checkLock once another call has reported the drop of a change that was made under the lock of byte 0 of locked.
func checkAfterDroppedQueue(t *testing.T, checkLock func(m *testMount, locked *os.File)) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	m.runShell("mkdir job other; touch other/lock; sync .")
	locked := m.open("other/lock", unix.O_RDWR)
	check(t, lockBytes(locked, unix.F_WRLCK, 0, 1))
	unblock := f.blockBatches()
	m.write("job/result", "queued")
	must(f.store.PutBytes(t.Context(), "job/result", []byte("conflicting")))
	unblock()
	expectErrno(t, "fsync elsewhere", m.syncPath("other"), unix.EIO)
	checkLock(m, locked)
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}

func TestUnlockOfOtherRecordLeavesErrorOfDroppedQueue(t *testing.T) {
	checkAfterDroppedQueue(t, func(m *testMount, locked *os.File) {
		check(t, lockBytes(locked, unix.F_WRLCK, 1, 1))
		check(t, lockBytes(locked, unix.F_UNLCK, 1, 1))
		expectErrno(t, "unlock of the written record", lockBytes(locked, unix.F_UNLCK, 0, 1), unix.EIO)
		for _, replaceWorker := range []func(){m.handOver, m.crashWorker} {
			check(t, lockBytes(locked, unix.F_WRLCK, 0, 1))
			replaceWorker()
			check(t, lockBytes(locked, unix.F_UNLCK, 0, 0))
		}
	})
}

func TestHandoverKeepsErrorOfDroppedQueueForUnlock(t *testing.T) {
	checkAfterDroppedQueue(t, func(m *testMount, locked *os.File) {
		m.handOver()
		err := lockBytes(locked, unix.F_UNLCK, 0, 1)
		expectedfailure.Run(t, "With write-behind, an unlock succeeds although a change under it was dropped", func(t require.TestingT) { require.ErrorIs(t, err, unix.EIO) })
	})
}

func TestSyncOfNewParentReportsDroppedChangeOfMovedFile(t *testing.T) {
	f := startWriteBehind(t, "-supervise")
	m := f.queued
	m.runShell("mkdir build releases; printf old > build/f; sync .")
	unblock := f.blockBatches()
	m.write("build/f", "new")
	check(t, unix.Kill(m.getStatistics().PID, unix.SIGKILL))
	waitUntil(t, "the next worker serves", func() bool { return getError(ReadStatistics(m.directory)) == nil })
	unblock()
	expectErrno(t, "the first fsync", m.syncPath(""), unix.EIO)
	check(t, os.Rename(f.other.getPath("build/f"), f.other.getPath("releases/f")))
	expectErrno(t, "fsync of the file", m.syncPath("releases/f"), unix.EIO)
	err := m.syncPath("releases")
	expectedfailure.Run(t, "sync of a directory succeeds although a change of a file in it was dropped", func(t require.TestingT) { require.ErrorIs(t, err, unix.EIO) })
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}
