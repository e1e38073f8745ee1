package blockstore

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// maxPageLength bounds the entries that are copied under one acquisition of the index's mutex.
const maxPageLength = 1024

type blockFlags uint8

const (
	// flagDamaged marks a copy that failed a read. It is kept until it is replaced,
	// because its other chunks may be the last intact ones.
	flagDamaged blockFlags = 1 << iota
	// flagUnrepairable marks a damaged copy whose repair found no intact one.
	flagUnrepairable
	// flagLengthKnown says that this process wrote the file, or has compared its name with its content.
	flagLengthKnown
	// flagSettled says that every target confirmed a copy under blockGroup.placementHash.
	flagSettled
	// flagVerified says that the copy was read for a drop under blockGroup.verifiedMapVersion.
	flagVerified
	// flagFlat says that the file is in the block directory itself, and not in a subdirectory.
	flagFlat
)

// localBlock is the index entry of a block that is fsynced on this node. It has 24 bytes and no pointer.
type localBlock struct {
	ID     object.BlockID
	Length uint32
	// generation counts the names of the block that could not be replaced. A file system
	// refuses to rename over, or unlink, a name whose inode is damaged.
	generation uint8
	// device is the index in DeviceSet.devices.
	device uint8
	// revision changes when the file is replaced or renamed.
	revision uint8
	flags    blockFlags
}

func (b localBlock) getInfo() BlockInfo { return BlockInfo{b.ID, b.Length} }

func (b localBlock) hasFlag(flag blockFlags) bool { return b.flags&flag != 0 }

func (b localBlock) isDamaged() bool { return b.hasFlag(flagDamaged) }

// isWhole reports whether b is an intact copy of at least expected.Length bytes.
func (b localBlock) isWhole(expected BlockInfo) bool {
	return !b.isDamaged() && b.Length >= expected.Length
}

func (b localBlock) isLengthKnown() bool { return !b.isDamaged() && b.hasFlag(flagLengthKnown) }

// compareIDs puts replicated blocks first, and then the shards of each kind. A range thus holds one kind.
func compareIDs(a, b object.BlockID) int {
	if kindOfA, kindOfB := stripe.GetKind(a), stripe.GetKind(b); kindOfA != kindOfB {
		return cmp.Compare(kindOfA, kindOfB)
	}
	if a.Deadline != b.Deadline {
		return cmp.Compare(a.Deadline, b.Deadline)
	}
	return cmp.Compare(a.Random, b.Random)
}

// blockGroup holds the entries of one placement group.
type blockGroup struct {
	// blocks is sorted by ID and not empty. IDs start with a deadline, so most insertions are near the end.
	blocks []localBlock
	// Every entry below firstUnsettled has flagSettled, and unsettledCount entries lack it.
	firstUnsettled                    object.BlockID
	unsettledCount                    int
	placementHash, verifiedMapVersion uint64
}

func (g *blockGroup) findBlock(id object.BlockID) (position int, found bool) {
	if g == nil {
		return 0, false
	}
	return slices.BinarySearchFunc(g.blocks, id, func(block localBlock, id object.BlockID) int { return compareIDs(block.ID, id) })
}

// getRange returns the entries from ID first through ID last.
func (g *blockGroup) getRange(first, last object.BlockID) []localBlock {
	start, _ := g.findBlock(first)
	end, found := g.findBlock(last)
	if found {
		end++
	}
	if start >= end {
		return nil
	}
	return g.blocks[start:end]
}

func (g *blockGroup) clearFlags(flags blockFlags) {
	for position := range g.blocks {
		g.blocks[position].flags &^= flags
	}
}

// resize keeps the unused capacity below a quarter, which append and slices.Delete do not.
func (g *blockGroup) resize(length int) {
	if spare := cap(g.blocks) - length; spare < 0 || spare > length/4+1 {
		g.blocks = append(make([]localBlock, 0, length+length/8), g.blocks...)
	}
}

// indexTotals summarizes an index.
type indexTotals struct {
	blockCount, byteCount, damagedCount, flatCount int64
	// shardCount and shardBytes are the parts of blockCount and byteCount that are shards.
	// shardDataBytes sums, for each shard, the data of its stripe divided by the width of a row.
	shardCount, shardBytes, shardDataBytes int64
	// changeCount rises whenever a block is stored or found damaged.
	changeCount uint64
}

// blockIndex lists the blocks of a DeviceSet. No method copies or locks more than one group's entries at a time.
type blockIndex struct {
	mutex  sync.RWMutex
	groups [cluster.GroupCount]*blockGroup
	totals indexTotals
	// deviceTotals, which have no changeCount, and isAttached are indexed by localBlock.device.
	deviceTotals [MaxDiskCount + 1]indexTotals
	isAttached   [MaxDiskCount + 1]bool
	// storedAt has the blocks that were stored since the latest cutoff of listRecentBlocks.
	storedAt map[object.BlockID]time.Time
}

func (t *indexTotals) countBlock(block localBlock, sign int64) {
	t.blockCount += sign
	t.byteCount += sign * int64(block.Length)
	if block.isDamaged() {
		t.damagedCount += sign
	}
	if block.hasFlag(flagFlat) {
		t.flatCount += sign
	}
	if stripe.IsShard(block.ID) {
		id, _ := stripe.SplitID(block.ID)
		t.shardCount += sign
		t.shardBytes += sign * int64(block.Length)
		t.shardDataBytes += sign * int64(id.GetMinDataLength()/id.GetCode().GetWidth())
	}
}

// getReplicatedBytes returns the bytes that the node would hold if each site had one copy of the stripes' data.
func (t indexTotals) getReplicatedBytes() int64 { return t.byteCount - t.shardBytes + t.shardDataBytes }

// countBlock adds sign, which is 1 or -1, times block to the counters. It needs x.mutex.
func (x *blockIndex) countBlock(group *blockGroup, block localBlock, sign int64) {
	x.totals.countBlock(block, sign)
	x.deviceTotals[block.device].countBlock(block, sign)
	if !block.hasFlag(flagSettled) {
		if group.unsettledCount == 0 || compareIDs(block.ID, group.firstUnsettled) < 0 {
			group.firstUnsettled = block.ID
		}
		group.unsettledCount += int(sign)
	}
}

// loadGroup adds sorted entries of one group, and returns those whose blocks have an entry already.
func (x *blockIndex) loadGroup(blocks []localBlock) (duplicates []localBlock) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	number := getGroup(blocks[0].ID)
	group := cmp.Or(x.groups[number], new(blockGroup))
	merged, existing := make([]localBlock, 0, len(group.blocks)+len(blocks)), group.blocks
	for _, block := range blocks {
		for len(existing) > 0 && compareIDs(existing[0].ID, block.ID) < 0 {
			merged, existing = append(merged, existing[0]), existing[1:]
		}
		if len(existing) > 0 && existing[0].ID == block.ID {
			duplicates = append(duplicates, block)
		} else {
			merged = append(merged, block)
			x.countBlock(group, block, 1)
		}
	}
	merged = append(merged, existing...)
	group.blocks, x.groups[number] = merged, group
	x.totals.changeCount++
	return duplicates
}

// findEntry needs x.mutex.
func (x *blockIndex) findEntry(id object.BlockID) (localBlock, bool) {
	group := x.groups[getGroup(id)]
	if position, found := group.findBlock(id); found {
		return group.blocks[position], true
	}
	return localBlock{}, false
}

// putEntry adds or replaces the entry of a file that has just got its name. It needs x.mutex.
func (x *blockIndex) putEntry(block localBlock) {
	group := x.groups[getGroup(block.ID)]
	if group == nil {
		group = new(blockGroup)
		x.groups[getGroup(block.ID)] = group
	}
	x.totals.changeCount++
	block.revision = uint8(x.totals.changeCount)
	if position, found := group.findBlock(block.ID); found {
		block.revision = group.blocks[position].revision + 1
		x.countBlock(group, group.blocks[position], -1)
		group.blocks[position] = block
	} else {
		group.resize(len(group.blocks) + 1)
		group.blocks = slices.Insert(group.blocks, position, block)
	}
	x.countBlock(group, block, 1)
	if x.storedAt == nil {
		x.storedAt = make(map[object.BlockID]time.Time)
	}
	x.storedAt[block.ID] = time.Now()
}

// deleteEntry removes the entry of block id, which must exist. It needs x.mutex.
func (x *blockIndex) deleteEntry(id object.BlockID) {
	group := x.groups[getGroup(id)]
	position, _ := group.findBlock(id)
	x.countBlock(group, group.blocks[position], -1)
	group.blocks = slices.Delete(group.blocks, position, position+1)
	x.trimGroup(getGroup(id))
}

// trimGroup follows deletions from a group. It needs x.mutex.
func (x *blockIndex) trimGroup(number uint64) {
	group := x.groups[number]
	group.resize(len(group.blocks))
	if len(group.blocks) == 0 {
		x.groups[number] = nil
	}
}

// updateBlock calls update for the entry of block id, if there is one. update must not block.
func (x *blockIndex) updateBlock(id object.BlockID, update func(*localBlock)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	group := x.groups[getGroup(id)]
	if position, found := group.findBlock(id); found {
		x.updateEntry(group, &group.blocks[position], update)
	}
}

func (x *blockIndex) updateEntry(group *blockGroup, block *localBlock, update func(*localBlock)) {
	wasDamaged := block.isDamaged()
	x.countBlock(group, *block, -1)
	update(block)
	x.countBlock(group, *block, 1)
	if block.isDamaged() != wasDamaged {
		x.totals.changeCount++
	}
}

func (x *blockIndex) getBlock(id object.BlockID) (localBlock, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.findEntry(id)
}

// hasWholeBlock reports whether the index has an intact copy of at least expected.Length bytes.
func (x *blockIndex) hasWholeBlock(expected BlockInfo) bool {
	block, found := x.getBlock(expected.ID)
	return found && block.isWhole(expected)
}

func (x *blockIndex) getTotals() indexTotals {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.totals
}

// hasShards reports whether the group with number has a shard.
func (x *blockIndex) hasShards(number uint64) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	group := x.groups[number]
	return group != nil && stripe.IsShard(group.blocks[len(group.blocks)-1].ID)
}

// getFirstDeadline returns the lowest deadline of a group's first block, or the maximum without a block.
func (x *blockIndex) getFirstDeadline() object.Timestamp {
	first := object.Timestamp(math.MaxUint64)
	x.listGroups(func(_ uint64, group *blockGroup) bool {
		first = min(first, group.blocks[0].ID.Deadline)
		return false
	})
	return first
}

// listGroups returns, in order, the groups with blocks that isSelected accepts. nil accepts all. isSelected must not block.
func (x *blockIndex) listGroups(isSelected func(number uint64, group *blockGroup) bool) (numbers []uint64) {
	for start := 0; start < len(x.groups); start += maxPageLength {
		x.mutex.RLock()
		for offset, group := range x.groups[start : start+maxPageLength] {
			if number := uint64(start + offset); group != nil && (isSelected == nil || isSelected(number, group)) {
				numbers = append(numbers, number)
			}
		}
		x.mutex.RUnlock()
	}
	return numbers
}

// iteratePages yields copies of the entries of a group from ID first on, in order. A page is
// valid until the next one. Entries that are added or deleted meanwhile may be missed or included.
func (x *blockIndex) iteratePages(number uint64, first object.BlockID) iter.Seq[[]localBlock] {
	return func(yield func([]localBlock) bool) {
		var page []localBlock
		for hasMore := true; hasMore; {
			x.mutex.RLock()
			page, hasMore = page[:0], false
			if group := x.groups[number]; group != nil {
				start, _ := group.findBlock(first)
				end := min(start+maxPageLength, len(group.blocks))
				page, hasMore = append(page, group.blocks[start:end]...), end < len(group.blocks)
				if hasMore {
					first = group.blocks[end].ID
				}
			}
			x.mutex.RUnlock()
			if len(page) > 0 && !yield(page) {
				return
			}
		}
	}
}

// iterateBlocks yields the entries of the groups with numbers.
func (x *blockIndex) iterateBlocks(numbers []uint64) iter.Seq[localBlock] {
	return func(yield func(localBlock) bool) {
		for _, number := range numbers {
			for page := range x.iteratePages(number, object.BlockID{}) {
				for _, block := range page {
					if !yield(block) {
						return
					}
				}
			}
		}
	}
}

// sampleBlocks returns count evenly spaced entries from a random offset, or all if there are fewer.
func (x *blockIndex) sampleBlocks(count int) (blocks []localBlock) {
	stride := max(1, float64(x.getTotals().blockCount)/float64(count))
	position := rand.Float64() * stride
	x.listGroups(func(_ uint64, group *blockGroup) bool {
		for ; int(position) < len(group.blocks) && len(blocks) < count; position += stride {
			blocks = append(blocks, group.blocks[int(position)])
		}
		position -= float64(len(group.blocks))
		if len(blocks) == count {
			position = math.MaxInt32
		}
		return false
	})
	rand.Shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
	return blocks
}

// listRecentBlocks returns the blocks that were stored after cutoff, each with that time, and forgets the others.
func (x *blockIndex) listRecentBlocks(cutoff time.Time) map[object.BlockID]time.Time {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	// A map keeps the memory of deleted entries.
	maps.DeleteFunc(x.storedAt, func(_ object.BlockID, storedAt time.Time) bool { return storedAt.Before(cutoff) })
	x.storedAt = maps.Collect(maps.All(x.storedAt))
	return maps.Clone(x.storedAt)
}

// setPlacement records the groupPlacement.hash of a group, and unsettles its blocks if that has changed or
// isForced. It returns the ID from which blocks may be unsettled, and false if none is.
func (x *blockIndex) setPlacement(number, hash uint64, isForced bool) (first object.BlockID, hasUnsettled bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	group := x.groups[number]
	if group == nil {
		return first, false
	}
	if isForced || group.placementHash != hash {
		group.clearFlags(flagSettled | flagVerified)
		group.placementHash, group.firstUnsettled, group.unsettledCount = hash, object.BlockID{}, len(group.blocks)
	}
	if group.unsettledCount > 0 {
		position, _ := group.findBlock(group.firstUnsettled)
		for group.blocks[position].hasFlag(flagSettled) {
			position++
		}
		group.firstUnsettled = group.blocks[position].ID
	}
	return group.firstUnsettled, group.unsettledCount > 0
}

// settleRange records that every target holds the blocks of confirmed, unless those have changed since.
func (x *blockIndex) settleRange(confirmed blockRange) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	group := x.groups[getGroup(confirmed.first)]
	blocks := group.getRange(confirmed.first, confirmed.last)
	if computeDigest(blocks) != confirmed.digest {
		return
	}
	for position := range blocks {
		if !blocks[position].isDamaged() {
			x.updateEntry(group, &blocks[position], func(block *localBlock) { block.flags |= flagSettled })
		}
	}
}

// listRange returns the entries between the bounds of r.
func (x *blockIndex) listRange(r blockRange) []localBlock {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Clone(x.groups[getGroup(r.first)].getRange(r.first, r.last))
}

// compareRange compares the intact entries between the bounds of r with its digest.
func (x *blockIndex) compareRange(r blockRange) rangeMatch {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	blocks := x.groups[getGroup(r.first)].getRange(r.first, r.last)
	switch {
	case len(blocks) == 0:
		return matchNone
	case len(blocks) <= maxPageLength && computeDigest(blocks) == r.digest:
		return matchAll
	}
	return matchUnknown
}

// startVerification returns the entry of block id, which has flagVerified only if that was set under mapVersion.
func (x *blockIndex) startVerification(id object.BlockID, mapVersion uint64) (localBlock, bool) {
	x.mutex.Lock()
	if group := x.groups[getGroup(id)]; group != nil && group.verifiedMapVersion != mapVersion {
		group.clearFlags(flagVerified)
		group.verifiedMapVersion = mapVersion
	}
	x.mutex.Unlock()
	return x.getBlock(id)
}

// rotateGroups returns the sorted numbers from first on, and then the others.
func rotateGroups(numbers []uint64, first uint64) []uint64 {
	position, _ := slices.BinarySearch(numbers, first)
	return slices.Concat(numbers[position:], numbers[:position])
}
