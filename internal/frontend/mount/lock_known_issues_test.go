package mount

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestRestartedMountFencesHolderWithoutRecords(t *testing.T) {
	forEachRestart(t, func(t *testing.T, m *restartableMount, restart func()) {
		m.write("lock", "")
		check(t, flock(m.open("lock", unix.O_RDONLY), unix.LOCK_EX))
		for _, path := range must(filepath.Glob(m.recordDirectory + "/*.locks")) {
			check(t, os.Remove(path))
		}
		restart()
		err := os.Mkdir(m.getPath("d"), 0o755)
		expectedfailure.Run(t, "A restarted mount does not fence the holder of an old lock", func(t require.TestingT) { require.ErrorIs(t, err, unix.ENOLCK) })
	})
}

func TestOtherDescriptorKeepsNoFenceOfFlock(t *testing.T) {
	forEachRestart(t, func(t *testing.T, m *restartableMount, restart func()) {
		m.write("lock", "")
		m.open("lock", unix.O_RDONLY)
		holder := m.open("lock", unix.O_RDONLY)
		check(t, flock(holder, unix.LOCK_EX))
		restart()
		_ = holder.Close()
		err := os.Mkdir(m.getPath("d"), 0o755)
		expectedfailure.Run(t, "After a restart of the mount, a cgroup gets ENOLCK although the holder has exited", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestNextHolderSeesRewriteFromBeforeTheLock(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > data")
	lock, next, data := a.open("lock", unix.O_RDWR), b.open("lock", unix.O_RDWR), a.open("data", unix.O_WRONLY|unix.O_TRUNC)
	// A rewrite that is not sequential has no write-back.
	writeAt(t, data, 1, "ew")
	writeAt(t, data, 0, "n")
	check(t, errors.Join(flock(lock, unix.LOCK_EX), flock(lock, unix.LOCK_UN), flock(next, unix.LOCK_EX)))
	content := string(must(os.ReadFile(b.getPath("data"))))
	expectedfailure.Run(t, "The next holder of a lock misses the previous holder's open rewrite", func(t require.TestingT) { require.Equal(t, "new", content) })
}

func TestCloseOfLockKeepsRewriteOfDetachedJobPrivate(t *testing.T) {
	a, b, _ := startMounts(t)
	a.runShell("touch lock; printf old > data")
	lock, next := a.open("lock", unix.O_RDONLY), b.open("lock", unix.O_RDONLY)
	check(t, flock(lock, unix.LOCK_EX))
	// The job does not descend from the holder, and has never had its descriptor.
	a.startJob(`setsid --fork python3 -uc '
import os, sys, time
while os.getppid() == int(sys.argv[1]): time.sleep(0.01)
os.pwrite(os.open("data", os.O_WRONLY | os.O_TRUNC), b"half", 4)
print(); sys.stdin.read()' $$`)
	check(t, errors.Join(lock.Close(), flock(next, unix.LOCK_EX)))
	content := string(must(os.ReadFile(b.getPath("data"))))
	expectedfailure.Run(t, "An unlock publishes half of an unrelated rewrite", func(t require.TestingT) { require.Equal(t, "old", content) })
}

func TestStatUnderLostLockShowsNoChangeOfNextHolder(t *testing.T) {
	a, b, _ := startMounts(t)
	a.write("lock", "")
	check(t, flock(a.open("lock", unix.O_RDWR), unix.LOCK_EX))
	a.takeOverLock(b, "lock")
	b.write("sold", "")
	_, err := os.Stat(a.getPath("sold"))
	expectedfailure.Run(t, "open and stat show the next holder's changes under a lost lock", func(t require.TestingT) { require.Error(t, err) })
}

func TestCloseOfReadOnlyLockSparesWritesOfOtherCgroup(t *testing.T) {
	var delayer commitDelayer
	a, b := delayer.startMounts(t)
	a.runShell("touch lock; printf old > data")
	// The other mount's lock rules out a delegation, so the only change of the table that follows is that of the close.
	next, holder := b.open("lock", unix.O_RDWR), a.open("lock", unix.O_RDONLY)
	check(t, errors.Join(lockBytes(next, unix.F_WRLCK, 0, 1), flock(holder, unix.LOCK_EX)))
	resume := a.startJob(newUnrelatedScript(t, `python3 -uc '
import os
os.pwrite(descriptor := os.open("data", os.O_WRONLY | os.O_TRUNC), b"ew", 1); os.pwrite(descriptor, b"n", 0)
print(); input()
try: os.close(descriptor); print("closed")
except OSError as error: print(error)'`))
	worker := must(os.FindProcess(a.getStatistics().PID))
	check(t, delayer.delayCommits(lockTablePrefix, func() error {
		check(t, holder.Close())
		waitUntil(t, "the close is being published", func() bool { return delayer.delayed.Load() != nil })
		(&testMount{t: t, process: worker}).pauseProcess()
		return nil
	}))
	err := flock(next, unix.LOCK_EX)
	check(t, errors.Join(worker.Signal(unix.SIGCONT), err))
	result := resume()
	expectedfailure.Run(t, "The close of a lock's descriptor during an outage fails the buffered writes of other cgroups", func(t require.TestingT) {
		require.Equal(t, "closed\n", result)
	})
}

// Mounts that take turns need one commit after another, so a call waits in proportion to their number.
func TestCompatibleLocksOfTwoMountsCommute(t *testing.T) {
	var isArmed atomic.Bool
	var writeCount atomic.Int32
	bothHaveRead := make(chan struct{})
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return writeObservingMetadata{metadata, lockTablePrefix, func() {
			if !isArmed.Load() {
				return
			} else if writeCount.Add(1) == 2 {
				close(bothHaveRead)
			}
			<-bothHaveRead
		}}
	}})
	a, b := startMount(t, cluster.WriteConfig(0), "-timeout", "1m"), startMount(t, cluster.WriteConfig(1), "-timeout", "1m")
	a.write("f", "")
	first, second := a.open("f", unix.O_RDWR), b.open("f", unix.O_RDWR)
	// These locks rule out delegations.
	check(t, errors.Join(lockBytes(first, unix.F_WRLCK, 10, 1), lockBytes(second, unix.F_WRLCK, 20, 1)))
	isArmed.Store(true)
	var group sync.WaitGroup
	for offset, opened := range []*os.File{first, second} {
		group.Go(func() {
			if err := callWithSignalsBlocked(func() error { return lockBytes(opened, unix.F_WRLCK, int64(offset), 1) }); err != nil {
				t.Errorf("lock of byte %d: %v", offset, err)
			}
		})
	}
	group.Wait()
	expectedfailure.Run(t, "Lock calls take seconds or time out beside many mounts", func(t require.TestingT) { require.EqualValues(t, 2, writeCount.Load()) })
}
