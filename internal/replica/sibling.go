package replica

import (
	"slices"

	"tierstore.example/tierstore/internal/control"
)

// Where the voters run no executors, their bandwidth limits the writes, and a root
// would send the whole log to each of its two children. So it sends each stream to
// one of them, which passes it to its sibling. See journal/log-bandwidth.md.

// findSibling returns the parent's other voter if the two should share the streams, or nil.
func (r *Replica) findSibling() *peer {
	if r.parent == nil || !slices.Contains(r.state.Voters, r.config.Self) || !r.state.HasDedicatedVoters(r.getSite(r.config.Self)) {
		return nil
	}
	for _, id := range r.state.Voters {
		if p := r.getPeer(id); p.status.Parent == r.parent.id && r.isNeighbor(p) && r.state.IsActive(id) &&
			!p.report.Health.IsLeaving && p.report.Health.Lag < control.SuspicionTimeout {
			return p
		}
	}
	return nil
}

// isSiblingSource reports whether a stream should come from the sibling. The voter with
// the lower ID relays the site's own stream, so the two are even while a site is down.
func (r *Replica) isSiblingSource(index int) bool {
	// A sibling with another map may expect the stream from this process.
	return r.sibling != nil && (index == r.getSite(r.config.Self)) == (r.sibling.id < r.config.Self) && r.sibling.subscribers[index].Number == 0
}
