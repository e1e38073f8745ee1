package workload

import (
	"math/bits"

	"tierstore.example/tierstore/internal/base/cluster"
)

const goldenRatio = 0x9e3779b97f4a7c15

// Random is a SplitMix64 generator. Seeding it costs nothing, so each operation
// has its own and draws the same keys whichever goroutine runs it.
type Random uint64

// NewRandom returns the generator of operation sequenceNumber under seed.
func NewRandom(seed int64, sequenceNumber uint64) Random {
	return Random(cluster.MixBits(cluster.MixBits(uint64(seed)) + sequenceNumber))
}

func (r *Random) drawBits() uint64 {
	*r += goldenRatio
	return cluster.MixBits(uint64(*r))
}

// DrawFraction returns a number in [0, 1).
func (r *Random) DrawFraction() float64 { return float64(r.drawBits()>>11) / (1 << 53) }

// DrawBelow returns an integer in [0, count), or 0 if count is not positive.
func (r *Random) DrawBelow(count int64) int64 {
	high, _ := bits.Mul64(r.drawBits(), uint64(max(count, 0)))
	return int64(high)
}

// DrawWeighted returns an index with a probability proportional to its weight.
// At least one weight must be positive.
func (r *Random) DrawWeighted(weights []float64) (chosen int) {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	remainder := r.DrawFraction() * total
	for index, weight := range weights {
		if weight > 0 {
			chosen, remainder = index, remainder-weight
			if remainder < 0 {
				break
			}
		}
	}
	return chosen
}
