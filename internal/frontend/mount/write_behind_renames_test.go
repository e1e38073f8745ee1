package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// checkAfterRemoteRename calls checkMount once a change in build.tmp/lib/python has been dropped, and another mount has moved build.tmp to target.
func checkAfterRemoteRename(t *testing.T, target string, checkMount func(*testMount)) {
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
	checkMount(m)
	check(t, m.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, m.waitForExit())
}

func TestSyncOfTreeThatOtherMountHasRenamedReportsItsDroppedChange(t *testing.T) {
	checkAfterRemoteRename(t, "build", func(m *testMount) {
		for _, name := range []string{"build", "build/lib", "build/lib/python"} {
			expectErrno(t, "fsync of "+name, m.syncPath(name), unix.EIO)
		}
		require.NoError(t, m.syncPath("releases"))
	})
}

func TestSyncOfNewParentReportsDroppedChangeOfMovedTree(t *testing.T) {
	checkAfterRemoteRename(t, "releases/build", func(m *testMount) {
		expectErrno(t, "fsync of the tree", m.syncPath("releases/build"), unix.EIO)
		err := m.syncPath("releases")
		expectedfailure.Run(t, "sync of a directory succeeds although a change below it was dropped", func(t require.TestingT) { require.ErrorIs(t, err, unix.EIO) })
	})
}
