package diskio

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type delayedFS struct{ vfs.FS }

func (delayedFS) IsDelayed() bool { return true }

func TestTimedFSCountsEachCallUnderItsOperation(t *testing.T) {
	timed := &TimedFS{FS: vfs.NewMem()}
	file, err := timed.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, writeErr := file.Write([]byte("a"))
	_, writeAtErr := file.WriteAt([]byte("b"), 1)
	_, readErr := file.ReadAt(make([]byte, 2), 0)
	require.NoError(t, errors.Join(writeErr, writeAtErr, readErr, file.Sync(), file.SyncData(), file.Close(), SyncDirectory(timed, "")))
	for operation, expected := range map[Operation]uint64{OperationRead: 1, OperationWrite: 2, OperationSync: 3} {
		require.Equal(t, expected, timed.GetLatencies()[operation].GetCount(), operation)
	}
	_, err = timed.Open("absent")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.False(t, timed.IsDelayed())
	require.True(t, (&TimedFS{FS: delayedFS{}}).IsDelayed())
}
