package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCopyIsReportedUntilItsOwnerHasCaughtUp(t *testing.T) {
	root := t.TempDir()
	// startLog opens a log, writes to it as its owner does, and returns the recovered IsCopied.
	startLog := func(name string, catchesUp bool) bool {
		log, state, err := Open(vfs.Default, filepath.Join(root, name), 1<<20)
		require.NoError(t, err)
		require.NoError(t, log.Write(&Update{Self: Disk{ID: 1}, IsCopied: state.IsCopied && !catchesUp}))
		require.NoError(t, log.Close())
		return state.IsCopied
	}
	require.False(t, startLog("original", false))
	require.NoError(t, os.Rename(filepath.Join(root, "original"), filepath.Join(root, "renamed")))
	require.False(t, startLog("renamed", false))
	for _, name := range []string{"copy", "declared"} {
		require.NoError(t, os.CopyFS(filepath.Join(root, name), os.DirFS(filepath.Join(root, "renamed"))))
	}
	require.True(t, startLog("copy", false))
	require.True(t, startLog("copy", true))
	require.False(t, startLog("copy", false))

	marker := filepath.Join(root, "declared", CurrentMarkerName)
	require.NoError(t, os.WriteFile(marker, nil, 0o600))
	require.False(t, startLog("declared", false))
	require.NoFileExists(t, marker)
	require.False(t, startLog("declared", false))
}
