package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// restoreFileOfGroup saves a 0644 file of uid in a directory that admits only sharedGID, and restores
// it from a backup and from a snapshot into directories that admit everybody. It returns the keys of both.
func restoreFileOfGroup(t *testing.T, uid uint32) (saved, restored storeState, keys []string) {
	const key = "payroll/salaries"
	store, ctx := clienttest.New(t), t.Context()
	_, err := store.Apply(ctx,
		clientcore.Put("payroll/", clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o40750, GID: sharedGID}, 0),
		clientcore.Put(key, clientcore.Value{}).WithAttributes(clientcore.Attributes{Mode: 0o100644, UID: uid, GID: sharedGID}, 0))
	require.NoError(t, err)
	saved, err = readStoreState(ctx, store)
	require.NoError(t, err)
	require.NoError(t, restoreFromPipe(t, store, writeArchive(t, store, ""), Options{Selection: Selection{key, true}, Destination: "restored/"}))

	_, err = store.CreateSnapshot(ctx, "saved", "")
	require.NoError(t, err)
	snapshot, err := store.OpenSnapshot(ctx, "saved")
	require.NoError(t, err)
	_, err = store.Apply(ctx, clientcore.Delete(key), clientcore.SetAttributes("payroll/", clientcore.Attributes{Mode: 0o40755}, object.SetMode))
	require.NoError(t, err)
	_, err = snapshotrestore.Restore(ctx, snapshot, snapshotrestore.Options{Key: key})
	require.NoError(t, err)
	restored, err = readStoreState(ctx, store)
	require.NoError(t, err)
	return saved, restored, []string{key, "restored/salaries"}
}

func TestRestoreDoesNotAdmitOwnerOutsideTheGroup(t *testing.T) {
	const memberUID, ownerUID = 1, userCount
	saved, restored, keys := restoreFileOfGroup(t, ownerUID)
	require.Zero(t, saved.getFilePermissions(keys[0], ownerUID))
	for _, key := range keys {
		require.Zero(t, restored.getFilePermissions(key, ownerUID), key)
		require.EqualValues(t, 4, restored.getFilePermissions(key, memberUID), key)
	}
}

func TestRestoreKeepsOwnerInsideTheGroup(t *testing.T) {
	const ownerUID = 1
	saved, restored, keys := restoreFileOfGroup(t, ownerUID)
	require.EqualValues(t, 6, saved.getFilePermissions(keys[0], ownerUID))
	expectedfailure.Run(t, "A restored file or directory belongs to root, and its owner loses access", func(t require.TestingT) {
		for _, key := range keys {
			require.EqualValues(t, 6, restored.getFilePermissions(key, ownerUID), key)
		}
	})
}
