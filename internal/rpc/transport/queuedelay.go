package transport

import (
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

const (
	// A process adds a ping to one write in queueDelaySampleInterval, and forgets its
	// estimate after queueDelayLifetime without a pong.
	queueDelaySampleInterval, queueDelayLifetime = 40 * time.Millisecond, time.Second
	// Each sample moves the estimate by an eighth, and at least by minQueueDelayStep.
	minQueueDelayStep = 100 * time.Microsecond
	// maxQueueDelay lets the estimate fall soon after an overload.
	maxQueueDelay = 100 * time.Millisecond
)

// queueDelayEstimator follows the median time by which pings exceed the lowest round trip of their connection. On
// slow links that is mostly the queue of the hosts' packets, which all connections of a process share.
// Concurrent samples may overwrite each other. The zero value is ready. See journal/read-packets.md.
type queueDelayEstimator struct {
	estimate atomic.Int64
	// sampledAt and pingedAt are uptimes.
	sampledAt, pingedAt atomic.Int64
}

var processQueueDelay queueDelayEstimator

// GetQueueDelay returns the typical time by which congestion lengthens the round trips of this process's reads.
// It is zero if its links are fast. Writes wait for up to twice as long, so a timeout should allow for a multiple of it.
func GetQueueDelay() time.Duration { return processQueueDelay.getEstimate(clock.GetUptime()) }

func (e *queueDelayEstimator) getEstimate(now time.Duration) time.Duration {
	if now-time.Duration(e.sampledAt.Load()) > queueDelayLifetime {
		return 0
	}
	return time.Duration(e.estimate.Load())
}

// tryStartSample reports whether the caller is to send a ping.
func (e *queueDelayEstimator) tryStartSample(now time.Duration) bool {
	previous := e.pingedAt.Load()
	return now-time.Duration(previous) >= queueDelaySampleInterval && e.pingedAt.CompareAndSwap(previous, int64(now))
}

func (e *queueDelayEstimator) recordSample(now, sample time.Duration) {
	estimate := e.getEstimate(now)
	step := max(estimate/8, minQueueDelayStep)
	e.estimate.Store(int64(max(0, estimate-step, min(sample, estimate+step, maxQueueDelay))))
	e.sampledAt.Store(int64(now))
}

// appendTimedPing adds a ping to pending if a sample is due. The caller holds c.mutex, and writes pending at once.
func (c *connection) appendTimedPing(now time.Duration) {
	if c.pingedAt != 0 || !c.queueDelay.tryStartSample(now) {
		return
	}
	buffer := c.pending[len(c.pending)-1]
	// A frame without a message is never too large.
	buffer.data, _ = appendFrame(buffer.data, frameHeader{kind: framePing}, nil, c.versions.Newest)
	c.queuedBytes.Add(headerBytes)
	c.pingedAt = now
}

func (c *connection) handlePong(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pingedAt != 0 {
		c.queueDelay.recordSample(now, now-c.pingedAt-c.minRoundTrip)
		c.pingedAt = 0
	}
}
