package expiry

import (
	"sort"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// stampMargin covers the distance by which the log clock of a stream's leader may trail that of a roster member.
	stampMargin = 200 * time.Millisecond
	// offsetResolution is the gain of the log clock from which a new sample is kept.
	offsetResolution = 20 * time.Millisecond
	// maxObservationGap is the longest time between two observations in which the log clock cannot have been set
	// back unnoticed. That takes a restart of most voters and an election.
	maxObservationGap = time.Second
	// maxSampleCount covers two hours in which log time runs 1% fast. It otherwise gains only in rare steps.
	maxSampleCount = 4096
)

// clockSample says that the log clock showed logTime at the local time takenAt.
type clockSample struct{ logTime, takenAt time.Duration }

func (s clockSample) getOffset() time.Duration { return s.logTime - s.takenAt }

// elapsedClock measures the real time since a position of the log. Log time alone overstates it: asymmetric delays make it run up to 1% fast,
// and it jumps when a node that has kept running through an outage returns. So this process remembers when its own log clock passed each
// position, on its monotonic clock.
type elapsedClock struct {
	mutex sync.Mutex
	// samples has ascending offsets. It covers a period in which the process has been a roster member without interruption.
	samples []clockSample
	last    clockSample
	// ages covers the earlier positions.
	ages ageTable
}

// observe takes the log time, which was read before the local time now. isMember says that the
// process holds its roster lease, and so has been exchanging log time with the leaders.
func (c *elapsedClock) observe(now time.Duration, logTime object.Timestamp, isMember bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := clockSample{logTime.GetLogTime(), now}
	if !isMember || now-c.last.takenAt > maxObservationGap || sample.logTime < c.last.logTime {
		c.samples = nil
	}
	c.last = sample
	if count := len(c.samples); isMember && (count == 0 || sample.getOffset() > c.samples[count-1].getOffset()+offsetResolution) {
		c.samples = append(c.samples[max(0, count+1-maxSampleCount):], sample)
	}
}

// hasElapsed reports whether expiry.TTL had passed since expiry.Start at the last observation. It uses no wall clock.
func (c *elapsedClock) hasElapsed(expiry object.Expiry) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.samples) == 0 || c.last.logTime-expiry.Start.GetLogTime() < expiry.TTL+stampMargin {
		return false
	}
	madeBy := c.findMadeBy(expiry.Start)
	if shared, isKnown := c.ages.findMadeBy(expiry.Start); isKnown {
		madeBy = min(madeBy, shared+stampMargin)
	}
	return c.last.takenAt-madeBy >= expiry.TTL
}

// findMadeBy returns a local time that the commit at position preceded. It needs c.mutex, and a sample.
func (c *elapsedClock) findMadeBy(position object.Timestamp) time.Duration {
	start := position.GetLogTime()
	count := sort.Search(len(c.samples), func(index int) bool { return c.samples[index].logTime > start })
	if count == 0 {
		return c.samples[0].takenAt + stampMargin
	}
	// The offset has only grown since the sample, so the clock passed start no later than this.
	passedAt := start - c.samples[count-1].getOffset()
	if count < len(c.samples) {
		passedAt = min(passedAt, c.samples[count].takenAt)
	}
	return passedAt + stampMargin
}

// addCommit takes a commit that this process knew of at the local time now, and the ages of older ones at that commit.
func (c *elapsedClock) addCommit(position object.Timestamp, now time.Duration, ages ageBounds) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The samples say nothing about the time since the last observation.
	if len(c.samples) > 0 && position.GetLogTime() <= c.last.logTime && now-c.last.takenAt <= maxObservationGap {
		now = min(now, c.findMadeBy(position))
	}
	c.ages.addCommit(position, now, ages)
}
