package replica

import (
	"cmp"
	"time"

	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// Coordinators admit transactions when earlier ones finish, so after any delay all send their backlog at once. As one
// round it would cross each link of the tree in turn, and the gates' leases would lapse behind it. Where the voters
// run no executors, a leader therefore spreads it over the next rounds. See journal/large-site-writes.md.
const (
	// pacedRatePercent relates the rate of all streams to the guaranteed one, and fills the busiest link to 88%.
	pacedRatePercent = 110
	// Without a guaranteed rate, the recent peak stands for it, so the rate can grow by a tenth in each usageWindow.
	// At each heartbeat that peak loses one part in peakDecayDivisor.
	peakDecayDivisor = 50
	// maxChargedSize keeps one large transaction, which its coordinator has paced, from delaying the others for long.
	maxChargedSize = 1 << 20
	// usageWindow is the log time over which the rate of a stream is measured.
	usageWindow = 100 * time.Millisecond
)

// measureRate returns the recent bytes per second of a stream.
func (l *mergedLog) measureRate(index int) int64 {
	feed := l.feeds[index]
	last := feed.FindThrough(stream.GetClosed(l.feeds))
	return feed.GetSize(feed.FindThrough(last.Timestamp.Add(-usageWindow)).Index, last.Index) * int64(time.Second/usageWindow)
}

// planPacing sets pacedRate at each heartbeat.
func (l *mergedLog) planPacing() {
	var rate int64
	for index := range streamCount {
		rate += l.measureRate(index)
	}
	l.peakRate, l.pacedRate = max(rate, l.peakRate-l.peakRate/peakDecayDivisor), 0
	if l.state.HasDedicatedVoters(l.getSite(l.config.Self)) {
		l.pacedRate = cmp.Or(l.config.PackLimits.GuaranteedLogRate, max(l.peakRate, packing.DefaultMaxLogRate)) * pacedRatePercent / 100
	}
}

// getStreamRate returns the bytes per second that a stream may take of pacedRate: an equal
// share with the streams that are as busy, and all that the others leave.
func (l *mergedLog) getStreamRate(index int) int64 {
	first, second := l.measureRate((index+1)%streamCount), l.measureRate((index+2)%streamCount)
	rate := l.pacedRate - min(first, second, l.pacedRate/streamCount)
	return rate - min(max(first, second), rate/2)
}

// streamPacer limits the bytes that the leader of one stream proposes.
type streamPacer struct {
	// idleAt is the time at which the links have carried the batches so far.
	idleAt time.Duration
}

// admitBatch reports whether a batch of size bytes may be proposed at rate, which is zero
// for no limit. A round may take all that the links carry until the next one.
func (p *streamPacer) admitBatch(now, interval time.Duration, size int, rate int64) bool {
	if rate == 0 {
		return true
	}
	if p.idleAt >= now+interval {
		return false
	}
	p.idleAt = max(p.idleAt, now) + time.Duration(min(size, maxChargedSize))*time.Second/time.Duration(rate)
	return true
}

// countDueBatches returns the number of sealed batches that the leader of a stream proposes in this round.
func (c *consensus) countDueBatches(index int, queue *stream.Queue) int {
	rate := c.log.getStreamRate(index)
	return queue.CountAdmitted(func(size int) bool { return c.pacers[index].admitBatch(c.now, c.interval, size, rate) })
}
