package wal

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestHardLinkToSegmentIsNoCopy(t *testing.T) {
	directory := t.TempDir()
	log, _, err := Open(vfs.Default, directory, 1<<20)
	require.NoError(t, err)
	require.NoError(t, log.Write(&Update{Self: Disk{ID: 1, Sequence: 1}}))
	path := log.getPath(&log.segments[len(log.segments)-1])
	require.NoError(t, log.Close())
	// The link must fall into a later tick of the file system's clock.
	time.Sleep(50 * time.Millisecond)
	require.NoError(t, os.Link(path, filepath.Join(t.TempDir(), "link")))

	log, state, err := Open(vfs.Default, directory, 1<<20)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	expectedfailure.Run(t, "A voter on its original disk waits as a copy does", func(t require.TestingT) {
		require.False(t, state.IsCopied)
	})
}
