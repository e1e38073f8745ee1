package replica

import (
	"time"

	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

// The merge waits for every stream, so an election in one would stall all writes.
// Before a planned one the leader therefore closes its stream through a time after
// the election, and transactions use the other streams until then. See
// journal/handover.md.

// handoverRoundTripCount covers the order to campaign, the votes and the new leader's probes.
const handoverRoundTripCount = 4

// isClosedAhead reports whether a stream can take no transaction for now.
func (r *Replica) isClosedAhead(index int) bool {
	return r.streams[index].closedAhead.GetLogTime() > r.getLogTime(r.now)
}

// prepareHandover closes a stream ahead if writes flow and another stream can take
// them. It reports whether the leadership may be transferred now.
func (r *Replica) prepareHandover(index int) bool {
	s := &r.streams[index]
	if r.isClosedAhead(index) {
		// A successor would have to commit the batch itself, after the election.
		return r.feeds[index].GetCommitted().Timestamp >= s.closedAhead
	}
	hasAlternative := containsStream(func(other int) bool {
		leader, _ := r.findLeader(other)
		return other != index && leader != nil && !r.isClosedAhead(other)
	})
	// If the last attempt has just failed, waiting again would never end.
	if !r.isActive() || !hasAlternative || s.closedAhead != 0 && r.getLogTime(r.now) < s.closedAhead.GetLogTime()+time.Second {
		return true
	}
	var roundTrip time.Duration
	for _, p := range r.findNearest(func(*peer) bool { return true }) {
		roundTrip = min(max(roundTrip, p.roundTrip), stream.HeartbeatInterval)
	}
	// The transfer starts at the next heartbeat.
	header := stream.Header{Timestamp: object.NewTimestamp(r.getLogTime(r.now) + 3*stream.HeartbeatInterval/2 + handoverRoundTripCount*roundTrip), MapVersion: r.state.Version}
	if !r.groups[index].Propose(stream.NewAheadBatch(header)) {
		return true
	}
	_, s.stampedTerm = r.groups[index].GetLeader()
	s.stamped = header
	return false
}

// redirectQueue sends the transactions for a stream that is closed ahead to another.
func (r *Replica) redirectQueue(index int, queue *stream.Queue) {
	if r.getRoute().stream != index {
		r.passTransactions(queue.Drain(), false)
	}
}

// reachAheadTimestamps makes the other streams close through the timestamps that
// have passed, even in an idle cluster, because a lease may wait for one.
func (r *Replica) reachAheadTimestamps() {
	for index := range r.streams {
		if !r.isClosedAhead(index) {
			r.highest = max(r.highest, r.streams[index].closedAhead)
		}
	}
}
