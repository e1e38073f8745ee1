package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func flock(opened *os.File, operation int) error {
	for {
		if err := unix.Flock(int(opened.Fd()), operation); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func lockBytes(opened *os.File, lockType int16, start, length int64) error {
	return unix.FcntlFlock(opened.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Whence: io.SeekStart, Start: start, Len: length})
}

func TestFlockIsClusterWide(t *testing.T) {
	a, b, _ := startMounts(t)
	first, local, remote := a.open("f", unix.O_RDWR|unix.O_CREAT), a.open("f", unix.O_RDWR), b.open("f", unix.O_RDWR|unix.O_CREAT)
	check(t, flock(first, unix.LOCK_EX))
	expectErrno(t, "lock on the same mount", flock(local, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
	expectErrno(t, "lock on another mount", flock(remote, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
	check(t, flock(first, unix.LOCK_SH))
	check(t, flock(remote, unix.LOCK_SH|unix.LOCK_NB))
	check(t, first.Close())
	expectErrno(t, "exclusive lock beside a shared one", flock(local, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	check(t, flock(remote, unix.LOCK_UN))
	check(t, flock(local, unix.LOCK_EX|unix.LOCK_NB))
}

func TestByteRangeLocksAreClusterWide(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "content")
	first, second := a.open("f", unix.O_RDWR), b.open("f", unix.O_RDWR)
	check(t, lockBytes(first, unix.F_WRLCK, 0, 30))
	check(t, lockBytes(first, unix.F_UNLCK, 10, 10))
	check(t, lockBytes(second, unix.F_WRLCK, 10, 10))
	expectErrno(t, "overlapping lock", lockBytes(second, unix.F_RDLCK, 19, 2), unix.EAGAIN)
	query := unix.Flock_t{Type: unix.F_RDLCK, Start: 15}
	check(t, unix.FcntlFlock(second.Fd(), unix.F_GETLK, &query))
	if query.Type != unix.F_WRLCK || query.Start != 20 || query.Len != 10 {
		t.Errorf("F_GETLK = %+v, expected a write lock on 10 bytes at 20", query)
	}
	writeAt(t, first, 0, "C")
	check(t, a.open("f", unix.O_RDONLY).Close())
	check(t, lockBytes(second, unix.F_WRLCK, 0, 0))
	expectRead(t, second, 0, 100, "Content")
}

func TestLockedIncrementsFromTwoSites(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("counter", "0\n")
	var group sync.WaitGroup
	for _, m := range []*testMount{a, a, b, b} {
		group.Go(func() {
			const script = `for i in $(seq 15); do flock lock sh -c 'n=$(cat counter); echo $((n+1)) > counter'; done`
			if output, err := m.newShell(script).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	group.Wait()
	b.expectContent("counter", "60\n")
}

func TestSitesAlternateAtContendedLock(t *testing.T) {
	const grantCount = 90
	mounts := startSiteMounts(t, 3)
	first := mounts[0].open("f", unix.O_RDWR|unix.O_CREAT)
	check(t, flock(first, unix.LOCK_EX))
	var totalCount atomic.Int32
	var counts [3]int
	var group sync.WaitGroup
	for site, m := range mounts {
		opened := m.open("f", unix.O_RDWR)
		group.Go(func() {
			for ; totalCount.Add(1) <= grantCount; counts[site]++ {
				err := errors.Join(flock(opened, unix.LOCK_EX), getError(opened.WriteAt([]byte("x"), 0)), opened.Sync(), flock(opened, unix.LOCK_UN))
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	time.Sleep(2 * filelock.DelegationTime)
	check(t, first.Close())
	group.Wait()
	if slices.Min(counts[:]) < grantCount/5 {
		t.Errorf("the sites got %v of %d grants, expected at least a fifth each", counts, grantCount)
	}
}

func TestDeadWaiterDoesNotBlockLock(t *testing.T) {
	a, b, store := startMounts(t)
	holder := a.open("f", unix.O_RDWR|unix.O_CREAT)
	check(t, flock(holder, unix.LOCK_EX))
	waiter := b.newShell("flock f true")
	check(t, waiter.Start())
	queueKey := fmt.Sprintf("%slock-queues/%s%x", clientcore.ReservedPrefix, a.prefix, must(store.Stat(t.Context(), a.prefix+"f")).FileID)
	waitUntil(t, "the waiter is in the queue", func() bool { return getError(store.Stat(t.Context(), queueKey)) == nil })
	check(t, b.process.Kill())
	_ = waiter.Wait()
	time.Sleep(2 * filelock.DelegationTime)
	check(t, errors.Join(flock(holder, unix.LOCK_UN), flock(holder, unix.LOCK_EX|unix.LOCK_NB)))
	waitUntil(t, "the queue is deleted", func() bool { return errors.Is(getError(store.Stat(t.Context(), queueKey)), clientcore.ErrNotFound) })
}

func TestPausedHolderLosesLockAndItsWritesAreRefused(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "initial")
	paused, successor := a.open("f", unix.O_RDWR), b.open("f", unix.O_RDWR)
	check(t, flock(paused, unix.LOCK_EX))
	a.pauseProcess()
	check(t, flock(successor, unix.LOCK_EX))
	writeAt(t, successor, 0, "current")
	check(t, successor.Close())
	check(t, a.process.Signal(unix.SIGCONT))
	writeAt(t, paused, 0, "expired")
	expectErrno(t, "late write", paused.Sync(), unix.ENOLCK)
	expectErrno(t, "late write to another file", os.WriteFile(a.getPath("g"), []byte("x"), 0o644), unix.ENOLCK)
	a.expectOnlyOtherCgroupsUnfenced()
	b.expectContent("f", "current")
	b.expectAbsent("g")
	check(t, errors.Join(flock(paused, unix.LOCK_UN), flock(paused, unix.LOCK_EX)))
	expectErrno(t, "write after a loss (H30)", getError(paused.WriteString("x")), unix.ENOLCK)
	a.patch("f", 0, "renewed")
	b.expectContent("f", "renewed")
}

func TestDeadHoldersLocksAreFreed(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "")
	check(t, lockBytes(a.open("f", unix.O_RDWR), unix.F_WRLCK, 0, 0))
	check(t, a.process.Kill())
	waiting := b.open("f", unix.O_RDWR)
	waitUntil(t, "the lock is free", func() bool { return lockBytes(waiting, unix.F_WRLCK, 0, 0) == nil })
}

func TestSignalEndsLockWait(t *testing.T) {
	a, b, _ := startMounts(t)
	check(t, flock(a.open("f", unix.O_RDWR|unix.O_CREAT), unix.LOCK_EX))
	if status := b.runShell("flock -w 0.3 -E 7 f true || echo $?"); status != "7" {
		t.Errorf("flock with an alarm printed %q, expected status 7", status)
	}
}

func FuzzMoveRecord(f *testing.F) {
	codectest.FuzzMessage(f, fstree.Address{Key: "a/b/", FileID: 3, Ancestors: &fstree.Ancestry{FileID: 5}})
}

func TestOpenFileDescriptionLockEndsWithClose(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "content")
	for index := range 60 {
		other := []*testMount{a, a, b}[index%3]
		first, second := a.open("f", unix.O_RDWR), other.open("f", unix.O_RDWR)
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		check(t, unix.FcntlFlock(first.Fd(), unix.F_OFD_SETLK, &lock))
		check(t, first.Close())
		if query := lock; index%2 == 0 {
			check(t, unix.FcntlFlock(second.Fd(), unix.F_OFD_GETLK, &query))
			if query.Type != unix.F_UNLCK {
				t.Fatalf("F_OFD_GETLK after close %d = %+v, expected no lock", index, query)
			}
		}
		check(t, unix.FcntlFlock(second.Fd(), unix.F_OFD_SETLK, &lock))
		check(t, second.Close())
	}
}

func TestInterruptedLockCallKeepsItsPosition(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("f", "content")
	holder, interrupted, later := a.open("f", unix.O_RDWR), b.open("f", unix.O_RDWR), b.open("f", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_EX))
	order, threadIDs := make(chan string, 2), make(chan int)
	takeLock := func(name string, opened *os.File) {
		err := flock(opened, unix.LOCK_EX)
		order <- name
		err = errors.Join(err, flock(opened, unix.LOCK_UN))
		if err != nil {
			t.Error(err)
		}
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		takeLock("interrupted", interrupted)
	})
	threadID := <-threadIDs
	sendSignals := func() {
		for range 50 {
			check(t, unix.Tgkill(os.Getpid(), threadID, unix.SIGURG))
			time.Sleep(20 * time.Millisecond)
		}
	}
	sendSignals()
	group.Go(func() { takeLock("later", later) })
	sendSignals()
	check(t, flock(holder, unix.LOCK_UN))
	if first := <-order; first != "interrupted" {
		t.Errorf("the %s call got the lock first, expected the interrupted one", first)
	}
}
