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

// loadLossState follows the loading of the index. The index of a disk with known damage omits the files that were deleted.
func (d *Device) loadLossState(wasVerified bool) {
	path := d.directory + completeSuffix
	_, err := d.fs.Stat(path)
	d.mayHaveLostBlocks.Store(err != nil || d.index.getTotals().blockCount == 0 || !wasVerified || d.subdirectories.hasDamage())
	if d.mayHaveLostBlocks.Load() && !errors.Is(err, fs.ErrNotExist) {
		// A disk that cannot unlink cannot gain blocks or its other marker either.
		_ = errors.Join(d.fs.Remove(path), diskio.SyncDirectory(d.fs, d.fs.PathDir(d.directory)))
	}
}

// ConfirmRedundancy records that the cluster has been fully redundant under this process's Status.StorageEpoch epoch.
func (s *Store) ConfirmRedundancy(epoch uint64) {
	set := s.devices
	set.mutex.Lock()
	isCurrent, identities := epoch == set.epoch, set.listIdentities()
	if isCurrent {
		set.hasLostDevice.Store(false)
	}
	set.mutex.Unlock()
	if !isCurrent {
		return
	}
	// A marker or a record that is lost only costs a check of the references.
	if set.record != nil {
		_ = set.record.setComplete(identities)
	}
	set.runOnEachDevice(func(d *Device) {
		if d.mayHaveLostBlocks.Swap(false) {
			d.createMarker(d.directory + completeSuffix)
		}
	})
}

// createMarker reports whether it created an empty file beside the block directory.
func (d *Device) createMarker(path string) bool {
	if d.checkIdentity() != nil {
		return false
	}
	marker, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = errors.Join(marker.Close(), diskio.SyncDirectory(d.fs, d.fs.PathDir(d.directory)))
	}
	return err == nil
}
