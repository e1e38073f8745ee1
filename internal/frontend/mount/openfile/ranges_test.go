package openfile

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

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

func TestRangeLimitFollowsDurationOfCommits(t *testing.T) {
	const timeout, slow, moderate, fast = 10 * time.Second, 2 * time.Second, time.Second, 100 * time.Millisecond
	var limit RangeLimit
	for index, step := range []struct {
		rangeCount int
		duration   time.Duration
		expected   int
	}{
		{4096, fast, 4096}, {1, slow, 4096}, {4096, slow, 2048}, {2048, moderate, 2048}, {300, slow, 128},
		{1, fast, 128}, {17, slow, 16}, {16, slow, 16}, {16, fast, 32},
	} {
		limit.RecordCommit(step.rangeCount, step.duration, timeout)
		require.Equal(t, step.expected, limit.GetCount(), "step %d", index)
	}
}
