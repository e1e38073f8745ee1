package volume

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/writebehind"
)

// barrierMetadata blocks each commit of a key in arrivals until all of those keys have had one.
type barrierMetadata struct {
	object.Metadata
	// arrivals has a context for each key, and cancellations the function that ends it.
	arrivals, cancellations *sync.Map
}

func (m barrierMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if cancel, isBlocked := m.cancellations.Load(transaction.Mutations[0].Key); isBlocked {
		cancel.(context.CancelFunc)()
		for _, arrival := range m.arrivals.Range {
			select {
			case <-arrival.(context.Context).Done():
			case <-ctx.Done():
				return object.Outcome{}, ctx.Err()
			}
		}
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestUnlinkedFilesAreRenewedConcurrently(t *testing.T) {
	arrivals, cancellations := new(sync.Map), new(sync.Map)
	client := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return barrierMetadata{metadata, arrivals, cancellations}
	}}).NewClient(t, 0)
	v := New(&backend.Store{Context: t.Context(), Client: &writebehind.Client{Client: client}, HolderID: 1})
	versions := make(map[string]clientcore.Version)
	for _, key := range []string{"a", "b"} {
		_, err := client.PutBytes(t.Context(), key, []byte("x"))
		require.NoError(t, err)
		info, err := client.Stat(t.Context(), key)
		require.NoError(t, err)
		_, err = client.Commit(t.Context(), v.Store.MoveToRemovedArea(&fstree.Entry{Key: key, Info: info}, true))
		require.NoError(t, err)
		at := v.Store.GetRemovedAddress(info.FileID)
		info, err = client.Stat(t.Context(), at.Key)
		require.NoError(t, err)
		v.shareFile(newCommittedFile(v, at, &info)).attachHandle(newHandle(0, 0))
		versions[at.Key] = info.Version
		arrival, cancel := context.WithCancel(t.Context())
		arrivals.Store(at.Key, arrival)
		cancellations.Store(at.Key, cancel)
	}
	v.Removed.ScheduleRenewals()
	require.NoError(t, v.Removed.RenewUnlinkedFiles(fstree.BackgroundTask{Ctx: t.Context()}))
	for key, version := range versions {
		info, err := client.Stat(t.Context(), key)
		require.NoError(t, err)
		require.Greater(t, info.Version, version, "the version of %s", key)
	}
}

func TestRenewalContinuesAfterItsTimeout(t *testing.T) {
	client := clienttest.Start(t, clienttest.Options{}).NewClient(t, 0)
	v := New(&backend.Store{Context: t.Context(), Client: &writebehind.Client{Client: client}, HolderID: 1})
	var puts []clientcore.Mutation
	var reads []clientcore.ReadRequest
	for index := range maxRenewalsPerCheck + 1 {
		key := fmt.Sprint(object.UnlinkedPrefix, index)
		puts, reads = append(puts, clientcore.Put(key, clientcore.Bytes([]byte("x")))), append(reads, clientcore.ReadRequest{Key: key})
	}
	created, err := client.Commit(t.Context(), clientcore.Transaction{Mutations: puts})
	require.NoError(t, err)
	files, err := client.ReadMany(t.Context(), reads...)
	require.NoError(t, err)
	for index := range files {
		f := v.shareFile(newCommittedFile(v, fstree.Address{Key: reads[index].Key, FileID: files[index].FileID}, &files[index].Info))
		f.attachHandle(newHandle(0, 0))
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	v.Removed.ScheduleRenewals()
	require.Error(t, v.Removed.RenewUnlinkedFiles(fstree.BackgroundTask{Ctx: ended}))
	v.Removed.ScheduleRenewals()
	require.Len(t, v.Removed.renewals, len(files))
	for range 2 {
		require.NoError(t, v.Removed.RenewUnlinkedFiles(fstree.BackgroundTask{Ctx: t.Context()}))
	}
	require.Empty(t, v.Removed.renewals)
	files, err = client.ReadMany(t.Context(), reads...)
	require.NoError(t, err)
	for index := range files {
		require.Greater(t, files[index].Version, created.Version, "the version of %s", reads[index].Key)
	}
}
