package openfile

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangesMatchByteArray(t *testing.T) {
	const maxSize = 64
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ranges Ranges
		var expected [2 * maxSize]byte
		var memorySize int64
		for step := range 40 {
			offset, length := random.Int64N(maxSize), 1+random.Int64N(12)
			if random.IntN(8) == 0 {
				memorySize -= ranges.Truncate(offset)
				clear(expected[offset:])
			} else {
				data := bytes.Repeat([]byte{byte(step + 1)}, int(length))
				lastIndex, addedSize := ranges.Write(offset, data)
				memorySize += addedSize
				copy(expected[offset:], data)
				require.True(t, ranges[lastIndex].Offset < offset+length && offset+length <= ranges[lastIndex].GetEnd(), "seed %d", seed)
			}
			actual, start := make([]byte, random.IntN(maxSize)), random.Int64N(maxSize)
			ranges.CopyTo(actual, start)
			require.Equal(t, expected[start:][:len(actual)], actual, "seed %d, step %d", seed, step)
			require.EqualValues(t, len(expected)-bytes.Count(expected[:], []byte{0}), memorySize, "seed %d, step %d", seed, step)
		}
	}
}
