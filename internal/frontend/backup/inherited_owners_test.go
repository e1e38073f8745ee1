package backup

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

// savedOwner has the saved files, and laterOwner is the one whom putModes gives a directory.
const savedOwner, laterOwner = 5, 7

func newStoreOfSavedOwner(t *testing.T) *clientcore.Client {
	store := clienttest.New(t)
	_, err := store.Apply(t.Context(), clientcore.Put("volume/", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40755, UID: savedOwner}, 0))
	require.NoError(t, err)
	putContent(t, store, "content", "volume/uploads/file", "volume/uploads/nested/file")
	return store
}

func requireOnlySavedOwnerWrites(t *testing.T, store *clientcore.Client, directory string) {
	state, err := readStoreState(t.Context(), store)
	require.NoError(t, err)
	for _, key := range []string{directory + "file", directory + "nested/file"} {
		require.EqualValues(t, 4, state.getFilePermissions(key, laterOwner), "key %q in %s", key, state)
		require.EqualValues(t, 6, state.getFilePermissions(key, savedOwner), "key %q in %s", key, state)
	}
}

func TestRestoredFileKeepsInheritedOwnerInKeptDirectory(t *testing.T) {
	for _, write := range []func(context.Context, *clientcore.Client, string, io.Writer) (Summary, error){Write, writeUnordered} {
		for _, mayOverwrite := range []bool{false, true} {
			store := newStoreOfSavedOwner(t)
			var archive bytes.Buffer
			_, err := write(t.Context(), store, "volume/uploads/", &archive)
			require.NoError(t, err)
			putModes(t, store, map[string]uint32{"recovered/": 0o40755})
			require.NoError(t, restoreFromPipe(t, store, archive.Bytes(), Options{Destination: "recovered/", MayOverwrite: mayOverwrite}))
			requireAccess(t, store, "recovered/", "40755 7")
			requireOnlySavedOwnerWrites(t, store, "recovered/")
		}
	}
}

func TestSnapshotRestoreKeepsInheritedOwner(t *testing.T) {
	store := newStoreOfSavedOwner(t)
	_, err := store.CreateSnapshot(t.Context(), "saved", "")
	require.NoError(t, err)
	snapshot, err := store.OpenSnapshot(t.Context(), "saved")
	require.NoError(t, err)
	_, err = store.Apply(t.Context(), clientcore.Delete("volume/uploads/file"), clientcore.Delete("volume/uploads/nested/file"),
		clientcore.SetAttributes("volume/", clientcore.Attributes{UID: laterOwner}, clientcore.SetUID))
	require.NoError(t, err)
	for _, options := range []snapshotrestore.Options{{Key: "volume/uploads/file"}, {Prefix: "volume/uploads/nested/"}} {
		_, err = snapshotrestore.Restore(t.Context(), snapshot, options)
		require.NoError(t, err)
	}
	requireOnlySavedOwnerWrites(t, store, "volume/uploads/")
}
