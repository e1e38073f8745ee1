package blockstore

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// damagedDirectoryFS fails the listing of subdirectory 00, although files in it can be created.
type damagedDirectoryFS struct{ vfs.FS }

func (f damagedDirectoryFS) List(directory string) ([]string, error) {
	if strings.HasSuffix(directory, "/00") {
		return nil, syscall.EUCLEAN
	}
	return f.FS.List(directory)
}

func TestDamagedSubdirectoryLosesOnlyItsCopies(t *testing.T) {
	memory, ids := createFlatBlocks(t)
	checkMigrated(t, memory, ids)
	openDamaged := func() *Device { return openHookedDevice(t, damagedDirectoryFS{memory}, new(func(errorfs.Op) error)) }

	d := openDamaged()
	require.EqualValues(t, 4, d.index.getTotals().blockCount)
	require.True(t, d.createMarker(d.directory+completeSuffix))
	d.loadLossState(true)
	require.True(t, d.mayHaveLostBlocks.Load())
	for _, id := range ids {
		storeTestBlock(t, d, id)
	}
	require.ErrorIs(t, d.moveFlatFiles(t.Context()), errDamagedSubdirectory)

	d = openDamaged()
	for _, id := range ids {
		require.True(t, d.verifyBlock(id), "block %v is intact", id)
	}
	require.EqualValues(t, len(ids), d.index.getTotals().blockCount)
	// The file system has been repaired.
	checkMigrated(t, memory, ids)
}
