package clientcore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

var mebibyte = streamedContent[:1<<20]

func setTransferHook(cluster *clienttest.Cluster, hook func(isWrite bool) error) {
	cluster.Storage.BeforeTransfer.Store(&hook)
}

func TestNodeRunsOneTransferAtATimeWhileMessagesAreQueued(t *testing.T) {
	const callerCount = 8
	cluster := clienttest.Start(t, clienttest.Options{})
	config := cluster.GetConfig(0)
	config.PinnedNodes = []string{"s0n0"}
	c := clienttest.Connect(t, config)
	putObject(t, c, "key", mebibyte)
	var runningCount, serialCount atomic.Int64
	var isConcurrent, isDone atomic.Bool
	setTransferHook(cluster, func(bool) error {
		serialCount.Add(1)
		if runningCount.Add(1) > 1 {
			serialCount.Store(0)
			isConcurrent.Store(true)
		}
		time.Sleep(5 * time.Millisecond)
		runningCount.Add(-1)
		return nil
	})
	cluster.Storage.QueueDelay.Store(int64(time.Second))
	var callers sync.WaitGroup
	defer callers.Wait()
	defer isDone.Store(true)
	for index := range callerCount {
		callers.Go(func() {
			for !isDone.Load() {
				var err error
				if index%2 == 0 {
					_, err = c.Get(t.Context(), "key")
				} else {
					_, err = c.PutBytes(t.Context(), "other", mebibyte)
				}
				if err != nil && !errors.Is(err, clientcore.ErrOverloaded) {
					t.Errorf("caller %d got %v, expected success or ErrOverloaded", index, err)
				}
			}
		})
	}
	waitUntil(t, "50 transfers in a row have run alone", func() bool { return serialCount.Load() >= 50 })
	isConcurrent.Store(false)
	cluster.Storage.QueueDelay.Store(0)
	waitUntil(t, "transfers overlap again", isConcurrent.Load)
}

// requireRejections makes callCount calls from several goroutines. Those of a single caller would be spaced by its backoffs,
// and the share that the throttle lets through would depend on the speed of the machine.
func requireRejections(t *testing.T, callCount int, call func() error) {
	const callerCount = 20
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for range callCount / callerCount {
				assert.ErrorIs(t, call(), clientcore.ErrOverloaded)
			}
		})
	}
	callers.Wait()
}

func TestRejectedReadsAreDroppedByTheClientAndUploadsAlike(t *testing.T) {
	const readCount, uploadCount = 2000, 40
	cluster := clienttest.Start(t, clienttest.Options{})
	c := cluster.NewClient(t, 0)
	putObject(t, c, "key", mebibyte)
	var sentReadCount, sentUploadCount atomic.Int64
	setTransferHook(cluster, func(isWrite bool) error {
		if isWrite {
			sentUploadCount.Add(1)
			return nil
		}
		sentReadCount.Add(1)
		return clientcore.ErrOverloaded
	})
	read := func() error { return getError(c.Get(t.Context(), "key")) }
	requireRejections(t, readCount-uploadCount, read)
	for range uploadCount {
		require.ErrorIs(t, read(), clientcore.ErrOverloaded)
		if _, err := c.PutBytes(t.Context(), "other", mebibyte); err != nil {
			require.ErrorIs(t, err, clientcore.ErrOverloaded)
		}
	}
	require.Less(t, sentReadCount.Load(), int64(readCount/2))
	require.Less(t, sentUploadCount.Load(), int64(uploadCount/2))
	cluster.Storage.BeforeTransfer.Store(nil)
	waitUntil(t, "a read succeeds", func() bool { return getError(c.Get(t.Context(), "key")) == nil })
}

func TestSlowRejectionStartsTheThrottleBeforeTheRetries(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	config := cluster.GetConfig(0)
	config.PinnedNodes, config.Timeout = []string{"s0n0"}, time.Minute
	c := clienttest.Connect(t, config)
	putObject(t, c, "key", mebibyte)
	var hasRejected atomic.Bool
	setTransferHook(cluster, func(bool) error {
		if hasRejected.Swap(true) {
			return nil
		}
		time.Sleep(500 * time.Millisecond)
		return clientcore.ErrOverloaded
	})
	startedAt := clock.Now()
	require.False(t, c.IsReadThrottleActive(startedAt))
	require.NoError(t, getError(c.Get(t.Context(), "key")))
	require.True(t, c.IsReadThrottleActive(startedAt))
}

func TestRejectedCommitsAreDroppedByTheClientButReadsAreNot(t *testing.T) {
	const commitCount = 4000
	var submittedCount atomic.Int64
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: wrapSubmit(
		func(context.Context, object.Metadata, *object.Transaction) (object.Outcome, error) {
			submittedCount.Add(1)
			return object.Outcome{}, object.ErrOverloaded
		})})
	c := cluster.NewClient(t, 0)
	requireRejections(t, commitCount, func() error { return getError(c.PutBytes(t.Context(), "key", nil)) })
	require.Less(t, submittedCount.Load(), int64(commitCount/2))
	for range 100 {
		require.ErrorIs(t, getError(c.Get(t.Context(), "key")), clientcore.ErrNotFound)
	}
}

func TestStreamOutlastsTheTimeoutOnABusyNode(t *testing.T) {
	const timeout = time.Second
	for name, getResult := range map[string]func(busyUntil time.Time) error{
		"slow": func(busyUntil time.Time) error {
			time.Sleep(time.Until(busyUntil))
			return nil
		},
		"rejecting": func(busyUntil time.Time) error {
			if time.Now().Before(busyUntil) {
				return clientcore.ErrOverloaded
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clienttest.Start(t, clienttest.Options{})
			config := cluster.GetConfig(0)
			config.Timeout = timeout
			c := clienttest.Connect(t, config)
			busyUntil := time.Now().Add(timeout * 3 / 2)
			setTransferHook(cluster, func(bool) error { return getResult(busyUntil) })
			// The last block is a short one.
			require.NoError(t, getError(c.Put(t.Context(), "key", bytes.NewReader(streamedContent[:clientwire.BlockSize+len(mebibyte)]))))
			require.Equal(t, 2, cluster.Storage.GetBlockCount())
		})
	}
}

// To a client, links that its own commits fill look like a pause of every node.
func TestLargeCommitsAreNotSentAgainWhileASiteIsBrieflySilent(t *testing.T) {
	const commitCount, size = 200, 64 << 10
	var submittedCount atomic.Int64
	cluster := clienttest.Start(t, clienttest.Options{NodesPerSite: 2, WrapMetadata: wrapSubmit(
		func(ctx context.Context, next object.Metadata, transaction *object.Transaction) (object.Outcome, error) {
			submittedCount.Add(1)
			return next.Submit(ctx, transaction)
		})})
	c := cluster.NewClient(t, 0)
	putObject(t, c, "connect", nil)
	submittedCount.Store(0)
	setSitePaused := func(isPaused bool) {
		cluster.SetPaused(0, isPaused)
		cluster.SetPaused(1, isPaused)
	}
	setSitePaused(true)
	var callers sync.WaitGroup
	for index := range commitCount {
		callers.Go(func() {
			assert.NoError(t, getError(c.PutBytes(t.Context(), fmt.Sprint("key", index), mebibyte[:size])))
		})
	}
	time.Sleep(400 * time.Millisecond)
	setSitePaused(false)
	callers.Wait()
	require.EqualValues(t, commitCount, submittedCount.Load())
}

func TestLargeCommitsBeyondTheWindowWaitInTheClient(t *testing.T) {
	const commitCount, size = 64, 64 << 10
	release := make(chan struct{})
	var submittedCount atomic.Int64
	// The limits of eight nodes together exceed the window.
	cluster := clienttest.Start(t, clienttest.Options{NodesPerSite: 8, WrapMetadata: wrapSubmit(
		func(ctx context.Context, next object.Metadata, transaction *object.Transaction) (object.Outcome, error) {
			submittedCount.Add(1)
			<-release
			return next.Submit(ctx, transaction)
		})})
	c := cluster.NewClient(t, 0)
	var callers sync.WaitGroup
	for index := range commitCount {
		callers.Go(func() {
			assert.NoError(t, getError(c.PutBytes(t.Context(), fmt.Sprint("key", index), mebibyte[:size])))
		})
	}
	waitUntil(t, "a commit is submitted", func() bool { return submittedCount.Load() > 0 })
	time.Sleep(200 * time.Millisecond)
	assert.LessOrEqual(t, submittedCount.Load()*size, int64(512<<10))
	close(release)
	callers.Wait()
}

func TestQueuedPeekIsRejectedBeforeItsCallerTimesOut(t *testing.T) {
	const readerCount, slotCount = 60, 48
	cluster := clienttest.Start(t, clienttest.Options{})
	config := cluster.GetConfig(0)
	config.Timeout = 3 * time.Second
	c := clienttest.Connect(t, config)
	putObject(t, c, "key", mebibyte)
	pinned, err := c.Read(t.Context(), clientcore.ReadRequest{Key: "key", Pin: true})
	require.NoError(t, err)
	release := make(chan struct{})
	defer close(release)
	setTransferHook(cluster, func(bool) error {
		<-release
		return nil
	})
	errs := make(chan error, readerCount)
	for range readerCount {
		go func() {
			reader := c.NewReader(t.Context(), pinned)
			defer reader.Close()
			_, _, err := reader.BorrowAt(t.Context(), 0, 256<<10)
			errs <- err
		}()
	}
	require.ErrorContains(t, <-errs, fmt.Sprint(slotCount, " fetches in flight"))
}
