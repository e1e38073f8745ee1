package transport

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/rpc/security"
)

func TestQueueDelayFollowsTheMedianAndExpires(t *testing.T) {
	var estimator queueDelayEstimator
	now := time.Hour
	recordSamples := func(count int, samples ...time.Duration) time.Duration {
		for index := range count {
			now += queueDelaySampleInterval
			estimator.recordSample(now, samples[index%len(samples)])
		}
		return estimator.getEstimate(now)
	}
	require.Equal(t, minQueueDelayStep, recordSamples(1, time.Second), "after one pause")
	require.InEpsilon(t, 8*time.Millisecond, recordSamples(60, 0, 8*time.Millisecond, time.Second, 8*time.Millisecond), 0.15)
	require.Equal(t, maxQueueDelay, recordSamples(60, time.Second))
	require.Zero(t, estimator.getEstimate(now+queueDelayLifetime+1))
	require.Zero(t, recordSamples(60, -time.Millisecond), "after the congestion")
}

// newCongestedConnection has no socket, a round trip of 1 ms and a queue delay of 4 ms.
func newCongestedConnection(peer *Peer, method Method) *connection {
	c := newConnection(nil, peer)
	c.queueDelay, c.minRoundTrip = new(queueDelayEstimator), time.Millisecond
	c.queueDelay.estimate.Store(int64(4 * time.Millisecond))
	c.queueDelay.sampledAt.Store(math.MaxInt64)
	c.noteMethod(method)
	return c
}

func TestOnlyConcurrentReadsOnSlowLinksLinger(t *testing.T) {
	for _, testCase := range []struct {
		name                   string
		method                 Method
		callCount              int64
		minRoundTrip, expected time.Duration
	}{
		{"reads", MethodClientRead, 2, time.Millisecond, 8 * time.Millisecond},
		{"lookups", MethodMetadataLookup, 2, time.Millisecond, 8 * time.Millisecond},
		{"a caller that waits for each reply", MethodClientRead, 1, time.Millisecond, 0},
		{"a fast link", MethodClientRead, 100, minSlowRoundTrip - 1, 0},
		{"a connection for leases", MethodMetadataRenew, 100, time.Millisecond, 0},
	} {
		c := newCongestedConnection(new(Peer), testCase.method)
		c.minRoundTrip = testCase.minRoundTrip
		c.calls.count.Store(testCase.callCount)
		require.Equal(t, testCase.expected, c.getLinger(), testCase.name)
	}
}

func TestHeldRepliesLeaveWithAPongOrWithTheBatchOfANode(t *testing.T) {
	c := newCongestedConnection(nil, MethodClientRead)
	c.credential, c.isHeld = new(security.Credential), true
	require.False(t, c.holdPending(flushBatch), "with no other call to answer")
	c.unansweredCount.Store(1)
	require.True(t, c.holdPending(flushBatch), "to a client")
	c.credential.Node = 1
	require.False(t, c.holdPending(flushBatch), "to a node")
	require.True(t, c.holdPending(flushFrame), "a late reply to a node")
	c.hasPendingPong = true
	require.False(t, c.holdPending(flushFrame), "with a pong")
}

func TestPongMeasuresTheTimeAboveTheLowestRoundTrip(t *testing.T) {
	const start = time.Hour
	c := newCongestedConnection(new(Peer), MethodClientRead)
	c.pending = []*frameBuffer{new(frameBuffer)}
	c.appendTimedPing(start)
	c.appendTimedPing(start + 2*queueDelaySampleInterval)
	header, err := parseHeader(c.pending[0].data)
	require.NoError(t, err)
	require.Equal(t, framePing, header.kind)
	require.Len(t, c.pending[0].data, headerBytes, "a second ping before the pong")
	require.EqualValues(t, headerBytes, c.queuedBytes.Load())
	c.handlePong(start + c.minRoundTrip + 4200*time.Microsecond)
	c.handlePong(start + time.Second)
	require.Equal(t, 4200*time.Microsecond, c.queueDelay.getEstimate(start))
	c.appendTimedPing(start + queueDelaySampleInterval - 1)
	require.Len(t, c.pending[0].data, headerBytes, "a ping before the sample is due")
}
