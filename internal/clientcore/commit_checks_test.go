package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestOldRequestIsNotCommitted(t *testing.T) {
	store := clienttest.New(t)
	ctx := clientcore.WithRequestAge(t.Context(), func() (time.Duration, error) { return 20 * time.Second, nil })
	_, err := store.PutBytes(ctx, "key", nil)
	require.ErrorIs(t, err, clientcore.ErrUnavailable)
	_, err = store.Stat(t.Context(), "key")
	require.ErrorIs(t, err, clientcore.ErrNotFound)
}

func TestCopyAndRenameKeepDirectoriesAndFilesApart(t *testing.T) {
	store := clienttest.New(t)
	_, err := store.Apply(t.Context(), clientcore.Put("directory/entry", clientcore.Value{}), clientcore.Put("file", clientcore.Zeros(1)))
	require.NoError(t, err)
	for source, destination := range map[string]string{"directory/": "file", "file": "directory/"} {
		_, err = store.Copy(t.Context(), source, destination)
		require.ErrorIs(t, err, clientcore.ErrInvalid)
		_, err = store.Rename(t.Context(), source, destination)
		require.ErrorIs(t, err, clientcore.ErrInvalid)
	}
	_, err = store.Rename(t.Context(), "directory/", "other/")
	require.ErrorIs(t, err, clientcore.ErrInvalid)
}

func TestDirectoryOfAnExistingKeyOutlastsDelete(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	_, err := store.PutBytes(ctx, "directory/file", nil)
	require.NoError(t, err)
	if _, err := store.Delete(ctx, "directory/"); err != nil {
		require.ErrorIs(t, err, clientcore.ErrInvalid)
	}
	_, err = store.Stat(ctx, "directory/")
	require.NoError(t, err)
}
