package blockstore

import (
	"iter"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// MaxDiskCount bounds Config.Disks. An index entry has one byte for its device.
const MaxDiskCount = 255

// deviceIndex is the part of a node's index that is on one device. A node has
// one entry for a block, so it counts as one copy however many disks have a file of it (I1).
type deviceIndex struct {
	shared *blockIndex
	number uint8
}

func (v deviceIndex) getBlock(id object.BlockID) (localBlock, bool) {
	if block, found := v.shared.getBlock(id); found && block.device == v.number {
		return block, true
	}
	return localBlock{}, false
}

func (v deviceIndex) hasIntactBlock(id object.BlockID) bool {
	block, found := v.getBlock(id)
	return found && !block.isDamaged()
}

func (v deviceIndex) hasWholeBlock(expected BlockInfo) bool {
	block, found := v.getBlock(expected.ID)
	return found && block.isWhole(expected)
}

func (v deviceIndex) getTotals() indexTotals {
	v.shared.mutex.RLock()
	defer v.shared.mutex.RUnlock()
	return v.shared.deviceTotals[v.number]
}

// updateBlock calls update for the entry of block id, if the device has it. update must not block.
func (v deviceIndex) updateBlock(id object.BlockID, update func(*localBlock)) {
	v.shared.updateBlock(id, func(block *localBlock) {
		if block.device == v.number {
			update(block)
		}
	})
}

// setFlag sets flag on the entry of block, unless its file has been replaced.
func (v deviceIndex) setFlag(block localBlock, flag blockFlags) {
	v.updateBlock(block.ID, func(current *localBlock) {
		if current.revision == block.revision {
			current.flags |= flag
		}
	})
}

// putBlock indexes a file that has just got its name, and returns the entry that it replaces, or zero. It
// does nothing if the device is detached, or if another device has the block and replacesOther is false.
func (v deviceIndex) putBlock(block localBlock, replacesOther bool) (previous localBlock, isPut bool) {
	x := v.shared
	x.mutex.Lock()
	defer x.mutex.Unlock()
	previous, found := x.findEntry(block.ID)
	if !x.isAttached[v.number] || found && previous.device != v.number && !replacesOther {
		return localBlock{}, false
	}
	block.device = v.number
	x.putEntry(block)
	return previous, true
}

func (v deviceIndex) deleteBlock(id object.BlockID) {
	v.shared.mutex.Lock()
	defer v.shared.mutex.Unlock()
	if block, found := v.shared.findEntry(id); found && block.device == v.number {
		v.shared.deleteEntry(id)
	}
}

// iterateBlocks yields the device's entries of the groups with numbers.
func (v deviceIndex) iterateBlocks(numbers []uint64) iter.Seq[localBlock] {
	return func(yield func(localBlock) bool) {
		for block := range v.shared.iterateBlocks(numbers) {
			if block.device == v.number && !yield(block) {
				return
			}
		}
	}
}

// sampleBlocks returns about count of the device's entries, or all if there are fewer.
func (v deviceIndex) sampleBlocks(count int) []localBlock {
	ownCount, totalCount := v.getTotals().blockCount, v.shared.getTotals().blockCount
	if ownCount == 0 {
		return nil
	}
	sharedCount := int64(count)
	if ownCount < totalCount {
		sharedCount = min(2*sharedCount*totalCount/ownCount, totalCount, int64(count)*2*MaxDiskCount)
	}
	blocks := slices.DeleteFunc(v.shared.sampleBlocks(int(sharedCount)), func(block localBlock) bool { return block.device != v.number })
	return blocks[:min(count, len(blocks))]
}

// attach adds groups, each of which is sorted and not empty. It returns the blocks that another device has already.
func (v deviceIndex) attach(groups [][]localBlock) (duplicates []localBlock) {
	v.shared.mutex.Lock()
	v.shared.isAttached[v.number] = true
	v.shared.mutex.Unlock()
	for _, blocks := range groups {
		for position := range blocks {
			blocks[position].device = v.number
		}
		duplicates = append(duplicates, v.shared.loadGroup(blocks)...)
	}
	return duplicates
}

// detach removes the device's entries, and refuses new ones.
func (v deviceIndex) detach() {
	x := v.shared
	x.mutex.Lock()
	x.isAttached[v.number] = false
	x.totals.changeCount++
	x.mutex.Unlock()
	for number := range cluster.GroupCount {
		x.mutex.Lock()
		if group := x.groups[number]; group != nil {
			group.blocks = slices.DeleteFunc(group.blocks, func(block localBlock) bool {
				if block.device == v.number {
					x.countBlock(group, block, -1)
				}
				return block.device == v.number
			})
			x.trimGroup(uint64(number))
		}
		x.mutex.Unlock()
	}
}
