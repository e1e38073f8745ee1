package blockstore

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
)

func TestSubdirectoryThatBecomesFileLosesOnlyItsCopies(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "blocks")
	startDevice := func() *Device {
		d, err := openDevice(vfs.Default, directory, permitSubdirectories)
		require.NoError(t, err)
		t.Cleanup(d.files.Close)
		return d
	}
	repaired, deleted, added := object.BlockID{Deadline: 1}, object.BlockID{Deadline: 2}, object.BlockID{Deadline: 3}
	d := startDevice()
	storeTestBlock(t, d, repaired)
	storeTestBlock(t, d, deleted)
	require.NoError(t, os.RemoveAll(d.getSubdirectoryPath(0)))
	require.NoError(t, os.WriteFile(d.getSubdirectoryPath(0), nil, 0o600))

	require.False(t, d.verifyBlock(repaired))
	storeTestBlock(t, d, repaired)
	storeTestBlock(t, d, added)
	_, err := d.deleteBlockIf(deleted, deleteUnconditionally)
	require.NoError(t, err)
	for _, d := range []*Device{d, startDevice()} {
		require.True(t, d.verifyBlock(repaired) && d.verifyBlock(added))
		require.EqualValues(t, 2, d.index.getTotals().blockCount)
	}
}

func TestSubdirectoryThatRefusesNamesStopsNoWrite(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpMkdirAll, errorfs.OpCreate, errorfs.OpRename} {
		var hook func(errorfs.Op) error
		// With the race detector, the memory file system inverts the buffer of a write, which the device writes again.
		d, id := openHookedDeviceAt(t, vfs.Default, filepath.Join(t.TempDir(), "blocks"), &hook), object.BlockID{Deadline: 1}
		hook = func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasPrefix(op.Path+"/", d.getSubdirectoryPath(0)+"/") {
				return syscall.EUCLEAN
			}
			return nil
		}
		storeTestBlock(t, d, id)
		require.True(t, d.verifyBlock(id), "operation %v", kind)
	}
}
