package clientcore_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/namespace"
)

// submitHookMetadata refuses a transaction for which beforeSubmit returns an error.
type submitHookMetadata struct {
	object.Metadata
	beforeSubmit func(*object.Transaction) error
}

func (m submitHookMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if err := m.beforeSubmit(transaction); err != nil {
		return object.Outcome{}, err
	}
	return m.Metadata.Submit(ctx, transaction)
}

func startWithSubmitHook(t *testing.T, beforeSubmit func(*object.Transaction) error) *clienttest.Cluster {
	return clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return submitHookMetadata{metadata, beforeSubmit}
	}})
}

func TestMarkerOutlastsDeleteThatRacesWithCreation(t *testing.T) {
	var writer atomic.Pointer[clientcore.Client]
	cluster := startWithSubmitHook(t, func(*object.Transaction) error {
		if store := writer.Swap(nil); store != nil {
			return getError(store.PutBytes(t.Context(), "directory/file", nil))
		}
		return nil
	})
	store := cluster.NewClient(t, 0)
	putObject(t, store, "directory/", nil)
	writer.Store(cluster.NewClient(t, 1))
	require.NoError(t, getError(store.Delete(t.Context(), "directory/")))
	require.NoError(t, getError(store.Stat(t.Context(), "directory/")))
}

func TestMarkerWithKeysIsDeletedOnFullDisks(t *testing.T) {
	var isFull atomic.Bool
	store := startWithSubmitHook(t, func(transaction *object.Transaction) error {
		if isFull.Load() && transaction.GetSpaceUse() != object.AddsNothing {
			return object.ErrNoSpace
		}
		return nil
	}).NewClient(t, 0)
	putObject(t, store, "directory/file", nil)
	isFull.Store(true)
	require.NoError(t, getError(store.Delete(t.Context(), "directory/")))
	require.NoError(t, getError(store.Delete(t.Context(), "directory/file")))
	require.ErrorIs(t, getError(store.Stat(t.Context(), "directory/")), clientcore.ErrNotFound)
}

func TestLargestTransactionDeletesMarker(t *testing.T) {
	store := clienttest.New(t)
	putObject(t, store, "directory/1", nil)
	mutations := []clientcore.Mutation{clientcore.Delete("directory/").WithDirectoryCheck()}
	for index := range clientcore.MaxOperationCount - 1 {
		mutations = append(mutations, clientcore.Delete(fmt.Sprint("directory/", index)))
	}
	// The condition on the directory is one more operation.
	require.ErrorIs(t, getError(store.Apply(t.Context(), mutations...)), clientcore.ErrTooLarge)
	require.NoError(t, getError(store.Stat(t.Context(), "directory/1")))
	require.NoError(t, getError(store.Apply(t.Context(), mutations[:len(mutations)-1]...)))
	require.ErrorIs(t, getError(store.Stat(t.Context(), "directory/")), clientcore.ErrNotFound)
}

func TestMergedGuardsKeepTheMarkerOfAConcurrentCreate(t *testing.T) {
	var writer atomic.Pointer[clientcore.Client]
	cluster := startWithSubmitHook(t, func(*object.Transaction) error {
		if store := writer.Swap(nil); store != nil {
			return getError(store.PutBytes(t.Context(), "root/b/file", nil))
		}
		return nil
	})
	store := cluster.NewClient(t, 0)
	var mutations []clientcore.Mutation
	for _, key := range []string{"root/a/", "root/b/", "root/c/"} {
		putObject(t, store, key, nil)
		mutations = append(mutations, clientcore.Delete(key).WithDirectoryCheck())
	}
	for len(mutations) < clientcore.MaxOperationCount-1 {
		mutations = append(mutations, clientcore.Delete(fmt.Sprint(len(mutations))))
	}
	writer.Store(cluster.NewClient(t, 1))
	require.NoError(t, getError(store.Apply(t.Context(), mutations...)))
	require.Equal(t, []string{"root/", "root/b/", "root/b/file"}, listKeys(t, store.List, "root/"))
}

func TestMoveWhoseGuardDoesNotFitIsRefused(t *testing.T) {
	store := clienttest.New(t)
	putObject(t, store, "source", nil)
	info, err := store.Stat(t.Context(), "source")
	require.NoError(t, err)
	mutations := clientcore.Move("source", "a/b/c/d/target", info)
	// The record fits, but not the conditions on its four directories.
	for len(mutations) < clientcore.MaxOperationCount-4 {
		mutations = append(mutations, clientcore.Delete(fmt.Sprint(len(mutations))))
	}
	require.ErrorIs(t, getError(store.Apply(t.Context(), mutations...)), clientcore.ErrTooLarge)
}

func TestCommitSendsTheOperationsThatItWasGiven(t *testing.T) {
	// The race detector does not see the order that the node's reply gives.
	var mutex sync.Mutex
	var sent []*object.Transaction
	store := startWithSubmitHook(t, func(transaction *object.Transaction) error {
		mutex.Lock()
		defer mutex.Unlock()
		sent = append(sent, transaction)
		return nil
	}).NewClient(t, 0)
	putObject(t, store, "source/", nil)
	info, err := store.Stat(t.Context(), "source/")
	require.NoError(t, err)
	mutations := clientcore.Move("source/", "parent/target/", info)
	mutations[0] = mutations[0].WithDirectoryCheck()
	require.NoError(t, getError(store.Commit(t.Context(), clientcore.Transaction{Mutations: mutations})))
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, sent, 2)
	require.Empty(t, sent[1].Conditions)
	require.Len(t, sent[1].Mutations, len(mutations))
}

func listKeys(t *testing.T, list func(context.Context, clientcore.ListRequest) (clientcore.ListPage, error), prefix string) (keys []string) {
	page, err := list(t.Context(), clientcore.ListRequest{Prefix: prefix})
	require.NoError(t, err)
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	return keys
}

func TestAnyClientPrunesAMarkedDirectory(t *testing.T) {
	for _, version := range []protocol.Version{protocol.First, protocol.V5} {
		cluster := clienttest.Start(t, clienttest.Options{ClusterVersion: version})
		first, second := cluster.NewClient(t, 0), cluster.NewClient(t, 1)
		putObject(t, first, "kept/a/b/file", nil)
		require.NoError(t, getError(first.Delete(t.Context(), "kept/a/")))
		require.NoError(t, getError(first.Delete(t.Context(), "kept/a/b/")))
		require.Equal(t, []string{"kept/", "kept/a/b/file"}, listKeys(t, second.ListNames, "kept/"))
		require.NoError(t, getError(second.Delete(t.Context(), "kept/a/b/file")))
		require.Equal(t, []string{"kept/"}, listKeys(t, first.List, "kept/"))
	}
}

func TestDirectoryThatKeepsChangingIsRemoved(t *testing.T) {
	var writer atomic.Pointer[clientcore.Client]
	cluster := startWithSubmitHook(t, func(transaction *object.Transaction) error {
		store := writer.Load()
		if store == nil || transaction.Mutations[0].Key != "spool/" {
			return nil
		}
		return errors.Join(getError(store.PutBytes(t.Context(), "spool/job", nil)), getError(store.Apply(t.Context(), clientcore.Delete("spool/job"))))
	})
	store := cluster.NewClient(t, 0)
	putObject(t, store, "spool/", nil)
	writer.Store(cluster.NewClient(t, 1))
	transaction := clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.Delete("spool/").WithDirectoryCheck()}}
	require.NoError(t, getError(store.CommitGuarded(t.Context(), transaction)))
	writer.Store(nil)
	require.NoError(t, store.PruneDirectories(t.Context(), transaction.Mutations, namespace.PruneRule{}))
	require.Empty(t, listKeys(t, store.List, "spool/"))
}

func TestMarkerKeepsItsModeForAKeyOfTheSameTransaction(t *testing.T) {
	store, private := clienttest.New(t), clientcore.Attributes{Mode: 0o40700}
	require.NoError(t, getError(store.Apply(t.Context(), clientcore.Put("private/", clientcore.Value{}).WithAttributes(private, 0))))
	tx := store.Begin()
	tx.Put("private/inner/file", nil)
	tx.Delete("private/")
	require.NoError(t, getError(tx.Commit(t.Context())))
	info, err := store.Stat(t.Context(), "private/")
	require.NoError(t, err)
	require.Equal(t, private.Mode, info.Mode)
}

func TestLongMarkersAreDeletedInOneTransaction(t *testing.T) {
	store := clienttest.New(t)
	creation, deletion := store.Begin(), store.Begin()
	for index := range 1100 {
		key := fmt.Sprint(index, strings.Repeat("x", 4000), "/")
		creation.Put(key, nil)
		deletion.Delete(key)
	}
	require.NoError(t, getError(creation.Commit(t.Context())))
	require.NoError(t, getError(deletion.Commit(t.Context())))
	require.Empty(t, listKeys(t, store.List, ""))
}

// createKeptMarkers marks directoryCount directories in root/ as deleted. It returns the removals of their files.
func createKeptMarkers(t *testing.T, store *clientcore.Client, directoryCount int) (deletions []clientcore.Mutation) {
	for index := range directoryCount {
		directory := fmt.Sprintf("root/%d/", index)
		putObject(t, store, directory+"file", nil)
		require.NoError(t, getError(store.Delete(t.Context(), directory)))
		deletions = append(deletions, clientcore.Delete(directory+"file").WithDirectoryCheck())
	}
	return deletions
}

func isMarkerRemoval(transaction *object.Transaction) bool {
	return len(transaction.Mutations) == 1 && transaction.Mutations[0].Kind == object.Delete && object.IsDirectory(transaction.Mutations[0].Key)
}

func TestKeptMarkersArePrunedConcurrently(t *testing.T) {
	const directoryCount = 8
	var removalCount atomic.Int32
	allSubmitted := make(chan struct{})
	store := startWithSubmitHook(t, func(transaction *object.Transaction) error {
		if !isMarkerRemoval(transaction) {
			return nil
		}
		if removalCount.Add(1) == directoryCount {
			close(allSubmitted)
		}
		select {
		case <-allSubmitted:
			return nil
		case <-time.After(5 * time.Second):
			return object.ErrNoSpace
		}
	}).NewClient(t, 0)
	require.NoError(t, getError(store.Apply(t.Context(), createKeptMarkers(t, store, directoryCount)...)))
	require.Equal(t, []string{"root/"}, listKeys(t, store.List, "root/"))
}

func TestFailedPruningLeavesOnlyItsOwnMarker(t *testing.T) {
	var hasFailed atomic.Bool
	store := startWithSubmitHook(t, func(transaction *object.Transaction) error {
		if isMarkerRemoval(transaction) && !hasFailed.Swap(true) {
			return object.ErrNoSpace
		}
		return nil
	}).NewClient(t, 0)
	require.NoError(t, getError(store.Apply(t.Context(), createKeptMarkers(t, store, 8)...)))
	page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: "root/", After: "root/"})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
}

func TestCallsOfOneClientShareTheLimitOfMarkerRemovals(t *testing.T) {
	const removalLimit, callCount, directoriesPerCall = 64, 3, 30
	var removalCount atomic.Int32
	release := make(chan struct{})
	store := startWithSubmitHook(t, func(transaction *object.Transaction) error {
		if isMarkerRemoval(transaction) {
			removalCount.Add(1)
			<-release
		}
		return nil
	}).NewClient(t, 0)
	var calls sync.WaitGroup
	for batch := range slices.Chunk(createKeptMarkers(t, store, callCount*directoriesPerCall), directoriesPerCall) {
		calls.Go(func() { assert.NoError(t, getError(store.Apply(t.Context(), batch...))) })
	}
	waitUntil(t, "the removals have started", func() bool { return removalCount.Load() >= removalLimit })
	time.Sleep(100 * time.Millisecond)
	assert.EqualValues(t, removalLimit, removalCount.Load())
	close(release)
	calls.Wait()
	require.Equal(t, []string{"root/"}, listKeys(t, store.List, "root/"))
}

func TestKeptMarkerRetainsConcurrentDeletionMark(t *testing.T) {
	var other atomic.Pointer[clientcore.Client]
	attributes := clientcore.Attributes{Mode: 0o40700}
	mark := clientcore.Attributes{Mode: attributes.Mode, Extended: []clientcore.ExtendedAttribute{{Name: namespace.DeletedAttribute}}}
	cluster := startWithSubmitHook(t, func(*object.Transaction) error {
		if writer := other.Swap(nil); writer != nil {
			return getError(writer.Apply(t.Context(), clientcore.Put("d/", clientcore.Value{}).WithAttributes(mark, 0)))
		}
		return nil
	})
	store := cluster.NewClient(t, 0)
	require.NoError(t, getError(store.Apply(t.Context(), clientcore.Put("d/", clientcore.Value{}).WithAttributes(attributes, 0))))
	putObject(t, store, "d/file", nil)
	other.Store(cluster.NewClient(t, 0))
	require.NoError(t, getError(store.Delete(t.Context(), "d/")))
	info, err := store.Stat(t.Context(), "d/")
	require.NoError(t, err)
	require.Equal(t, mark.Extended, info.Extended)
}

func TestConcurrentDeletionsOfOneMarkerDoNotConflict(t *testing.T) {
	var other atomic.Pointer[clientcore.Client]
	var submitCount atomic.Int32
	cluster := startWithSubmitHook(t, func(*object.Transaction) error {
		submitCount.Add(1)
		if deleter := other.Swap(nil); deleter != nil {
			return getError(deleter.Delete(t.Context(), "d/"))
		}
		return nil
	})
	store := cluster.NewClient(t, 0)
	require.NoError(t, getError(store.Apply(t.Context(), clientcore.Put("d/", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40700}, 0))))
	putObject(t, store, "d/file", nil)
	other.Store(cluster.NewClient(t, 0))
	submitCount.Store(0)
	require.NoError(t, getError(store.Delete(t.Context(), "d/")))
	require.EqualValues(t, 2, submitCount.Load())
}
