package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMedianLatencyFollowsMostReadsAndIgnoresOutliers(t *testing.T) {
	var median medianLatency
	recordAll := func(latencies ...time.Duration) time.Duration {
		for range 100 {
			for _, latency := range latencies {
				median.record(latency)
			}
		}
		return median.get()
	}
	require.InEpsilon(t, 10*time.Millisecond, recordAll(time.Second, 10*time.Millisecond, 10*time.Millisecond), 0.15)
	require.Zero(t, recordAll(time.Second, 200*time.Microsecond, 200*time.Microsecond))
}
