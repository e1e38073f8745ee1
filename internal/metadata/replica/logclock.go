package replica

import (
	"sync/atomic"
	"time"
)

// A process adopts the highest estimate of any peer's log time. Where delays are asymmetric those estimates
// are too high, and around a cycle of sites the errors add up without end. So the clock stays within
// maxClockLead of a base, which is exchanged without any estimate, and gains on real time only slowly.
const (
	maxClockLead = 100 * time.Millisecond
	// leadDecayDivisor is the ratio of elapsed time to the decay of the lead, which bounds the clock's excess rate.
	leadDecayDivisor = 100
)

// logClock converts the process's time to log time. Only getLogTime may be called without the replica's lock.
type logClock struct {
	offset atomic.Int64
	// lead is the distance from the base to log time at leadAt.
	lead, leadAt time.Duration
}

func (c *logClock) getLogTime(now time.Duration) time.Duration {
	return now + time.Duration(c.offset.Load())
}

func (c *logClock) getLead(now time.Duration) time.Duration {
	return max(0, c.lead-(now-c.leadAt)/leadDecayDivisor)
}

// adoptEstimate moves the clock toward estimate, and its base to a peer's base, where they are behind.
func (c *logClock) adoptEstimate(now, estimate, base time.Duration) {
	logTime := c.getLogTime(now)
	base = max(base, logTime-c.getLead(now))
	logTime = max(logTime, base, min(estimate, base+maxClockLead))
	c.offset.Store(int64(logTime - now))
	c.lead, c.leadAt = logTime-base, now
}

// advanceTo moves the clock to logTime, which some process has reached, if it is behind.
func (c *logClock) advanceTo(now, logTime time.Duration) {
	switch step := logTime - c.getLogTime(now); {
	case step > 2*maxClockLead:
		// This follows a start, and leaves the whole lead for the estimates.
		c.adoptEstimate(now, logTime, logTime)
	case step > 0:
		c.adoptEstimate(now, logTime, logTime-maxClockLead)
	}
}
