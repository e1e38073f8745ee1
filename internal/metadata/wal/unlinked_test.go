package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWriteToDeletedLogFails(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "log")
	log, _, err := Open(vfs.Default, directory, 1<<20)
	require.NoError(t, err)
	require.NoError(t, log.Write(&Update{Self: Disk{ID: 1, Sequence: 1}}))
	require.NoError(t, os.RemoveAll(directory))
	require.ErrorContains(t, log.Write(&Update{Self: Disk{ID: 1, Sequence: 2}}), "has been deleted")
	require.NoError(t, log.Close())
}
