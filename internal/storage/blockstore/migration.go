package blockstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// maxMigrationDelay bounds the delay before files that could not be moved are tried again.
const maxMigrationDelay = time.Hour

// runMigration moves the flat files into subdirectories once the upgrade is finalized.
func (s *Store) runMigration(ctx context.Context, d *Device) {
	for delay := time.Duration(0); clock.Sleep(ctx, delay+s.config.Tuning.ReconcileInterval) == nil; {
		count := d.index.getTotals().flatCount
		if count == 0 || !d.usesSubdirectories() {
			continue
		}
		s.config.Logger.Info("moving block files into subdirectories", "blocks", count)
		err := d.moveFlatFiles(ctx)
		if count := d.index.getTotals().flatCount; count > 0 && ctx.Err() == nil {
			delay = min(2*delay+s.config.Tuning.ReconcileInterval, maxMigrationDelay)
			s.config.Logger.Warn("some block files are damaged or could not be moved, and will be tried again", "blocks", count, "error", err)
		}
	}
}

// moveFlatFiles moves every flat file that it can, and returns the first error.
func (d *Device) moveFlatFiles(ctx context.Context) (err error) {
	numbers := d.index.shared.listGroups(nil)
	slices.SortStableFunc(numbers, func(a, b uint64) int { return cmp.Compare(a%subdirectoryCount, b%subdirectoryCount) })
	var batch []localBlock
	for block := range d.index.iterateBlocks(numbers) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if len(batch) == maxPageLength || len(batch) > 0 && getSubdirectory(batch[0].ID) != getSubdirectory(block.ID) {
			err, batch = cmp.Or(err, d.moveFiles(ctx, batch)), batch[:0]
		}
		// The repair of a damaged copy writes it to its subdirectory.
		if block.hasFlag(flagFlat) && !block.isDamaged() {
			batch = append(batch, block)
		}
	}
	if len(batch) > 0 {
		err = cmp.Or(err, d.moveFiles(ctx, batch))
	}
	return err
}

// moveFiles moves flat files that share a subdirectory. Each has its old name until the new one is synced.
// A rename changes two directories, and POSIX lets a power cut keep only the removal.
func (d *Device) moveFiles(ctx context.Context, blocks []localBlock) (err error) {
	destination := localBlock{ID: blocks[0].ID}
	// A flat directory whose index is full may refuse the name until other files have left.
	if err := d.createParent(destination, false); err != nil {
		return err
	}
	var linked []localBlock
	for _, block := range blocks {
		linkErr := d.runInBackground(ctx, 0, func() error { return d.linkFile(block) })
		if linkErr == nil {
			linked = append(linked, block)
		} else if !errors.Is(linkErr, object.ErrNotFound) {
			err = cmp.Or(err, linkErr)
		}
	}
	if err := diskio.SyncDirectory(d.fs, d.getParent(destination)); err != nil {
		return err
	}
	for _, block := range linked {
		d.switchToLink(block)
	}
	return err
}

func getMovedBlock(block localBlock) localBlock {
	block.flags &^= flagFlat
	return block
}

// linkFile gives the flat file of block a second name. It fails with ErrNotFound if the file has been replaced.
func (d *Device) linkFile(block localBlock) error {
	defer d.stalls.StartOperation(writeStallTimeout)()
	defer d.lockName(block.ID).Unlock()
	if current, _ := d.index.getBlock(block.ID); !current.hasFlag(flagFlat) || current.revision != block.revision {
		return object.ErrNotFound
	}
	path := d.getPath(getMovedBlock(block))
	err := d.fs.Link(d.getPath(block), path)
	if errors.Is(err, fs.ErrExist) && d.fs.Remove(path) == nil {
		err = d.fs.Link(d.getPath(block), path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		// The file or its subdirectory was deleted.
		d.subdirectories.isSynced[getSubdirectory(block.ID)].Store(false)
		d.verifyBlock(block.ID)
	}
	return err
}

// switchToLink removes the old name of block, or else the new one if the block has changed since linkFile.
func (d *Device) switchToLink(block localBlock) {
	defer d.stalls.StartOperation(writeStallTimeout)()
	defer d.lockName(block.ID).Unlock()
	moved := getMovedBlock(block)
	current, found := d.index.getBlock(block.ID)
	// The unlinks are not synced, and a start removes a flat name that returns.
	if current.hasFlag(flagFlat) && current.revision == block.revision {
		d.index.updateBlock(block.ID, func(current *localBlock) {
			current.flags &^= flagFlat
			current.revision++
		})
		_ = d.fs.Remove(d.getPath(block))
	} else if !found || d.getPath(current) != d.getPath(moved) {
		_ = d.fs.Remove(d.getPath(moved))
	}
}
