package cluster

import (
	"fmt"
	"iter"
	"math/bits"
	"strings"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// SlotCount is the number of hash slots that keys map to.
	SlotCount = 1 << 14
	// MaxSlotGroupCount is the number of bits in a SlotSet.
	MaxSlotGroupCount = 64
	// divisibleGroupCount has more small divisors than any other possible count.
	divisibleGroupCount = 60
)

// SlotSet is a bit mask of slot groups. A group is the unit that moves between
// partitions. The groups of a cluster never change, so a SlotSet means the same
// keys before and after a split.
type SlotSet uint64

// AllSlots covers every key.
const AllSlots = ^SlotSet(0)

// Covers reports whether every group of other is in s.
func (s SlotSet) Covers(other SlotSet) bool { return other&^s == 0 }

// Overlaps reports whether s and other share a group.
func (s SlotSet) Overlaps(other SlotSet) bool { return s&other != 0 }

// CodeSparse codes the set as its size and one byte for each group, or a large one as a bit mask.
func (s *SlotSet) CodeSparse(c *codec.Coder) {
	const maxSparseCount, maskTag = 8, MaxSlotGroupCount + 1
	remainder := uint64(*s)
	count := uint8(bits.OnesCount64(remainder))
	if count > maxSparseCount {
		count = maskTag
	}
	codec.Uint(c, &count)
	if count == maskTag {
		codec.Fixed64(c, (*uint64)(s))
		return
	}
	for range count {
		group := uint8(bits.TrailingZeros64(remainder))
		codec.Uint(c, &group)
		if c.IsDecoding() {
			*s |= 1 << group
		}
		remainder &= remainder - 1
	}
}

// GetSlotGroupCount returns the number of slot groups in a cluster that has
// partitionCount partitions. It is a multiple of partitionCount, and is the same
// for every multiple of partitionCount that divides it.
func GetSlotGroupCount(partitionCount int) int {
	if divisibleGroupCount%partitionCount == 0 {
		return divisibleGroupCount
	}
	return MaxSlotGroupCount - MaxSlotGroupCount%partitionCount
}

// getSlot maps a directory marker to the slot of the file of the same name, and a retained version to that of its key.
func getSlot(key string) uint32 {
	return uint32(xxh3.HashString(strings.TrimSuffix(object.GetObjectKey(key), "/")) % SlotCount)
}

// GetPartition returns the index of key's partition among partitionCount.
func GetPartition(key string, partitionCount int) int {
	return int(getSlot(key) % uint32(partitionCount))
}

// GetKeySlots returns the set that holds only the group of key.
func GetKeySlots(key string, partitionCount int) SlotSet {
	return 1 << (getSlot(key) % uint32(GetSlotGroupCount(partitionCount)))
}

// Partition identifies the keys for which GetPartition(key, Count) is Index.
type Partition struct {
	Index, Count int
}

// Code implements codec.Message. The zero Partition is valid.
func (p *Partition) Code(c *codec.Coder) {
	codec.Int(c, &p.Index)
	codec.Int(c, &p.Count)
	if c.IsDecoding() && (p.Index < 0 || p.Index >= max(p.Count, 1) || p.Count < 0 || p.Count > MaxSlotGroupCount) {
		c.Fail("partition index or count is out of range")
	}
}

// String returns the partition as "index/count".
func (p Partition) String() string { return fmt.Sprintf("%d/%d", p.Index, p.Count) }

// firstPartitionSlots holds the groups of partition zero, by partition count.
var firstPartitionSlots = func() (sets [MaxSlotGroupCount + 1]SlotSet) {
	for count := 1; count <= MaxSlotGroupCount; count++ {
		for group := 0; group < GetSlotGroupCount(count); group += count {
			sets[count] |= 1 << group
		}
	}
	return sets
}()

// GetSlots returns the groups that the partition owns.
func (p Partition) GetSlots() SlotSet { return firstPartitionSlots[p.Count] << p.Index }

// GetPartition returns the current partition with index.
func (m *Map) GetPartition(index int) Partition { return Partition{index, len(m.Partitions)} }

// GetKeySlots returns the set that holds only the group of key.
func (m *Map) GetKeySlots(key string) SlotSet { return GetKeySlots(key, max(1, len(m.Partitions))) }

// GetExecutors returns the nodes that are assigned a current or next partition.
func (m *Map) GetExecutors(partition Partition) []NodeID {
	for _, layout := range [][][]NodeID{m.Partitions, m.NextPartitions} {
		if partition.Count == len(layout) && partition.Index < len(layout) {
			return layout[partition.Index]
		}
	}
	return nil
}

// IteratePartitions yields the current and then the next partitions, each with
// the nodes that are assigned it.
func (m *Map) IteratePartitions() iter.Seq2[Partition, []NodeID] {
	return func(yield func(Partition, []NodeID) bool) {
		for _, layout := range [][][]NodeID{m.Partitions, m.NextPartitions} {
			for index, nodes := range layout {
				if !yield(Partition{index, len(layout)}, nodes) {
					return
				}
			}
		}
	}
}
