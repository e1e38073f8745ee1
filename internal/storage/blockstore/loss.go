package blockstore

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/diskio"
)

// completeSuffix names an empty file beside the block directory. It is absent from a start
// without blocks, or with known damage, until the cluster has been fully redundant again.
const completeSuffix = ".complete"

// loadLossState precedes a sync of the parent directory. The index of a disk with known damage omits the files that were deleted.
func (d *Device) loadLossState(wasVerified bool) {
	path := d.directory + completeSuffix
	_, err := d.fs.Stat(path)
	d.mayHaveLostBlocks.Store(err != nil || d.index.getTotals().blockCount == 0 || !wasVerified)
	if d.mayHaveLostBlocks.Load() && !errors.Is(err, fs.ErrNotExist) {
		// A disk that cannot unlink cannot gain blocks or its other marker either.
		_ = d.fs.Remove(path)
	}
}

// ConfirmRedundancy records that the cluster has been fully redundant since this process started.
func (s *Store) ConfirmRedundancy() {
	if d := s.device; d.mayHaveLostBlocks.Swap(false) {
		// A marker that is lost only costs a check of the references.
		d.createMarker(d.directory + completeSuffix)
	}
}

// createMarker reports whether it created an empty file beside the block directory.
func (d *Device) createMarker(path string) bool {
	marker, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = errors.Join(marker.Close(), diskio.SyncDirectory(d.fs, d.fs.PathDir(d.directory)))
	}
	return err == nil
}
