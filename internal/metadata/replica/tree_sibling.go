package replica

import (
	"slices"

	"tierstore.example/tierstore/internal/base/timeouts"
)

// Where the voters run no executors, their bandwidth limits the writes, and a root
// would send the whole log to each of its two children. So it sends each stream to
// one of them, which passes it to its sibling. See journal/log-bandwidth.md.

// sharesStreams reports whether the relays of this site do that. With three executors for each partition, they
// already send about as much as a root that feeds both, and one slow relay would delay the other.
func (t *relayTree) sharesStreams() bool {
	site := t.getSite(t.config.Self)
	return t.state.HasDedicatedVoters(site) && t.state.GetReplicaCount(site) <= 2
}

// findSibling returns the parent's other voter if the two should share the streams, or nil.
func (t *relayTree) findSibling() *peer {
	if t.parent == nil || !slices.Contains(t.state.Voters, t.config.Self) || !t.sharesStreams() {
		return nil
	}
	for _, id := range t.state.Voters {
		if p := t.detector.getPeer(id); p.status.Parent == t.parent.id && t.detector.isNeighbor(p) && t.state.IsActive(id) &&
			!p.report.Health.IsLeaving && p.report.Health.Lag < timeouts.Suspicion {
			return p
		}
	}
	return nil
}

// isSiblingSource reports whether a stream should come from the sibling. The voter with
// the lower ID relays the site's own stream, so the two are even while a site is down.
func (t *relayTree) isSiblingSource(index int) bool {
	// A sibling with another map may expect the stream from this process.
	return t.sibling != nil && (index == t.getSite(t.config.Self)) == (t.sibling.id < t.config.Self) && t.sibling.subscribers[index].Number == 0
}
