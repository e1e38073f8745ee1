package packing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// offerPuts offers one put of size each millisecond, and returns the number that stay inline.
func (f *fixture) offerPuts(size int, duration time.Duration) (inlineCount int) {
	for range duration / time.Millisecond {
		if !f.tryAdd(newPuts(size)) {
			inlineCount++
		}
		f.advanceTime(time.Millisecond)
		for _, write := range f.writes {
			write.done(write.block, nil)
		}
		f.writes = nil
	}
	return inlineCount
}

func newIdleFixture(guaranteedRate int64) *fixture {
	f := newFixture()
	f.packer.meter.isExceeded = false
	f.limits.MaxLogRate, f.limits.GuaranteedLogRate = guaranteedRate, guaranteedRate
	return f
}

func TestStepOfTheRateLeavesOnlyOneBurstInline(t *testing.T) {
	const size, rate, duration = 2000, 500_000, 200 * time.Millisecond
	inlineSize := int64(newIdleFixture(rate).offerPuts(size, duration)) * estimateLogSize(newPuts(size))
	require.Less(t, float64(inlineSize), rate*(duration+80*time.Millisecond).Seconds(), "bytes in the log after a step to four times its rate")
}

func TestCongestionPacksEveryValueAtOnce(t *testing.T) {
	const size = 1000
	f := newIdleFixture(2000 * size)
	require.Equal(t, 300, f.offerPuts(size, 300*time.Millisecond), "inline values at half of the guaranteed rate")
	f.limits.IsLogCongested = true
	require.Zero(t, f.offerPuts(size, 100*time.Millisecond), "inline values under congestion")
}
