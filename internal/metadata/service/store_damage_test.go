package service

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestIncompleteFileIsReportedAsCorrupt(t *testing.T) {
	truncateFile := func(path string) error { return os.Truncate(path, 100) }
	for pattern, damageFile := range map[string]func(string) error{
		"*.sst": truncateFile, "*.blob": truncateFile, "marker.format-version.*": os.Remove,
	} {
		t.Run(pattern, func(t *testing.T) {
			stores, store := createStore(t)
			require.NoError(t, store.Close())
			paths, err := filepath.Glob(filepath.Join(stores.getPath(0), pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			require.NoError(t, damageFile(paths[0]))
			store, err = stores.Open(0)
			if err == nil {
				_, err = store.Get([]byte("large"))
				require.NoError(t, store.Close())
			}
			require.ErrorIs(t, err, object.ErrCorrupt)
		})
	}
}

func TestMissingBlobFileIsReportedAsCorrupt(t *testing.T) {
	for _, isOpen := range []bool{false, true} {
		stores, store := createStore(t)
		require.NoError(t, store.Close())
		paths, err := filepath.Glob(filepath.Join(stores.getPath(0), "*.blob"))
		require.NoError(t, err)
		if isOpen {
			store, err = stores.Open(0)
			require.NoError(t, err)
			require.NoError(t, os.Remove(paths[0]))
			_, err = store.Get([]byte("large"))
			require.NoError(t, store.Close())
		} else {
			require.NoError(t, os.Remove(paths[0]))
			_, err = stores.Open(0)
		}
		require.ErrorIs(t, err, object.ErrCorrupt)
	}
}
