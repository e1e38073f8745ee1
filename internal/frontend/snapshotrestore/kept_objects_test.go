package snapshotrestore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

func TestKeptObjectMayNotTakeTheNameOfARestoredOne(t *testing.T) {
	for savedKey, newKey := range map[string]string{"k/d": "k/d/", "k/e/": "k/e"} {
		store, ctx, empty := clienttest.Start(t, clienttest.Options{}).NewClient(t, 0), t.Context(), clientcore.Bytes(nil)
		require.NoError(t, getError(store.Apply(ctx, clientcore.Put(savedKey, empty), clientcore.Put("k/d.txt", empty), clientcore.Put("k/e.txt", empty))))
		require.NoError(t, getError(store.CreateSnapshot(ctx, "s", "k/")))
		require.NoError(t, getError(store.Delete(ctx, savedKey)))
		require.NoError(t, getError(store.Apply(ctx, clientcore.Put(newKey, empty))))
		snapshot, err := store.OpenSnapshot(ctx, "s")
		require.NoError(t, err)
		require.ErrorIs(t, getError(snapshotrestore.Restore(ctx, snapshot, snapshotrestore.Options{KeepsNewObjects: true})), clientcore.ErrConflict)
		require.ErrorIs(t, getError(store.Stat(ctx, savedKey)), clientcore.ErrNotFound)
		require.NoError(t, getError(snapshotrestore.Restore(ctx, snapshot, snapshotrestore.Options{})))
	}
}
