package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// A voter suspects another within tens of milliseconds, and says so in its status. That evicts nobody. It
// reroutes packets and transactions, and permits a bypass and an election. See journal/short-leases.md.

// suspicion is a voter's report that Node is silent.
type suspicion struct {
	Node cluster.NodeID
	// Successor is the voter that should take over the streams of Node, or zero.
	Successor cluster.NodeID
	// Ends holds the end of the reporter's log in each stream when the suspicion began.
	Ends [streamCount]wal.Position
}

func (s *suspicion) Code(c *codec.Coder) {
	codec.Uint(c, &s.Node)
	codec.Uint(c, &s.Successor)
	for index := range s.Ends {
		s.Ends[index].Code(c)
	}
}

// findSuspicion returns the report of this peer about suspect, or nil.
func (p *peer) findSuspicion(suspect *peer) *suspicion {
	if index := slices.IndexFunc(p.status.Suspicions, func(s suspicion) bool { return s.Node == suspect.id }); index >= 0 {
		return &p.status.Suspicions[index]
	}
	return nil
}

// updateOwnSuspicions reports whether this process suspects other members than before.
func (d *failureDetector) updateOwnSuspicions(isSilent func(*peer) bool, newSuspicion func(*peer) suspicion) (hasChanged bool) {
	var suspicions []suspicion
	for _, id := range d.state.Voters {
		p := d.getPeer(id)
		previous := d.self.findSuspicion(p)
		switch {
		case p == d.self || d.state.GetMember(id) == nil:
		case previous != nil && p.heardAt <= p.suspectedAt:
			suspicions = append(suspicions, *previous)
		case isSilent(p):
			suspicions, p.suspectedAt = append(suspicions, newSuspicion(p)), d.now
		}
	}
	hasChanged = !slices.Equal(suspicions, d.self.status.Suspicions)
	if hasChanged {
		d.self.status.Suspicions = suspicions
	}
	return hasChanged
}

// listReporters returns the members that suspect p, and that this process does not suspect.
func (d *failureDetector) listReporters(p *peer) (reporters []*peer) {
	for _, id := range d.state.Voters {
		voter := d.getPeer(id)
		if voter.findSuspicion(p) != nil && (voter == d.self || d.isLive(voter) && d.state.IsActive(id) && d.self.findSuspicion(voter) == nil) {
			reporters = append(reporters, voter)
		}
	}
	return reporters
}

// isSuspectedBySiblings reports whether reporters has both other voters of the site of p, and this process does not hear p either.
func (d *failureDetector) isSuspectedBySiblings(p *peer, reporters []*peer) bool {
	count := 0
	for _, reporter := range reporters {
		if d.getSite(reporter.id) == d.getSite(p.id) {
			count++
		}
	}
	return count >= 2 && d.now-p.heardAt >= timeouts.ShortSilence
}

// isSuspectedWithoutSiblings reports whether a member suspects the sibling p of this voter, which has missed a heartbeat
// here too. Outside the roster this voter forms no suspicion of its own, so p can never be suspected by its siblings.
func (d *failureDetector) isSuspectedWithoutSiblings(p *peer, reporters []*peer) bool {
	return len(reporters) > 0 && !d.state.IsActive(d.config.Self) && slices.Contains(d.state.Voters, d.config.Self) &&
		d.getSite(p.id) == d.getSite(d.config.Self) && d.now-p.heardAt >= timeouts.Heartbeat+timeouts.ShortSilence
}

// updateSuspects sets isDoubted and isSuspected of each peer, and reports whether the latter has changed for any.
func (d *failureDetector) updateSuspects() (hasChanged bool) {
	d.hasDoubts = false
	hasSuspicions := slices.ContainsFunc(d.peers, func(p *peer) bool { return len(p.status.Suspicions) > 0 })
	for _, p := range d.peers {
		var reporters []*peer
		if hasSuspicions && p != d.self && slices.Contains(d.state.Voters, p.id) {
			reporters = d.listReporters(p)
		}
		isSuspected := slices.Contains(reporters, d.self) || d.isSuspectedBySiblings(p, reporters) || d.isSuspectedWithoutSiblings(p, reporters)
		hasChanged = hasChanged || isSuspected != p.isSuspected
		p.isDoubted, p.isSuspected = len(reporters) > 0, isSuspected
		d.hasDoubts = d.hasDoubts || p.isDoubted
	}
	return hasChanged
}

// isAlone reports whether this voter suspects both its siblings, and suspects each other voter
// of the roster or has not heard it since heardSince.
func (d *failureDetector) isAlone(heardSince time.Duration) bool {
	siblingCount := 0
	for _, id := range d.state.Voters {
		if id == d.config.Self || d.state.GetMember(id) == nil {
			continue
		}
		p, isSibling := d.getPeer(id), d.getSite(id) == d.getSite(d.config.Self)
		if d.self.findSuspicion(p) == nil && (isSibling || p.heardAt >= heardSince) {
			return false
		}
		if isSibling {
			siblingCount++
		}
	}
	return siblingCount == control.VotersPerSite-1
}

// listSuspects returns the nodes with isSuspected.
func (d *failureDetector) listSuspects() (suspects []cluster.NodeID) {
	for _, p := range d.peers {
		if p.isSuspected {
			suspects = append(suspects, p.id)
		}
	}
	return suspects
}

// GetSuspects returns the voters that have just fallen silent. It takes no lock, and the caller must not modify them.
func (r *readService) GetSuspects() []cluster.NodeID { return r.serving.Load().suspects }
