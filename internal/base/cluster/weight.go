package cluster

import (
	"cmp"
	"math/bits"
)

// Weight is a node's share of its site's blocks, relative to the other nodes. Zero stands for DefaultWeight.
type Weight uint16

// The weights that a node may have.
const (
	DefaultWeight Weight = 100
	MaxWeight     Weight = 10000
)

// GetValue returns w, or DefaultWeight for zero.
func (w Weight) GetValue() uint64 { return uint64(cmp.Or(w, DefaultWeight)) }

// newWeight returns zero for DefaultWeight, so that a cluster without weights has the map that it always had.
func newWeight(value uint64) Weight {
	if value == uint64(DefaultWeight) {
		return 0
	}
	return Weight(max(1, value))
}

// Scale returns numerator/denominator of w, and at least 1.
func (w Weight) Scale(numerator, denominator int) Weight {
	return newWeight(w.GetValue() * uint64(numerator) / uint64(denominator))
}

// Clamp returns the weight from least to greatest that is nearest to w.
func (w Weight) Clamp(least, greatest Weight) Weight {
	return newWeight(min(max(w.GetValue(), least.GetValue()), greatest.GetValue()))
}

// Rank is the position of a node in the weighted rendezvous order of a hash.
type Rank struct {
	score  uint64
	weight Weight
}

// RankNode returns the rank of node id for hash.
func RankNode(hash uint64, id NodeID, weight Weight) Rank { return Rank{ScoreNode(hash, id), weight} }

// Compare is positive if r precedes other. The lowest -log(score)/weight comes first, which gives each node a share in
// proportion to its weight. Equal weights keep the order of ScoreNode, and all architectures agree, since no float is used.
func (r Rank) Compare(other Rank) int {
	if r.weight == other.weight {
		return cmp.Compare(r.score, other.score)
	}
	return cmp.Or(cmp.Compare(computeNegativeLog(other.score)*r.weight.GetValue(), computeNegativeLog(r.score)*other.weight.GetValue()),
		cmp.Compare(r.score, other.score))
}

const (
	logFractionBits = 32
	logTableBits    = 8
)

// logTable holds log2(1+index/256) with logFractionBits. Placement depends on it.
var logTable = func() (table [1<<logTableBits + 1]uint64) {
	const one = 1 << 62
	for index := range len(table) - 1 {
		// Each squaring yields one bit.
		value := uint64(one + index*(one>>logTableBits))
		for range logFractionBits {
			high, low := bits.Mul64(value, value)
			value, table[index] = high<<2|low>>62, table[index]<<1
			if value >= 2*one {
				value, table[index] = value/2, table[index]|1
			}
		}
	}
	table[len(table)-1] = 1 << logFractionBits
	return table
}()

// computeNegativeLog returns -log2(score/2^64) with logFractionBits, by linear interpolation. It never rises with score.
func computeNegativeLog(score uint64) uint64 {
	zeroCount := bits.LeadingZeros64(score)
	mantissa := score << zeroCount << 1
	index := mantissa >> (64 - logTableBits)
	step, _ := bits.Mul64(logTable[index+1]-logTable[index], mantissa<<logTableBits)
	return uint64(zeroCount+1)<<logFractionBits - logTable[index] - step
}
