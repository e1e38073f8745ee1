package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketsIncludeTheirUpperBound(t *testing.T) {
	for duration, expectedIndex := range map[time.Duration]int{
		-1: 0, 0: 0, firstBound: 0, firstBound + 1: 1, 2 * firstBound: 1, 2*firstBound + 1: 2, time.Hour: bucketCount - 1,
	} {
		var histogram Histogram
		histogram.Add(duration, 3)
		require.EqualValues(t, 3, histogram.GetSnapshot().Counts[expectedIndex], "duration=%v", duration)
	}
}

func TestSnapshotDescribesTheDurationsSinceAnother(t *testing.T) {
	var histogram Histogram
	histogram.Add(time.Hour, 5)
	previous := histogram.GetSnapshot()
	histogram.Add(100*time.Microsecond, 98)
	histogram.Add(10*time.Millisecond, 2)
	recent := histogram.GetSnapshot().Subtract(previous)
	require.EqualValues(t, 100, recent.GetCount())
	require.Equal(t, 298*time.Microsecond, recent.GetMean())
	require.InDelta(t, 96*time.Microsecond, recent.GetQuantile(0.49), 1)
	require.InDelta(t, 12288*time.Microsecond, recent.GetQuantile(0.99), 1)
	require.EqualValues(t, 98, recent.GetCumulativeCounts()[(128*time.Microsecond).Seconds()])
	require.Equal(t, firstBound<<(bucketCount-2), previous.GetQuantile(0.5), "the last bucket has only a lower bound")
	require.Equal(t, recent, recent.Subtract(previous), "the histogram was replaced")
	require.Zero(t, Snapshot{}.GetQuantile(0.5)+Snapshot{}.GetMean())
}
