package replica

import (
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// The merge waits for every stream, so an election in one would stall all writes.
// Before a planned one the leader therefore closes its stream through a time after
// the election, and transactions use the other streams until then. See
// journal/handover.md.

// handoverRoundTripCount covers the order to campaign, the votes and the new leader's probes.
const handoverRoundTripCount = 4

// prepareHandover closes a stream ahead if writes flow and another stream can take
// them. It reports whether the leadership may be transferred now.
func (c *consensus) prepareHandover(index int) bool {
	if c.log.isClosedAhead(index) {
		// A successor would have to commit the batch itself, after the election.
		return c.log.feeds[index].GetCommitted().Timestamp >= c.log.closedAhead[index]
	}
	hasAlternative := containsStream(func(other int) bool {
		leader, _ := c.findLeader(other)
		return other != index && leader != nil && !c.log.isClosedAhead(other)
	})
	// If the last attempt has just failed, waiting again would never end.
	if !c.log.isActive() || !hasAlternative || c.log.closedAhead[index] != 0 && c.getLogTime() < c.log.closedAhead[index].GetLogTime()+time.Second {
		return true
	}
	var roundTrip time.Duration
	for _, p := range c.detector.findNearest(func(*peer) bool { return true }) {
		roundTrip = min(max(roundTrip, p.roundTrip), timeouts.Heartbeat)
	}
	// The transfer starts at the next heartbeat.
	closedThrough := c.getLogTime() + 3*timeouts.Heartbeat/2 + handoverRoundTripCount*roundTrip
	header := c.newHeader(index, object.NewTimestamp(closedThrough))
	if !c.groups[index].Propose(stream.NewAheadBatch(header)) {
		return true
	}
	c.recordStamp(index, header)
	return false
}
