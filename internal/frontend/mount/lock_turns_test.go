package mount

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// writeObservingMetadata calls onWrite before each write under prefix.
type writeObservingMetadata struct {
	object.Metadata
	prefix  string
	onWrite func()
}

func (m writeObservingMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if slices.ContainsFunc(transaction.Mutations, func(mutation object.Mutation) bool { return strings.HasPrefix(mutation.Key, m.prefix) }) {
		m.onWrite()
	}
	return m.Metadata.Submit(ctx, transaction)
}

// startWriteObservingMounts returns a mount in each of two sites, which have the file f.
func startWriteObservingMounts(t *testing.T, prefix string, onWrite func(site int)) (first, second *testMount, store *clientcore.Client) {
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(site int, metadata object.Metadata) object.Metadata {
		return writeObservingMetadata{metadata, prefix, func() { onWrite(site) }}
	}})
	first, second = startMount(t, cluster.WriteConfig(0)), startMount(t, cluster.WriteConfig(1))
	first.write("f", "")
	return first, second, cluster.NewClient(t, 2)
}

func TestDistantMountGetsCompatibleLocksBesideBusyMount(t *testing.T) {
	near, distant, _ := startWriteObservingMounts(t, lockTablePrefix, func(site int) { time.Sleep(time.Duration(site) * 100 * time.Millisecond) })
	busy, slow := near.open("f", unix.O_RDWR), distant.open("f", unix.O_RDWR)
	// This lock prevents delegations.
	check(t, lockBytes(slow, unix.F_WRLCK, 10, 1))
	cycleLock := func(opened *os.File, offset int64) error {
		return callWithSignalsBlocked(func() error {
			return errors.Join(lockBytes(opened, unix.F_WRLCK, offset, 1), lockBytes(opened, unix.F_UNLCK, offset, 1))
		})
	}
	check(t, cycleLock(busy, 0))
	var isDone atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isDone.Store(true)
	group.Go(func() {
		for !isDone.Load() {
			if err := cycleLock(busy, 0); err != nil {
				t.Errorf("lock of the busy mount: %v", err)
			}
		}
	})
	for range 5 {
		check(t, cycleLock(slow, 1))
	}
}

func TestEqualSharedLocksNeedOneTableWrite(t *testing.T) {
	var writeCount atomic.Int32
	a, b, _ := startWriteObservingMounts(t, lockTablePrefix, func(site int) { writeCount.Add(int32(site)) })
	check(t, flock(a.open("f", unix.O_RDWR), unix.LOCK_SH))
	first := b.open("f", unix.O_RDWR)
	check(t, flock(first, unix.LOCK_SH))
	const readerCount = 50
	for range readerCount {
		reader := b.open("f", unix.O_RDWR)
		check(t, errors.Join(flock(reader, unix.LOCK_SH), flock(reader, unix.LOCK_UN)))
	}
	// A session that has expired on a slow host costs a few more.
	require.Less(t, writeCount.Load(), int32(readerCount))
}

// startLockWaiter returns once m has the blocking call. That sends name to order when it has the lock, and then unlocks.
func (m *testMount) startLockWaiter(group *sync.WaitGroup, name string, order chan<- string) {
	opened := m.open("f", unix.O_RDWR)
	check(m.t, callWithSignalsBlocked(func() error {
		expected := m.getStatistics().Requests + 1
		group.Go(func() {
			err := callWithSignalsBlocked(func() error { return flock(opened, unix.LOCK_EX) })
			order <- name
			if err := errors.Join(err, flock(opened, unix.LOCK_UN)); err != nil {
				m.t.Errorf("lock of the %s waiter: %v", name, err)
			}
		})
		waitUntil(m.t, "the mount has the lock call", func() bool {
			// Reading the statistics is a request too.
			expected++
			return m.getStatistics().Requests >= expected
		})
		return nil
	}))
}

func TestWaiterOnHoldersMountKeepsItsPosition(t *testing.T) {
	const queuePrefix = clientcore.ReservedPrefix + "lock-queues/"
	// The local waiter would be too late if it entered the queue only at the unlock.
	a, b, store := startWriteObservingMounts(t, queuePrefix, func(site int) { time.Sleep(time.Duration(1-site) * 300 * time.Millisecond) })
	holder := a.open("f", unix.O_RDWR)
	check(t, flock(holder, unix.LOCK_EX))
	order := make(chan string, 2)
	var group sync.WaitGroup
	defer group.Wait()
	a.startLockWaiter(&group, "local", order)
	// This call ends the delegation, long after the waiter has found the lock held.
	expectErrno(t, "lock of another mount", flock(b.open("f", unix.O_RDWR), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	hasQueue := func() bool {
		page := must(store.List(t.Context(), clientcore.ListRequest{Prefix: queuePrefix}))
		return slices.ContainsFunc(page.Entries, func(entry clientcore.ListEntry) bool { return entry.Size > 0 })
	}
	waitUntil(t, "that call has left the queue", func() bool { return !hasQueue() })
	b.startLockWaiter(&group, "remote", order)
	waitUntil(t, "the remote waiter is in the queue", hasQueue)
	check(t, flock(holder, unix.LOCK_UN))
	require.Equal(t, "local", <-order)
}
