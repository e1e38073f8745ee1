package maintenance

import (
	"math"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// ownedBlock is what a round has learned of a block. It has 32 bytes and no pointer.
type ownedBlock struct {
	// partitions has a bit for the index of each partition that refers to the block.
	partitions uint64
	// liveBytes sums the references, up to the maximum of its type. end is the highest offset after a referenced byte.
	liveBytes, end uint32
	// length is that of the longest intact copy, or else of any. It is zero if no node reported a copy.
	length uint32
	// holders starts with the first holderCount nodes that have an intact copy of at least end bytes.
	holders     [cluster.SiteCount + 1]cluster.NodeID
	holderCount uint8
	// hasNoCopy is set by stepCheck.
	hasNoCopy    bool
	temperatures temperatureSet
}

// getUsedBytes counts bytes that several objects share once, unless others are unreferenced.
func (b *ownedBlock) getUsedBytes() int64 { return int64(min(b.liveBytes, b.length)) }

// blockTable holds the blocks that a node owns in a round. What few blocks have is kept apart.
type blockTable struct {
	blocks                         map[object.BlockID]ownedBlock
	furtherHolders, damagedHolders map[object.BlockID][]cluster.NodeID
	// keys holds, in a check, an object that refers to the last referenced byte of each block.
	keys map[object.BlockID]string
	// hasShards spares a cluster without stripes the passes over blocks that look for them.
	hasShards bool
}

func newBlockTable() blockTable {
	return blockTable{
		blocks: make(map[object.BlockID]ownedBlock), keys: make(map[object.BlockID]string),
		furtherHolders: make(map[object.BlockID][]cluster.NodeID), damagedHolders: make(map[object.BlockID][]cluster.NodeID),
	}
}

func (t *blockTable) addReference(entry blockEntry, partitions uint64) {
	block := t.blocks[entry.id]
	block.liveBytes, block.partitions = uint32(min(int64(block.liveBytes)+entry.byteCount, math.MaxUint32)), block.partitions|partitions
	if entry.end >= block.end && entry.key != "" {
		t.keys[entry.id] = entry.key
	}
	block.end, block.temperatures = max(block.end, entry.end), block.temperatures|entry.temperatures
	t.blocks[entry.id] = block
}

// addCopy follows the references of the round's scan.
func (t *blockTable) addCopy(entry blockEntry, holder cluster.NodeID) {
	block, length := t.blocks[entry.id], uint32(entry.byteCount)
	isIntact := !entry.isDamaged && length >= block.end
	if stripe.IsShard(entry.id) {
		id, _ := stripe.SplitID(entry.id)
		isIntact = isIntact && int(length) >= id.GetShardLength()
	}
	if block.holderCount == 0 || isIntact && length > block.length {
		block.length = length
	}
	switch {
	case !isIntact:
		t.damagedHolders[entry.id] = append(t.damagedHolders[entry.id], holder)
	case int(block.holderCount) < len(block.holders):
		block.holders[block.holderCount] = holder
		block.holderCount++
	default:
		t.furtherHolders[entry.id] = append(t.furtherHolders[entry.id], holder)
	}
	t.blocks[entry.id] = block
}

// listHolders returns the nodes with an intact copy of block id.
func (t *blockTable) listHolders(id object.BlockID) []cluster.NodeID {
	block := t.blocks[id]
	return append(block.holders[:block.holderCount], t.furtherHolders[id]...)
}
