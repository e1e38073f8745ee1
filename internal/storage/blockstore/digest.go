package blockstore

import (
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// blockRange stands for all of a node's intact blocks of one placement group from ID first through ID last.
type blockRange struct {
	first, last object.BlockID
	digest      uint64
}

// newBlockRange takes adjacent entries of one group.
func newBlockRange(blocks []localBlock) blockRange {
	return blockRange{blocks[0].ID, blocks[len(blocks)-1].ID, computeDigest(blocks)}
}

func (r *blockRange) Code(c *codec.Coder) {
	r.first.Code(c)
	r.last.Code(c)
	codec.Fixed64(c, &r.digest)
}

// computeDigest hashes the IDs and lengths of the intact entries of blocks. It is part of the protocol.
// The shards of a stripe count alike, so their holders can compare the stripes that they have.
func computeDigest(blocks []localBlock) (digest uint64) {
	for _, block := range blocks {
		if !block.isDamaged() {
			if stripe.IsShard(block.ID) {
				id, _ := stripe.SplitID(block.ID)
				block.ID = id.GetShard(0)
			}
			digest += cluster.MixBits(block.ID.Random ^ cluster.MixBits(cluster.MixBits(uint64(block.ID.Deadline))+uint64(block.Length)))
		}
	}
	return digest
}

// rangeMatch says which blocks of another node's blockRange a node holds.
type rangeMatch uint8

const (
	// matchUnknown asks for the list of the blocks.
	matchUnknown rangeMatch = iota
	matchNone
	matchAll
)
