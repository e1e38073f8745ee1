// Package stripe defines the erasure code of cold data: the names of shards, their encoding,
// their placement, and which of them a read needs. It does no I/O.
//
// A stripe has one row of shards in each site. Each row is a Reed-Solomon codeword, and the
// three shards at one position, a column, XOR to zero. So any two rows give the third.
// See docs/erasure-coding.md.
package stripe

import (
	"fmt"
	"iter"
	"math/bits"

	"tierstore.example/tierstore/internal/base/cluster"
)

// Code is the shape of a row. Its values are part of the format.
type Code uint8

// The codes.
const (
	// Narrow has 2 data shards and 1 parity shard in a row.
	Narrow Code = 1
	// Wide has 12 data shards and 2 parity shards in a row.
	Wide Code = 2
)

// GetDataCount returns the number of shards that determine a row.
func (c Code) GetDataCount() int { return [...]int{Narrow: 2, Wide: 12}[c] }

// GetWidth returns the number of shards in a row.
func (c Code) GetWidth() int { return [...]int{Narrow: 3, Wide: 14}[c] }

func (c Code) getParityCount() int { return c.GetWidth() - c.GetDataCount() }

// GetDataShardCount returns the number of shards of a stripe that hold objects' bytes.
func (c Code) GetDataShardCount() int { return (cluster.SiteCount - 1) * c.GetDataCount() }

// GetCapacity returns the most bytes that one stripe holds.
func (c Code) GetCapacity() int { return c.GetDataShardCount() * MaxShardLength }

func (c Code) String() string { return fmt.Sprintf("%d+%d", c.GetDataCount(), c.getParityCount()) }

// Index names a shard within its stripe.
type Index uint8

const (
	rowStride = 16
	// IndexCount exceeds every Index.
	IndexCount = cluster.SiteCount * rowStride
)

// NewIndex returns the shard at position of the row in site.
func NewIndex(site, position int) Index { return Index(site*rowStride + position) }

// GetSite returns the site that stores the shard.
func (i Index) GetSite() int { return int(i / rowStride) }

// GetPosition returns the position of the shard in its row.
func (i Index) GetPosition() int { return int(i % rowStride) }

// getColumnPeers returns the two shards whose XOR is i.
func (i Index) getColumnPeers() (first, second Index) {
	return NewIndex((i.GetSite()+1)%cluster.SiteCount, i.GetPosition()), NewIndex((i.GetSite()+2)%cluster.SiteCount, i.GetPosition())
}

// Set has one bit for each Index.
type Set uint64

// NewSet returns the set of indexes.
func NewSet(indexes ...Index) (set Set) {
	for _, index := range indexes {
		set |= 1 << index
	}
	return set
}

// Contains reports whether index is in s.
func (s Set) Contains(index Index) bool { return s&(1<<index) != 0 }

// Count returns the number of shards in s.
func (s Set) Count() int { return bits.OnesCount64(uint64(s)) }

// GetFirst returns the lowest index of s, which must not be empty.
func (s Set) GetFirst() Index { return Index(bits.TrailingZeros64(uint64(s))) }

// Iterate yields the indexes in ascending order.
func (s Set) Iterate() iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for remaining := s; remaining != 0 && yield(remaining.GetFirst()); {
			remaining &= remaining - 1
		}
	}
}

// GetRow returns the shards that site stores.
func (c Code) GetRow(site int) Set { return (1<<c.GetWidth() - 1) << (site * rowStride) }

// GetAll returns every shard of a stripe.
func (c Code) GetAll() Set { return c.GetRow(0) | c.GetRow(1) | c.GetRow(2) }

// GetRecoverable returns available with the shards that Recover computes from it.
func (c Code) GetRecoverable(available Set) Set {
	for previous := Set(0); available != previous; {
		previous = available
		for site := range cluster.SiteCount {
			if (available & c.GetRow(site)).Count() >= c.GetDataCount() {
				available |= c.GetRow(site)
			}
		}
		first, second, third := available&c.GetRow(0), available&c.GetRow(1)>>rowStride, available&c.GetRow(2)>>(2*rowStride)
		columns := first&second | first&third | second&third
		available |= columns | columns<<rowStride | columns<<(2*rowStride)
	}
	return available
}

// Holders lists, by Index, the nodes that have an intact copy of each shard.
type Holders [IndexCount][]*cluster.Node

// GetAvailable returns the shards that have a holder.
func (h *Holders) GetAvailable() (available Set) {
	for index := range Index(IndexCount) {
		if len(h[index]) > 0 {
			available |= NewSet(index)
		}
	}
	return available
}

// IsDurable reports whether holders satisfy I1 for a stripe: every shard exists,
// and no node has the only copy of two. The loss of a site plus a node then leaves
// one whole row, and another that lacks at most one shard.
func (c Code) IsDurable(holders *Holders) bool {
	isSoleHolder := make(map[cluster.NodeID]bool)
	for index := range c.GetAll().Iterate() {
		switch nodes := holders[index]; {
		case len(nodes) == 0 || len(nodes) == 1 && isSoleHolder[nodes[0].ID]:
			return false
		case len(nodes) == 1:
			isSoleHolder[nodes[0].ID] = true
		}
	}
	return true
}
