package volume

import (
	"context"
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
	require.NoError(t, v.Removed.RenewUnlinkedFiles(fstree.BackgroundTask{Ctx: t.Context()}))
	for key, version := range versions {
		info, err := client.Stat(t.Context(), key)
		require.NoError(t, err)
		require.Greater(t, info.Version, version, "the version of %s", key)
	}
}
