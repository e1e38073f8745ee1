package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dispatchSchedule offers an operation each millisecond for 20 s, from start on and at sendCost each.
func dispatchSchedule(start, sendCost time.Duration) (staleCount int, finalLateness time.Duration) {
	var tracker latenessTracker
	now := start
	for scheduled := time.Duration(0); scheduled < 20*time.Second; scheduled += time.Millisecond {
		now = max(now, scheduled)
		finalLateness = now - scheduled
		if tracker.isStale(now, scheduled) {
			staleCount++
		} else {
			now += sendCost
		}
	}
	return staleCount, finalLateness
}

func TestGeneratorSendsEverythingAfterAPause(t *testing.T) {
	staleCount, finalLateness := dispatchSchedule(5*time.Second, 100*time.Microsecond)
	require.Zero(t, staleCount)
	require.Zero(t, finalLateness)
}

func TestStarvedGeneratorKeepsToItsSchedule(t *testing.T) {
	staleCount, finalLateness := dispatchSchedule(0, 2*time.Millisecond)
	require.InDelta(t, 9500, staleCount, 100)
	require.InDelta(t, maxLateness, finalLateness, float64(10*time.Millisecond))
}
