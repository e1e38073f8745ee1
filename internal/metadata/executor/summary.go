package executor

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// summary is a sum over records, so replicas agree on it however they were built.
type summary struct {
	Usage object.Usage
	Hash  uint64
}

// addRecord adds (sign 1) or removes (sign -1) the record of a key with keyHash.
func (s *summary) addRecord(keyHash uint64, written revision, sign int64) {
	record := written.record
	if record == nil {
		return
	}
	s.Usage.ObjectCount += sign
	s.Usage.ObjectBytes += sign * record.Size
	s.Usage.InlineBytes += sign * record.GetInlineSize()
	var fields [24]byte
	binary.LittleEndian.PutUint64(fields[:], keyHash)
	binary.LittleEndian.PutUint64(fields[8:], uint64(record.Revision))
	binary.LittleEndian.PutUint64(fields[16:], uint64(record.Size))
	if written.seal.isHashed {
		binary.LittleEndian.PutUint64(fields[16:], written.seal.checksum)
	}
	s.Hash += uint64(sign) * xxh3.Hash(fields[:])
}

func (s *summary) add(other *summary) {
	s.Usage.Add(&other.Usage)
	s.Hash += other.Hash
}

func (s *summary) Code(c *codec.Coder) {
	s.Usage.Code(c)
	codec.Fixed64(c, &s.Hash)
}

// groupSummaries holds a summary for each slot group, so that the parts of a split
// know theirs without reading their records.
type groupSummaries [cluster.MaxSlotGroupCount]summary

func (g *groupSummaries) Code(c *codec.Coder) {
	for index := range g {
		g[index].Code(c)
	}
}

// getTotal returns the summary of slots.
func (g *groupSummaries) getTotal(slots cluster.SlotSet) (total summary) {
	for index := range g {
		if slots.Overlaps(1 << index) {
			total.add(&g[index])
		}
	}
	return total
}

// getGroup returns the index of key's slot group.
func (e *Executor) getGroup(key string) uint8 {
	return uint8(bits.TrailingZeros64(uint64(cluster.GetKeySlots(key, e.config.Partition.Count))))
}
