package snapshotrestore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
)

func TestRestoreKeepsADerivedETag(t *testing.T) {
	f := newFixture(t)
	getETag := func() string {
		info, err := f.store.Stat(t.Context(), "key")
		require.NoError(t, err)
		return s3record.GetRecord(&info).ETag
	}
	f.applyMutations(newPut("key", "x", 0))
	expected := getETag()
	for _, name := range []string{"original", "restored"} {
		snapshot := f.createSnapshot(name, "")
		f.applyMutations(clientcore.Delete("key"))
		f.restore(snapshot, snapshotrestore.Options{})
		require.Equal(t, expected, getETag(), name)
	}
	f.applyMutations(clientcore.Append("key", clientcore.Bytes([]byte("y"))))
	require.NotEqual(t, expected, getETag())
}
