package keyfilter

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlippedBitExcludesNoAddedKey(t *testing.T) {
	random, intact := rand.New(rand.NewPCG(1, 2)), New(8)
	hashes := make([]uint64, 48)
	for index := range hashes {
		hashes[index] = random.Uint64()
	}
	for _, hash := range hashes[:24] {
		intact.AddKey(hash)
	}
	for bit := range 8 * len(intact) {
		filter := slices.Clone(intact)
		filter[bit/8] ^= 1 << (bit % 8)
		for count := 24; count < len(hashes); count++ {
			filter.AddKey(hashes[count])
			require.False(t, slices.ContainsFunc(hashes[:count+1], filter.ExcludesKey), "bit %d, %d keys", bit, count+1)
		}
	}
}

func TestFilterExcludesMostOtherKeys(t *testing.T) {
	random, filter := rand.New(rand.NewPCG(1, 2)), New(1000)
	for range 4000 {
		filter.AddKey(random.Uint64())
	}
	excludedCount := 0
	for range 10000 {
		if filter.ExcludesKey(random.Uint64()) {
			excludedCount++
		}
	}
	require.Greater(t, excludedCount, 9900)
}
