package blockstore

import (
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// localBlock is the index entry of a block that is fsynced on this node.
type localBlock struct {
	BlockInfo
	// isDamaged marks a copy that failed a read. It is kept until it is replaced,
	// because its other chunks may be the last intact ones.
	isDamaged bool
	// isUnrepairable marks a damaged copy whose repair found no intact one.
	isUnrepairable bool
	// isLengthKnown says that this process wrote the file, so that Length does not rest on its name.
	isLengthKnown bool
	// generation counts the names of the block that could not be replaced. A file system
	// refuses to rename over, or unlink, a name whose inode is damaged.
	generation uint16
	// settledHash is the groupPlacement.hash under which every target confirmed a
	// copy, or zero.
	settledHash uint64
	storedAt    time.Time
}

// setEntry and deleteEntry need d.mutex.
func (d *disk) setEntry(block localBlock) {
	d.deleteEntry(block.ID)
	d.blocks[block.ID], d.unsettled[block.ID] = block, struct{}{}
	d.byteCount += int64(block.Length)
	d.changeCount++
	if block.isDamaged {
		d.damagedCount++
	}
}

func (d *disk) deleteEntry(id object.BlockID) {
	block := d.blocks[id]
	delete(d.blocks, id)
	delete(d.unsettled, id)
	d.byteCount -= int64(block.Length)
	if block.isDamaged {
		d.damagedCount--
	}
}

func (d *disk) getBlock(id object.BlockID) (localBlock, bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	block, found := d.blocks[id]
	return block, found
}

func (d *disk) hasIntactBlock(id object.BlockID) bool {
	block, found := d.getBlock(id)
	return found && !block.isDamaged
}

// visitBlocks visits the index in random order. visit must not block.
func (d *disk) visitBlocks(visit func(*localBlock)) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	var block localBlock
	visitedCount := 0
	for _, block = range d.blocks {
		visit(&block)
		// A waiting writer would otherwise hold up every read until the pass ends.
		visitedCount++
		if visitedCount%1024 == 0 {
			d.mutex.RUnlock()
			d.mutex.RLock()
		}
	}
}

// listBlocks returns, in random order, the blocks that isSelected accepts.
func (d *disk) listBlocks(isSelected func(*localBlock) bool) (blocks []localBlock) {
	d.visitBlocks(func(block *localBlock) {
		if isSelected(block) {
			blocks = append(blocks, *block)
		}
	})
	return blocks
}

// sampleBlocks returns up to count blocks, from a random position of the index.
func (d *disk) sampleBlocks(count int) (blocks []BlockInfo) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, block := range d.blocks {
		if len(blocks) == count {
			break
		}
		blocks = append(blocks, block.BlockInfo)
	}
	return blocks
}

// setSettledHash records that every target holds block id, or with zero that it must be checked.
func (d *disk) setSettledHash(id object.BlockID, hash uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	block, found := d.blocks[id]
	if !found || block.isDamaged {
		return
	}
	block.settledHash = hash
	d.blocks[id] = block
	if hash == 0 {
		d.unsettled[id] = struct{}{}
	} else {
		delete(d.unsettled, id)
	}
}

// markUnrepairable reports whether block id has a damaged copy that was not yet marked.
func (d *disk) markUnrepairable(id object.BlockID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	block := d.blocks[id]
	if !block.isDamaged || block.isUnrepairable {
		return false
	}
	block.isUnrepairable = true
	d.blocks[id] = block
	return true
}

func (d *disk) listUnsettledBlocks() []localBlock {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	blocks := make([]localBlock, 0, len(d.unsettled))
	for id := range d.unsettled {
		blocks = append(blocks, d.blocks[id])
	}
	return blocks
}
