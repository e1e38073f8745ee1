package snapshotrestore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

func TestSelectionIsRestrictedOnlyIfAnObjectIsRestored(t *testing.T) {
	f := newFixture(t)
	f.applyMutations(newPut("home/", "", 0o40750), newPut("home/alice/", "", 0o40700), newPut("home/alice/notes", "x", 0o100644))
	snapshot := f.createSnapshot("s", "home/")
	f.applyMutations(clientcore.SetAttributes("home/", clientcore.Attributes{Mode: 0o40755}, clientcore.SetMode))
	expected, options := f.describeStore(), snapshotrestore.Options{Prefix: "home/alice/"}
	require.Equal(t, snapshotrestore.Summary{UnchangedCount: 1}, f.restore(snapshot, snapshotrestore.Options{Key: "home/alice/notes"}))
	require.Equal(t, snapshotrestore.Summary{UnchangedCount: 2}, f.restore(snapshot, options))
	f.applyMutations(newPut("home/alice/new", "x", 0))
	require.Equal(t, snapshotrestore.Summary{DeletedCount: 1, UnchangedCount: 2}, f.restore(snapshot, options))
	require.Equal(t, expected, f.describeStore())

	f.applyMutations(clientcore.Delete("home/alice/notes"))
	require.Equal(t, snapshotrestore.Summary{RestoredCount: 2}, f.restore(snapshot, options))
	directory, err := f.store.Stat(t.Context(), "home/alice/")
	require.NoError(t, err)
	require.Equal(t, clientcore.Attributes{Mode: 0o40700}, directory.GetAccess(), "home/ may have denied its owner access to the restored file")
}
