package mount

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
)

func TestUnlockReportsWritesThatCrashHasDropped(t *testing.T) {
	for name, replaceWorker := range map[string]func(*testMount){
		"same worker": func(*testMount) {}, "handover": (*testMount).handOver, "second crash": (*testMount).crashWorker,
	} {
		t.Run(name, func(t *testing.T) {
			m := startSiteMounts(t, 1, "-supervise")[0]
			m.runShell("touch lock; printf free > seat")
			lock := m.open("lock", unix.O_RDWR)
			check(t, flock(lock, unix.LOCK_EX))
			seat := m.open("seat", unix.O_WRONLY|unix.O_TRUNC)
			writeAt(t, seat, 0, "sold")
			m.crashWorker()
			expectErrno(t, "close", seat.Close(), unix.ESTALE)
			replaceWorker(m)
			expectErrno(t, "unlock", flock(lock, unix.LOCK_UN), unix.EIO)
			check(t, flock(lock, unix.LOCK_UN))
			check(t, os.Mkdir(m.getPath("d"), 0o755))
			m.expectContent("seat", "free")
		})
	}
}

func TestUnlockSucceedsAfterCrashThatHasDroppedNothing(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("lock", "")
	lock := m.open("lock", unix.O_RDWR)
	// A descriptor with this many ranges cannot keep them through a crash.
	for index := range int64(10) {
		check(t, lockBytes(lock, unix.F_WRLCK, 2*index, 1))
	}
	m.crashWorker()
	expectErrno(t, "mkdir under the lost lock", os.Mkdir(m.getPath("d"), 0o755), unix.ENOLCK)
	check(t, lockBytes(lock, unix.F_UNLCK, 0, 0))
}

func TestUnlockReportsWritesThatLostLockHasDropped(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf free > seat")
	lock := a.open("lock", unix.O_RDWR)
	check(t, flock(lock, unix.LOCK_EX))
	writeAt(t, a.open("seat", unix.O_WRONLY|unix.O_TRUNC), 0, "sold")
	a.takeOverLock(b, "lock")
	expectErrno(t, "unlock", flock(lock, unix.LOCK_UN), unix.EIO)
	a.expectContent("seat", "free")
}

func TestUnlockReportsDropOfLostLockAfterHandover(t *testing.T) {
	mounts := startSiteMounts(t, 2, "-supervise")
	a, b := mounts[0], mounts[1]
	a.runShell("touch lock; printf free > seat")
	lock := a.open("lock", unix.O_RDWR)
	check(t, flock(lock, unix.LOCK_EX))
	writeAt(t, a.open("seat", unix.O_WRONLY|unix.O_TRUNC), 0, "sold")
	workerID, successor := a.getStatistics().PID, b.open("lock", unix.O_RDWR)
	check(t, unix.Kill(workerID, unix.SIGSTOP))
	check(t, errors.Join(flock(successor, unix.LOCK_EX), unix.Kill(workerID, unix.SIGCONT)))
	a.waitForEmptyWriteBuffers()
	a.handOver()
	expectErrno(t, "unlock", flock(lock, unix.LOCK_UN), unix.EIO)
	a.expectContent("seat", "free")
}

func TestUnlockReportsDropUnderLiveLock(t *testing.T) {
	m, faults := startMountWithCommitFaults(t, "-supervise")
	m.runShell("touch lock; printf free > seat")
	var lock, seat *os.File
	closeSeat := func() { expectErrno(t, "close", seat.Close(), unix.ENOSPC) }
	for _, testCase := range []struct {
		name       string
		afterDrop  func()
		isReported bool
	}{
		{"no other call", func() {}, false},
		{"handover", m.handOver, false},
		{"downgrade", func() { check(t, lockBytes(lock, unix.F_RDLCK, 0, 0)) }, false},
		{"close", closeSeat, true},
		{"handover and close", func() { m.handOver(); closeSeat() }, true},
		{"fsync and handover", func() { expectErrno(t, "fsync", seat.Sync(), unix.ENOSPC); m.handOver() }, true},
		{"crash", m.crashWorker, false},
	} {
		lock, seat = m.open("lock", unix.O_RDWR), m.open("seat", unix.O_WRONLY)
		check(t, lockBytes(lock, unix.F_WRLCK, 0, 0))
		faults.refuseCommits(object.ErrNoSpace)
		writeAt(t, seat, 0, "sold")
		m.waitForEmptyWriteBuffers()
		faults.acceptCommits()
		testCase.afterDrop()
		if !testCase.isReported {
			expectErrno(t, "unlock after "+testCase.name, lockBytes(lock, unix.F_UNLCK, 0, 0), unix.EIO)
			_ = seat.Close()
		}
		check(t, lockBytes(lock, unix.F_UNLCK, 0, 0))
		// It is stale after the crash.
		_ = lock.Close()
		m.expectContent("seat", "free")
	}
}

func TestUnlockOfOtherRecordLeavesErrorOfDroppedWrite(t *testing.T) {
	type lockCall struct {
		lockType      int16
		start, length int64
		expected      error
	}
	m, faults := startMountWithCommitFaults(t, "-supervise")
	m.runShell("touch lock; printf free > seat")
	for name, testCase := range map[string]struct{ beforeDrop, afterDrop []lockCall }{
		"later record": {
			[]lockCall{{unix.F_WRLCK, 0, 1, nil}},
			[]lockCall{{unix.F_WRLCK, 2, 1, nil}, {unix.F_UNLCK, 2, 1, nil}, {unix.F_UNLCK, 0, 1, unix.EIO}},
		},
		"later adjacent record": {
			[]lockCall{{unix.F_WRLCK, 0, 1, nil}},
			[]lockCall{{unix.F_WRLCK, 1, 1, nil}, {unix.F_UNLCK, 1, 1, nil}, {unix.F_UNLCK, 0, 1, unix.EIO}},
		},
		"earlier adjacent record": {
			[]lockCall{{unix.F_WRLCK, 0, 1, nil}, {unix.F_WRLCK, 1, 1, nil}},
			[]lockCall{{unix.F_UNLCK, 1, 1, unix.EIO}, {unix.F_UNLCK, 0, 1, unix.EIO}},
		},
		"record without a lock": {
			[]lockCall{{unix.F_WRLCK, 0, 1, nil}},
			[]lockCall{{unix.F_UNLCK, 2, 1, nil}, {unix.F_UNLCK, 0, 1, unix.EIO}},
		},
		"lock of the whole file": {
			[]lockCall{{unix.F_WRLCK, 5, 1, nil}},
			[]lockCall{{unix.F_RDLCK, 0, 0, nil}, {unix.F_UNLCK, 0, 5, nil}, {unix.F_UNLCK, 5, 1, unix.EIO}},
		},
		"same record again": {
			[]lockCall{{unix.F_WRLCK, 0, 2, nil}},
			[]lockCall{{unix.F_UNLCK, 0, 1, unix.EIO}, {unix.F_WRLCK, 0, 1, nil}, {unix.F_UNLCK, 0, 1, nil}, {unix.F_UNLCK, 1, 1, unix.EIO}},
		},
		"ranges of SQLite": {
			[]lockCall{{unix.F_WRLCK, sqlitePendingByte, 512, nil}},
			[]lockCall{{unix.F_RDLCK, sqlitePendingByte + 2, 510, nil}, {unix.F_UNLCK, sqlitePendingByte, 2, nil}, {unix.F_UNLCK, 0, 0, unix.EIO}},
		},
		"record at the pending byte of SQLite": {
			[]lockCall{{unix.F_WRLCK, sqlitePendingByte, 1, nil}},
			[]lockCall{{unix.F_UNLCK, sqlitePendingByte, 1, unix.EIO}},
		},
	} {
		lock, seat := m.open("lock", unix.O_RDWR), m.open("seat", unix.O_WRONLY)
		runCalls := func(calls []lockCall) {
			for _, call := range calls {
				require.ErrorIs(t, lockBytes(lock, call.lockType, call.start, call.length), call.expected, "%s: %+v", name, call)
			}
		}
		runCalls(testCase.beforeDrop)
		faults.refuseCommits(object.ErrNoSpace)
		writeAt(t, seat, 0, "sold")
		m.waitForEmptyWriteBuffers()
		faults.acceptCommits()
		// An flock of the same descriptor is another lock.
		check(t, errors.Join(flock(lock, unix.LOCK_EX), flock(lock, unix.LOCK_UN)))
		runCalls(testCase.afterDrop)
		check(t, lockBytes(lock, unix.F_UNLCK, 0, 0))
		expectErrno(t, "close", seat.Close(), unix.ENOSPC)
		check(t, lock.Close())
		m.expectContent("seat", "free")
	}
}
