package mount

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestFileWhoseCreationHasFailedCannotBeLocked(t *testing.T) {
	a, b, _ := startMounts(t)
	check(t, os.Mkdir(a.getPath("d"), 0o755))
	dropped := a.open("d/lock", unix.O_RDWR|unix.O_CREAT)
	check(t, os.Remove(b.getPath("d")))
	require.Error(t, flock(dropped, unix.LOCK_EX|unix.LOCK_NB))
	check(t, os.Mkdir(b.getPath("d"), 0o755))
	check(t, flock(b.open("d/lock", unix.O_RDWR|unix.O_CREAT), unix.LOCK_EX))
	require.Error(t, flock(dropped, unix.LOCK_EX|unix.LOCK_NB))
	require.Error(t, lockBytes(dropped, unix.F_RDLCK, 0, 1))
}

func TestFileWhoseQueuedCreationWasDroppedCannotBeLocked(t *testing.T) {
	f := startWriteBehind(t)
	unblock := f.blockBatches()
	f.queued.write("lock", "")
	dropped := f.queued.open("lock", unix.O_RDWR)
	must(f.store.Commit(t.Context(), clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Put("lock", clientcore.Value{})}}))
	unblock()
	check(t, flock(f.other.open("lock", unix.O_RDWR), unix.LOCK_EX))
	require.Error(t, flock(dropped, unix.LOCK_EX|unix.LOCK_NB))
	check(t, f.queued.process.Signal(unix.SIGTERM))
	require.Equal(t, 1, f.queued.waitForExit(), "exit status after a drop")
}

func TestDescriptorWithoutRecordCannotLock(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise", "-max-descriptor-records=4")[0]
	m.write("lock", "")
	holder := m.open("lock", unix.O_RDWR)
	check(t, lockBytes(holder, unix.F_WRLCK, 0, 1))
	// The release of the descriptor of m.write may free one record at any time.
	for range 3 {
		m.open("lock", unix.O_RDONLY)
	}
	first, second := flock(m.open("lock", unix.O_RDONLY), unix.LOCK_SH), flock(m.open("lock", unix.O_RDONLY), unix.LOCK_SH)
	require.Contains(t, []error{first, second}, unix.ENOLCK)
}

func TestUnlockEndsFenceOfLockThatWasLostInCrash(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("lock", "")
	holder := m.open("lock", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_EX))
	for index := range int64(10) {
		check(t, lockBytes(holder, unix.F_WRLCK, 2*index, 1))
	}
	m.crashWorkerWithLostWrite()
	expectErrno(t, "unlock", lockBytes(holder, unix.F_UNLCK, 0, 1), unix.EIO)
	m.handOver()
	expectErrno(t, "unlock", flock(holder, unix.LOCK_UN), unix.EIO)
	expectErrno(t, "unlock", lockBytes(holder, unix.F_UNLCK, 0, 18), unix.EIO)
	m.crashWorker()
	expectErrno(t, "mkdir while byte 18 is locked", os.Mkdir(m.getPath("d"), 0o755), unix.ENOLCK)
	expectErrno(t, "unlock", lockBytes(holder, unix.F_UNLCK, 18, 0), unix.EIO)
	check(t, os.Mkdir(m.getPath("d"), 0o755))
}
