package clientcore_test

import (
	"context"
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
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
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
	tx := store.Begin()
	tx.Delete("directory/")
	for index := range clientcore.MaxOperationCount - 1 {
		tx.Delete(fmt.Sprint("directory/", index))
	}
	require.NoError(t, getError(tx.Commit(t.Context())))
	require.ErrorIs(t, getError(store.Stat(t.Context(), "directory/")), clientcore.ErrNotFound)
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
	_, err := deletion.Commit(t.Context())
	expectedfailure.Run(t, "A transaction below 8 MiB gets ErrTooLarge", func(t require.TestingT) { require.NoError(t, err) })
}

func TestDeletingFirstListedKeyEmptiesPrefix(t *testing.T) {
	store := clienttest.New(t)
	putObject(t, store, "queue/new/job", nil)
	for range 3 {
		page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: "queue/", Limit: 1})
		require.NoError(t, err)
		require.NoError(t, getError(store.Delete(t.Context(), page.Entries[0].Key)))
	}
	_, err := store.Stat(t.Context(), "queue/new/job")
	expectedfailure.Run(t, "A loop that deletes the first listed key never ends", func(t require.TestingT) {
		require.ErrorIs(t, err, clientcore.ErrNotFound)
	})
}

// createKeptMarkers makes store keep the markers of root/ and of directoryCount directories in it. It returns the deletions of their files.
func createKeptMarkers(t *testing.T, store *clientcore.Client, directoryCount int) (deletions []clientcore.Mutation) {
	for index := range directoryCount {
		directory := fmt.Sprintf("root/%d/", index)
		putObject(t, store, directory+"file", nil)
		require.NoError(t, getError(store.Delete(t.Context(), directory)))
		deletions = append(deletions, clientcore.Delete(directory+"file"))
	}
	require.NoError(t, getError(store.Delete(t.Context(), "root/")))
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
	page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: "root/"})
	require.NoError(t, err)
	require.Empty(t, page.Entries)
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
	page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: "root/"})
	require.NoError(t, err)
	require.Empty(t, page.Entries)
}

func TestKeptMarkerRetainsConcurrentDeletionMark(t *testing.T) {
	var other atomic.Pointer[clientcore.Client]
	attributes := clientcore.Attributes{Mode: 0o40700}
	mark := clientcore.Attributes{Mode: attributes.Mode, Extended: []clientcore.ExtendedAttribute{{Name: object.DeletedDirectoryAttribute}}}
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
	expectedfailure.Run(t, "Concurrent deletes of one directory marker get ErrOverloaded", func(t require.TestingT) { require.EqualValues(t, 2, submitCount.Load()) })
}
