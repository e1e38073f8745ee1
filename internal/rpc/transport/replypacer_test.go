package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each connection gets a batch of requests every 2 ms, as from a home at its share of the peak.
func TestReplyPacerBoundsTheWritesOfAllConnections(t *testing.T) {
	const step, requestInterval = 50 * time.Microsecond, 2 * time.Millisecond
	const secondCount = 5
	var pacer replyPacer
	var now time.Duration
	for _, connectionCount := range []int{12, 24, 48, 12} {
		pacedUntil, hasReply := make([]time.Duration, connectionCount), make([]bool, connectionCount)
		writeCount := 0
		for end := now + secondCount*time.Second; now < end; now += step {
			for index := range connectionCount {
				hasReply[index] = hasReply[index] || (now+time.Duration(index)*step)%requestInterval == 0
				if hasReply[index] && now >= pacedUntil[index] {
					pacedUntil[index], hasReply[index] = now+pacer.recordWrite(now), false
					writeCount++
				}
			}
		}
		unpacedCount := connectionCount * int(time.Second/requestInterval)
		require.InEpsilon(t, min(unpacedCount, maxReplyWriteRate), writeCount/secondCount, 0.05,
			"%d connections", connectionCount)
		require.Equal(t, unpacedCount > maxReplyWriteRate, pacer.interval > 0, "%d connections", connectionCount)
	}
}
