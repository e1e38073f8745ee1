package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The release with format 2 refuses a frame of a later version, and discards a log whose frames it cannot decode.
func TestFramesWithNewFieldsHaveNewVersion(t *testing.T) {
	directory := t.TempDir()
	log, _, err := Open(vfs.Default, directory, 1<<20)
	require.NoError(t, err)
	require.NoError(t, log.Write(&Update{Self: Disk{ID: 1}, IsBootstrapped: true}))
	require.NoError(t, log.Close())
	data, err := os.ReadFile(filepath.Join(directory, log.segments[0].name+segmentSuffix))
	require.NoError(t, err)
	require.Greater(t, readFrame(data, 0, log.segments[0].seed)[0], byte(2))
}
