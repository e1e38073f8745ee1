package replica

import "slices"

// isAdjacent reports whether this process and p exchange a packet in each round.
func (t *relayTree) isAdjacent(p *peer) bool {
	return p == t.parent || p.status.Parent == t.config.Self || t.parent == nil && p.status.Parent == 0
}

// notifyOfSuspicions sends this process's status at once to the voters and to the processes of its site.
func (t *relayTree) notifyOfSuspicions() {
	for _, p := range t.detector.peers {
		if t.detector.isLive(p) && (slices.Contains(t.state.Voters, p.id) || t.getSite(p.id) == t.getSite(t.config.Self)) {
			p.outbox.isUrgent = true
		}
	}
}

// notifyRoots sends this process's status at once to the processes that compute the stable timestamp.
func (t *relayTree) notifyRoots() {
	for _, p := range t.detector.peers {
		if p.status.Parent == 0 && t.detector.isLive(p) {
			p.outbox.isUrgent = true
		}
	}
}

// avoidSuspects moves this process away from a suspected parent, sibling or other source of entries.
func (t *relayTree) avoidSuspects() {
	t.chooseParent()
	if t.sibling != nil && t.sibling.isSuspected {
		t.sibling = nil
	}
	for index := range t.streams {
		if s := &t.streams[index]; s.source != nil && s.source.isSuspected && !t.followParent(index) {
			s.source = nil
		}
	}
}
