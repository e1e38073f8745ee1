package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/frontend/s3record"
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
	require.Equal(t, s3record.GetRestoredAttributes(&info, restored.ChangeTime), restored.Extended)
}

func TestRestoreKeepsTheS3ContentRecordOfDirectoryValid(t *testing.T) {
	source, destination := clienttest.New(t), clienttest.New(t)
	attributes := object.Attributes{Extended: []object.ExtendedAttribute{{Name: "s3.content", Value: "\x01\x02\x01e\x00\x00\x00\x00"}}}
	keys := []string{"bucket/empty/", "bucket/photos/"}
	for _, key := range keys {
		put := clientcore.Put(key, clientcore.Value{}).WithAttributes(attributes, 0)
		_, err := source.Commit(t.Context(), clientcore.Transaction{Mutations: []clientcore.Mutation{put}, WallTime: 1})
		require.NoError(t, err)
	}
	_, err := source.PutBytes(t.Context(), "bucket/photos/entry", nil)
	require.NoError(t, err)
	var archive bytes.Buffer
	_, err = Write(t.Context(), source, "", &archive)
	require.NoError(t, err)
	require.NoError(t, restoreFromPipe(t, destination, archive.Bytes(), Options{}))
	for _, key := range keys {
		original, err := source.Stat(t.Context(), key)
		require.NoError(t, err)
		restored, err := destination.Stat(t.Context(), key)
		require.NoError(t, err)
		require.NotEqual(t, original.Extended, restored.Extended, key)
		require.Equal(t, s3record.GetRestoredAttributes(&original, restored.ChangeTime), restored.Extended, key)
	}
}
