package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/s3"
)

func TestRestoreKeepsTheS3ContentRecordValid(t *testing.T) {
	// The record is that of release 2ecec51, for ChangeTime 1.
	record := object.ExtendedAttribute{Name: "s3.content", Value: "\x01\x02\x01e\x00\x00\x00\x00"}
	info := object.Info{Attributes: object.Attributes{ModifyTime: 1, ChangeTime: 1, Extended: []object.ExtendedAttribute{record}}}
	var archive bytes.Buffer
	require.NoError(t, writeSyntheticArchive(&archive, "bucket/key", &info, new(bytes.Buffer)))
	store := clienttest.New(t)
	require.NoError(t, restoreFromPipe(t, store, archive.Bytes(), Options{}))
	restored, err := store.Stat(t.Context(), "bucket/key")
	require.NoError(t, err)
	require.NotEqual(t, info.Extended, restored.Extended)
	require.Equal(t, s3.GetRestoredAttributes(&info, restored.ChangeTime), restored.Extended)
}
