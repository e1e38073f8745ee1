package snapshotrestore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestRestoreKeepsTheTimeOfADirectory(t *testing.T) {
	const modifyTime = 12345
	f := newFixture(t)
	f.applyMutations(newPut("a/old", "x", 0))
	f.applyMutations(clientcore.SetAttributes("a/", clientcore.Attributes{ModifyTime: modifyTime}, clientcore.SetModifyTime))
	snapshot := f.createSnapshot("s", "a/")
	f.applyMutations(newPut("a/new", "x", 0))
	f.restore(snapshot, snapshotrestore.Options{})
	times, err := f.store.GetDirectoryTimes(t.Context(), "a/")
	require.NoError(t, err)
	var shown clientcore.Attributes
	times[0].ApplyTo(&shown)
	expectedfailure.Run(t, "A directory has a later modification time than in its snapshot", func(t require.TestingT) {
		require.EqualValues(t, modifyTime, shown.ModifyTime)
	})
}
