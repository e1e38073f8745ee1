package object

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
)

// ErrMemoryDamaged means that bytes in this process's memory no longer match their checksum (I9).
var ErrMemoryDamaged = errors.New("data in memory is damaged, which suggests a hardware fault")

// mixWords returns checksum extended by words. A change of any one word changes the result.
func mixWords(checksum uint64, words ...uint64) uint64 {
	for _, word := range words {
		checksum = bits.RotateLeft64((checksum^word)*0x9e3779b97f4a7c15, 29)
	}
	return checksum
}

// mixFields leaves checksum unchanged for an empty list, as stores from before protocol.V5 expect.
func mixFields(checksum uint64, fields codec.Fields) uint64 {
	if fields == "" {
		return checksum
	}
	return mixWords(checksum, xxh3.HashString(string(fields)))
}

func (v Value) computeChecksum() uint64 {
	checksum := uint64(len(v))
	for index := range v {
		switch extent := &v[index]; {
		case extent.IsInline():
			checksum = mixWords(checksum, uint64(extent.Length), xxh3.Hash(extent.Data))
		case extent.IsStored():
			checksum = mixWords(checksum, uint64(extent.Length), uint64(extent.Block.Deadline), extent.Block.Random, uint64(extent.Offset))
			checksum = mixFields(checksum, extent.Fields)
		default:
			checksum = mixWords(checksum, uint64(extent.Length))
		}
	}
	return checksum
}

// ComputeChecksum returns a checksum that is equal on all replicas, and zero for an absent key. It
// omits the extents of a tree, whose leaves have their own. Executors' stores hold sums of it.
func (r *Record) ComputeChecksum() uint64 {
	if r == nil {
		return 0
	}
	checksum := mixWords(r.Value.computeChecksum(), uint64(r.Version), uint64(r.Generation), r.FileID, uint64(r.Size), uint64(r.Revision),
		uint64(r.Mode), uint64(r.UID), uint64(r.GID), uint64(r.AccessTime), uint64(r.ModifyTime), uint64(r.ChangeTime))
	checksum = mixFields(mixFields(checksum, r.Fields), r.Attributes.Fields)
	for index := range r.Extended {
		checksum = mixWords(checksum, xxh3.HashString(r.Extended[index].Name), xxh3.HashString(r.Extended[index].Value))
	}
	if r.Tree != nil {
		checksum = mixWords(checksum, uint64(r.Tree.size), uint64(r.Tree.inlineSize), uint64(r.Tree.extentCount))
	}
	return checksum
}

// isDamaged reports whether page, which is the tree's page in memory, has changed since its creation.
func (t *ExtentTree) isDamaged(page *Page) bool { return page.extents.computeChecksum() != t.checksum }

// ComputeChecksum returns a nonzero checksum of the encoded fields. meter may be nil.
func (t *Transaction) ComputeChecksum(meter CostMeter) uint64 {
	checksum := mixWords(codec.ComputeChecksum(&t.ID), uint64(t.Deadline), uint64(t.WallTime))
	mixMessage := func(message codec.Message, extentCount int) {
		// These are in the unit of GetCost.
		const messageHashCost, extentHashCost = 256, 32
		if meter != nil {
			meter.SpendCost(int64(messageHashCost + extentHashCost*extentCount))
		}
		checksum = mixWords(checksum, codec.ComputeChecksum(message))
	}
	for index := range t.Conditions {
		mixMessage(&t.Conditions[index], 0)
	}
	for index := range t.Mutations {
		mixMessage(&t.Mutations[index], len(t.Mutations[index].Value))
	}
	for index := range t.Hints {
		mixMessage(&t.Hints[index], 0)
	}
	return checksum | 1
}

// IsDamaged reports whether the transaction has a Checksum that it no longer matches. Code that copies or encodes a
// transaction gives the result its own checksum and then asks this, so that one of the two always covers the bytes (I9).
func (t *Transaction) IsDamaged() bool {
	return t.Checksum != 0 && t.ComputeChecksum(nil) != t.Checksum
}

// ErrDamagedTransaction refuses a transaction before it is submitted, so that its writer sends it again.
var ErrDamagedTransaction = fmt.Errorf("transaction does not match its checksum: %w: %w", ErrMemoryDamaged, ErrUnavailable)
