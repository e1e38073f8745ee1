package mount

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// holdPublishedLock returns once the tables have an exclusive flock of m on name, and no delegation.
func (m *testMount) holdPublishedLock(other *testMount, name string) {
	m.write(name, "")
	holder := m.open(name, unix.O_RDWR)
	check(m.t, flock(holder, unix.LOCK_EX))
	expectErrno(m.t, "lock of another mount", flock(other.open(name, unix.O_RDWR), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
}

func TestLockFromBeforeFinalizationEntersFileTable(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.First})
	a, b, store := startMount(t, cluster.WriteConfig(0), "-supervise"), startMount(t, cluster.WriteConfig(1)), cluster.NewClient(t, 2)
	a.holdPublishedLock(b, "lock")
	key := fmt.Sprintf("%s%s/%x", clientcore.ReservedPrefix, clientwire.FileLockArea, must(store.Stat(t.Context(), "lock")).FileID)
	require.ErrorIs(t, getError(store.Stat(t.Context(), key)), clientcore.ErrNotFound)
	cluster.AnnounceClusterVersion(protocol.V5)
	waitUntil(t, "the file table exists", func() bool { return getError(store.Stat(t.Context(), key)) == nil })
	a.crashWorker()
	a.write("state", "written under the lock that was taken back")
}

func TestContinuedLockRefusesHandoverToFormatWithoutFileTables(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	mounts[0].holdPublishedLock(mounts[1], "lock")
	mounts[0].handOver()
	require.ErrorContains(t, mounts[0].handOverToProgram(newSuccessorScript(handoverformat.V1)), "is locked")
}
