package blockstore

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

// duplicateList holds the files of a device that are not in the index, because another device had their block.
type duplicateList struct {
	mutex  sync.Mutex
	blocks []localBlock
}

func (l *duplicateList) addBlocks(blocks ...localBlock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.blocks = append(l.blocks, blocks...)
}

func (l *duplicateList) takeBlocks() (blocks []localBlock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	blocks, l.blocks = l.blocks, nil
	return blocks
}

// resolveDuplicates leaves one file of each block that d shares with another
// device, as it does when it returns after its blocks were rebuilt.
func (s *DeviceSet) resolveDuplicates(ctx context.Context, d *Device) {
	for clock.Sleep(ctx, s.config.Tuning.ReconcileInterval) == nil {
		for _, block := range d.duplicates.takeBlocks() {
			// The next attachment finds those that are left.
			if ctx.Err() == nil && errors.Is(s.resolveDuplicate(ctx, d, block), object.ErrUnavailable) {
				d.duplicates.addBlocks(block)
			}
		}
	}
}

// resolveDuplicate removes duplicate from d if the indexed copy is intact, and otherwise indexes it if it is.
func (s *DeviceSet) resolveDuplicate(ctx context.Context, d *Device, duplicate localBlock) error {
	_, err := runOnHolder(s, duplicate.ID, func(holder *Device) (struct{}, error) {
		return struct{}{}, holder.runInBackground(ctx, duplicate.Length, func() error {
			return holder.readFramesWith(readUncached, duplicate.getInfo().getRange(), func([]byte) {})
		})
	})
	switch {
	case err == nil:
		return d.removeDuplicate(duplicate)
	case errors.Is(err, object.ErrUnavailable) || ctx.Err() != nil:
		return err
	}
	return d.runInBackground(ctx, duplicate.Length, func() error { return d.indexDuplicate(duplicate) })
}

// removeDuplicate unlinks the file of block, if the index has the block on another device.
func (d *Device) removeDuplicate(block localBlock) error {
	defer d.stalls.StartOperation(writeStallTimeout)()
	defer d.lockName(block.ID).Unlock()
	indexed, found := d.index.shared.getBlock(block.ID)
	if !found {
		return fmt.Errorf("the other copy of block %v has been deleted or detached: %w", block.ID, object.ErrUnavailable)
	}
	if indexed.device == d.index.number {
		return nil
	}
	return d.removeFiles(block)
}

// indexDuplicate indexes the file of block if it is intact, in place of a copy on another device.
func (d *Device) indexDuplicate(block localBlock) error {
	mutex := d.lockName(block.ID)
	var previous localBlock
	err := d.readEntry(readUncached, block, block.getInfo().getRange(), func([]byte) {
		if _, found := d.index.getBlock(block.ID); !found {
			previous, _ = d.index.putBlock(block, true)
		}
	})
	mutex.Unlock()
	d.discardIfOnOtherDevice(previous)
	return err
}

// discardIfOnOtherDevice takes the result of deviceIndex.putBlock. The caller holds no name's mutex.
func (d *Device) discardIfOnOtherDevice(previous localBlock) {
	if previous != (localBlock{}) && previous.device != d.index.number {
		d.discardReplaced(previous)
	}
}

// evacuateDevice moves the blocks of d to the other devices. Repair moves the damaged ones.
func (s *DeviceSet) evacuateDevice(ctx context.Context, d *Device) {
	for backoff := s.config.Tuning.ReconcileInterval; d.index.getTotals().blockCount > 0 && clock.Sleep(ctx, backoff) == nil; {
		for block := range d.index.iterateBlocks(s.index.listGroups(nil)) {
			if ctx.Err() != nil || s.isUnwritable() {
				break
			}
			if err := s.moveBlock(ctx, d, block.ID); err != nil && ctx.Err() == nil && !errors.Is(err, object.ErrNotFound) {
				s.config.Logger.Warn("moving a block out of the data directory failed", "block", block.ID, "error", err)
			}
		}
		backoff = min(2*backoff, maxMigrationDelay)
	}
}

func (s *DeviceSet) moveBlock(ctx context.Context, source *Device, id object.BlockID) error {
	block, isWhole, err := source.checkLength(id)
	if err != nil || !isWhole {
		return err
	}
	var data []byte
	err = source.runInBackground(ctx, block.Length, func() error {
		return source.readFramesWith(readUncached, block.getRange(), func(frames []byte) { data = copyContent(block.getRange(), frames) })
	})
	if err != nil {
		return err
	}
	return s.storeInBackground(ctx, s.rankWritableDevices(nil), block, data)
}
