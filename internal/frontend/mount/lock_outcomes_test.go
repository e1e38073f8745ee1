package mount

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// commitDelayer gives the commits under one prefix an unknown outcome, so that lock sessions are still renewed.
type commitDelayer struct {
	prefix  atomic.Pointer[string]
	delayed atomic.Pointer[func()]
	// isApplied makes a commit apply at once.
	isApplied bool
}

type prefixDelayingMetadata struct {
	object.Metadata
	*commitDelayer
}

func (m prefixDelayingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	prefix := m.prefix.Load()
	if prefix == nil || !slices.ContainsFunc(transaction.Mutations, func(m object.Mutation) bool { return strings.HasPrefix(m.Key, *prefix) }) {
		return m.Metadata.Submit(ctx, transaction)
	}
	apply := func() { must(m.Metadata.Submit(context.Background(), transaction)) }
	if m.delayed.CompareAndSwap(nil, &apply) && m.isApplied {
		apply()
	}
	return object.Outcome{}, object.ErrUnknownOutcome
}

func (d *commitDelayer) startMounts(t *testing.T) (first, second *testMount) {
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return prefixDelayingMetadata{metadata, d}
	}})
	return startMount(t, cluster.WriteConfig(0), "-supervise", "-timeout", "3s"), startMount(t, cluster.WriteConfig(0))
}

func (d *commitDelayer) delayCommits(prefix string, run func() error) error {
	d.prefix.Store(&prefix)
	defer d.prefix.Store(nil)
	return run()
}

const lockTablePrefix = clientcore.ReservedPrefix + "locks/"

func TestUnknownOutcomeKeepsLocksOfOtherHolders(t *testing.T) {
	for _, successor := range []string{"local", "remote", "remote after a handover"} {
		t.Run(successor, func(t *testing.T) {
			delayer := new(commitDelayer)
			a, b := delayer.startMounts(t)
			a.runShell("touch leader job; printf old > f")
			check(t, flock(a.open("leader", unix.O_RDWR), unix.LOCK_EX))
			job, failing := a.open("job", unix.O_RDWR), a.open("f", unix.O_WRONLY)
			check(t, flock(job, unix.LOCK_EX))
			expectErrno(t, "fsync", delayer.delayCommits("f", func() error {
				writeAt(t, failing, 0, "Ada")
				return failing.Sync()
			}), unix.EIO)
			next := b
			switch successor {
			case "local":
				next = a
			case "remote after a handover":
				a.handOver()
			}
			check(t, flock(job, unix.LOCK_UN))
			check(t, flock(next.open("job", unix.O_RDWR), unix.LOCK_EX))
			(*delayer.delayed.Load())()
			next.expectContent("f", "old")

			time.Sleep(2 * timeouts.LockSessionRenewal)
			expectErrno(t, "flock of the other file", flock(b.open("leader", unix.O_RDWR), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
			a.write("later", "written under a lock")
		})
	}
}

func TestLockCallWithUnknownOutcomeChangesNoLock(t *testing.T) {
	delayer := &commitDelayer{isApplied: true}
	a, b := delayer.startMounts(t)
	a.runShell("mkdir d; touch leader d/job")
	check(t, flock(a.open("leader", unix.O_RDWR), unix.LOCK_EX))
	leader := b.open("leader", unix.O_RDWR)
	expectErrno(t, "flock before the fault", flock(leader, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	job := a.open("d/job", unix.O_RDWR)
	expectErrno(t, "flock", delayer.delayCommits(lockTablePrefix+"d/", func() error { return flock(job, unix.LOCK_EX) }), unix.ENOLCK)
	successor := b.open("d/job", unix.O_RDWR)
	waitUntil(t, "the failed call has left no lock", func() bool { return flock(successor, unix.LOCK_EX|unix.LOCK_NB) == nil })
	expectErrno(t, "flock of the other file", flock(leader, unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
}

func TestDowngradeWithUnknownOutcomeMatchesItsResult(t *testing.T) {
	for name, length := range map[string]int64{"same range": 10, "longer range": 20} {
		t.Run(name, func(t *testing.T) {
			delayer := &commitDelayer{isApplied: true}
			a, b := delayer.startMounts(t)
			a.write("f", "")
			holder, other := a.open("f", unix.O_RDWR), b.open("f", unix.O_RDWR)
			isExclusive := func() bool {
				found := unix.Flock_t{Type: unix.F_RDLCK, Len: 10}
				check(t, unix.FcntlFlock(other.Fd(), unix.F_GETLK, &found))
				return found.Type == unix.F_WRLCK
			}
			check(t, lockBytes(holder, unix.F_WRLCK, 0, 10))
			waitUntil(t, "the lock is published", isExclusive)
			err := delayer.delayCommits(lockTablePrefix, func() error { return lockBytes(holder, unix.F_RDLCK, 0, length) })
			if actual := isExclusive(); actual != (err != nil) {
				t.Fatalf("the downgrade returned %v, and isExclusive is %v", err, actual)
			}
			expectErrno(t, "exclusive lock", lockBytes(other, unix.F_WRLCK, 0, 10), unix.EAGAIN)
		})
	}
}

// blockingMetadata holds the commits of the key "data" until released is closed, and reports each on started.
type blockingMetadata struct {
	object.Metadata
	isEnabled         *atomic.Bool
	started, released chan struct{}
}

func (m blockingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if m.isEnabled.Load() && slices.ContainsFunc(transaction.Mutations, func(m object.Mutation) bool { return m.Key == "data" }) {
		select {
		case m.started <- struct{}{}:
		default:
		}
		<-m.released
	}
	return m.Metadata.Submit(ctx, transaction)
}

// expectInterruptedUnlockFreesLock runs script, which must lock lockName through the descriptor "lock" and write
// "new" to the file "data". A signal then ends its unlock while the commit of that write is held.
func expectInterruptedUnlockFreesLock(t *testing.T, lockName, script string) {
	blocker := blockingMetadata{isEnabled: new(atomic.Bool), started: make(chan struct{}, 1), released: make(chan struct{})}
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return blockingMetadata{metadata, blocker.isEnabled, blocker.started, blocker.released}
	}})
	release := sync.OnceFunc(func() { close(blocker.released) })
	defer release()
	m := startMount(t, cluster.WriteConfig(0), "-timeout", "1m")
	m.runShell("touch lock; printf old > data")
	successor := m.open(lockName, unix.O_RDONLY)
	blocker.isEnabled.Store(true)
	resume := m.startJob(`exec python3 -uc '
import fcntl, os, signal, threading, time
` + script + `
print(); input()
signal.signal(signal.SIGALRM, lambda *_: 1 / 0)
signal.siginterrupt(signal.SIGALRM, True)
signal.alarm(1)
try: fcntl.flock(lock, fcntl.LOCK_UN)
except (ZeroDivisionError, InterruptedError): print("interrupted")
os.read(0, 1)'`)
	<-blocker.started
	require.Equal(t, "interrupted\n", resume())
	release()
	waitUntil(t, "the lock is free", func() bool { return flock(successor, unix.LOCK_EX|unix.LOCK_NB) == nil })
	m.expectContent("data", "new")
}

// The unlock waits for the write-back.
func TestFailedUnlockFreesLockLater(t *testing.T) {
	expectInterruptedUnlockFreesLock(t, "lock", `
fcntl.flock(lock := os.open("lock", os.O_RDONLY), fcntl.LOCK_EX)
os.write(os.open("data", os.O_WRONLY), b"new")`)
}

// The unlock waits for the mutex that the fsync holds.
func TestUnlockThatFailsBehindCommitOfItsFileFreesLockLater(t *testing.T) {
	expectInterruptedUnlockFreesLock(t, "data", `
fcntl.flock(lock := os.open("data", os.O_RDWR), fcntl.LOCK_EX)
os.write(lock, b"new")
threading.Thread(target=os.fsync, args=[lock]).start(); time.sleep(0.2)`)
}
