package wal

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/diskio/disktest"
	"tierstore.example/tierstore/internal/base/object"
)

// failSegments returns fs with err as the result of each operation of kind on a segment.
func failSegments(fs vfs.FS, kind errorfs.OpKind, err error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.HasSuffix(operation.Path, segmentSuffix) {
			return err
		}
		return nil
	}))
}

func TestOnlyUnreadableSegmentIsCorrupt(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, fs, 1<<20)
	writeEntry(t, log, 1, nil)
	openFailing := func(kind errorfs.OpKind, cause error) error {
		_, _, err := Open(failSegments(fs, kind, cause), testDirectory, 1<<20)
		require.ErrorIs(t, err, cause)
		return err
	}
	require.ErrorIs(t, openFailing(errorfs.OpFileRead, syscall.EIO), object.ErrCorrupt)
	require.ErrorIs(t, openFailing(errorfs.OpOpen, syscall.EBADMSG), object.ErrCorrupt)
	// These can happen to every voter at once, and must discard no log.
	require.NotErrorIs(t, openFailing(errorfs.OpFileSync, syscall.EIO), object.ErrCorrupt)
	require.NotErrorIs(t, openFailing(errorfs.OpOpen, syscall.EMFILE), object.ErrCorrupt)
}

func TestRestartsOnFullDiskLeaveNoEmptySegments(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := openLog(t, fs, 1<<20)
	writeEntry(t, log, 1, nil)
	for range 5 {
		log, _ = openLog(t, failSegments(fs, errorfs.OpFileWrite, syscall.ENOSPC), 1<<20)
		require.ErrorIs(t, log.Write(&Update{Self: Disk{ID: 1, Sequence: 2}}), syscall.ENOSPC)
	}
	_, state := openLog(t, fs, 1<<20)
	require.EqualValues(t, 1, state.Self.Sequence)
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	require.Len(t, names, 1)
}

// openOnDisk returns the log on disk and the number of its last write.
func openOnDisk(t *testing.T, disk disktest.LoopDisk) (*Log, uint64) {
	t.Helper()
	log, state, err := Open(vfs.Default, filepath.Join(disk.Directory, "log"), 16<<20)
	require.NoError(t, err)
	return log, state.Self.Sequence
}

func TestFailedSyncIsNotRecoveredAsDurable(t *testing.T) {
	disk := disktest.MountLoopDisk(t)
	data := bytes.Repeat([]byte{1}, 1<<20)
	log, _ := openOnDisk(t, disk)
	writeEntry(t, log, 1, data)
	fillerPath := disktest.FillFileSystem(t, filepath.Dir(disk.ImagePath))
	require.Error(t, log.Write(newEntryUpdate(2, data)))
	require.NoError(t, log.Close())
	require.NoError(t, os.Remove(fillerPath))

	log, sequence := openOnDisk(t, disk)
	require.EqualValues(t, 1, sequence, "sequence after the failed sync")
	writeEntry(t, log, 2, data)
	require.NoError(t, log.Close())
	disk.Remount(t)
	_, sequence = openOnDisk(t, disk)
	require.EqualValues(t, 2, sequence, "sequence after the remount")
}

// A process can die between a failed sync and its own handling of the error.
func TestFrameThatOnlyThePageCacheHoldsIsNotRecovered(t *testing.T) {
	disk := disktest.MountLoopDisk(t)
	log, _ := openOnDisk(t, disk)
	writeEntry(t, log, 1, []byte("first frame"))
	writeEntry(t, log, 2, []byte("second frame"))
	require.NoError(t, log.Close())
	disk.EraseFromDevice(t, []byte("second frame"))
	_, sequence := openOnDisk(t, disk)
	require.EqualValues(t, 1, sequence)
}
