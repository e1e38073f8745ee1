package filelock

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestConcurrentRemovalsDeleteQueue(t *testing.T) {
	store, key := clienttest.New(t), getInternalKey(queueArea, "", 1)
	commit := func(w waiter, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
		return store.Commit(w.GetContext(), transaction)
	}
	var tasks sync.WaitGroup
	v := &Volume{Client: store, Commit: commit, RunInBackground: func(operation string, task func(waiter) error) {
		defer tasks.Done()
		if err := task(testWaiter{t}); err != nil {
			t.Errorf("%s: %v", operation, err)
		}
	}}
	calls := []*queuedCall{{volume: v, key: key, ticket: 1}, {volume: v, key: key, ticket: 2}}
	for _, call := range calls {
		call.enqueue(testWaiter{t}, getWholeFile(0))
		results, err := store.ReadMany(t.Context(), clientcore.ReadRequest{Key: key, Length: clientcore.ToEnd})
		require.NoError(t, err)
		calls[1].waiters = decodeLockQueue(results[0].Data)
	}
	require.Len(t, calls[1].waiters, len(calls))

	// Each removal reads both waiters before either commits.
	var barrier sync.WaitGroup
	barrier.Add(len(calls))
	tasks.Add(len(calls))
	for _, call := range calls {
		waitAtBarrier := sync.OnceFunc(func() {
			barrier.Done()
			barrier.Wait()
		})
		call.volume = &Volume{Client: store, RunInBackground: v.RunInBackground}
		call.volume.Commit = func(w waiter, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
			waitAtBarrier()
			return commit(w, transaction)
		}
		call.finish()
	}
	tasks.Wait()
	_, err := store.Stat(t.Context(), key)
	require.ErrorIs(t, err, clientcore.ErrNotFound)
}
