package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// The processes of a site form a relay tree. Its root leads a stream, the root's
// children are the site's other voters, and theirs are the processes that do not
// vote. Entries and the stable timestamp go down, statuses go up, and only roots
// exchange them across sites. The tree affects speed alone: every process also
// sends its status to every other at each heartbeat. See journal/relay-tree.md.

const (
	// maxRelayedSize bounds the relayed bytes that await a voter's disk (I8).
	maxRelayedSize = 16 << 20
	// Where a large site has two voters left, the root feeds one in childCountPerRootChild
	// of the other processes, which evens out the bytes that the two send.
	childCountPerRootChild = 12
)

// relayTree is this process's position in the tree, its subscriptions, and its packets to all peers.
type relayTree struct {
	*event
	detector   *failureDetector
	log        *mergedLog
	consensus  *consensus
	partitions *partitionSet

	// parent is the process that relays the streams to this one, or nil. sibling,
	// if not nil, does so for some of the streams.
	parent, sibling *peer
	// moveCount counts the changes of parent that peers have caused since the last heartbeat.
	moveCount int
	// avoided is a gate that did not answer. It is no parent before avoidedUntil.
	avoided      cluster.NodeID
	avoidedUntil time.Duration
	streams      [streamCount]streamState
	round        round
	verdictRelay verdictRelay
	// isSiteRecovering holds from when a partition has no ready executor in this site until all of the site's are ready.
	isSiteRecovering bool
}

// isFedByTree reports whether a stream comes from the parent or the sibling.
func (t *relayTree) isFedByTree(index int) bool {
	source := t.streams[index].source
	return source != nil && (source == t.parent || source == t.sibling)
}

// isUpstream reports whether p gets this process's status at each round.
func (t *relayTree) isUpstream(p *peer) bool {
	if t.parent != nil {
		return p == t.parent || t.now < p.holdsUntil
	}
	return p.status.Parent == 0 && t.now-p.heardAt < time.Second || t.now < p.holdsUntil
}

// findParent returns the process that should relay to this one, or nil.
func (t *relayTree) findParent() *peer {
	if t.state.Version == 0 || t.consensus.leadsStream() {
		return nil
	}
	if !slices.Contains(t.state.Voters, t.config.Self) {
		return t.findVoterParent()
	}
	for offset := range streamCount {
		index := (max(t.getSite(t.config.Self), 0) + offset) % streamCount
		if leader, _ := t.consensus.findLeader(index); t.detector.isNeighbor(leader) && leader.status.Parent == 0 {
			return leader
		}
	}
	return nil
}

// findVoterParent spreads the processes that do not vote over the voters of their
// site. It avoids the root, which has the most to send, unless one voter would feed them all.
func (t *relayTree) findVoterParent() *peer {
	var candidates []*peer
	for _, id := range t.state.Voters {
		if p := t.detector.getPeer(id); t.detector.isNeighbor(p) && t.state.IsActive(id) && !p.report.Health.IsLeaving && p.status.Parent != t.config.Self {
			candidates = append(candidates, p)
		}
	}
	isRoot := func(p *peer) bool { return p.status.Parent == 0 }
	for _, isUnsuitable := range []func(*peer) bool{t.detector.isGated, t.isAvoided} {
		if suitable := slices.DeleteFunc(slices.Clone(candidates), isUnsuitable); len(suitable) > 0 {
			candidates = suitable
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	rank := t.getRank()
	prefersRoot := len(candidates) == 2 && rank%childCountPerRootChild == 0 &&
		t.state.HasDedicatedVoters(t.getSite(t.config.Self))
	preferred := slices.DeleteFunc(slices.Clone(candidates), func(p *peer) bool { return isRoot(p) != prefersRoot })
	if len(preferred) > 0 {
		candidates = preferred
	}
	return candidates[rank%len(candidates)]
}

// getRank returns the number of metadata nodes of this site that do not vote and
// have a lower ID.
func (t *relayTree) getRank() (rank int) {
	for _, p := range t.detector.peers {
		if p.id < t.config.Self && t.getSite(p.id) == t.getSite(t.config.Self) && !slices.Contains(t.state.Voters, p.id) {
			rank++
		}
	}
	return rank
}

// followTreeChange reacts to a peer's new parent. Two processes with different maps
// can choose each other and retreat in turn, and every move is sent to all peers,
// so further moves wait for the heartbeat.
func (t *relayTree) followTreeChange() {
	const maxMoveCount = 4
	if previous := t.parent; t.moveCount < maxMoveCount {
		t.chooseParent()
		if t.parent != previous {
			t.moveCount++
		}
	}
}

// chooseParent moves this process in the tree if necessary, and tells all peers.
func (t *relayTree) chooseParent() {
	previous, previousSibling := t.parent, t.sibling
	t.parent = t.findParent()
	if t.parent == previous {
		return
	}
	var id cluster.NodeID
	if t.parent != nil {
		id = t.parent.id
	}
	t.detector.self.status.Parent, t.sibling = id, nil
	for index := range t.streams {
		if s := &t.streams[index]; !t.followParent(index) && (s.source == previous || s.source == previousSibling) {
			s.source = nil
		}
	}
	for _, p := range t.detector.peers {
		p.outbox.isDue = p.outbox.isDue || t.detector.isLive(p)
	}
}

// getDescendants returns the statuses that this process forwards upstream. Those
// of gated members matter only to their gates, which get them directly.
func (t *relayTree) getDescendants() (statuses []status) {
	for _, p := range t.detector.peers {
		if p == t.detector.self || p.status.Parent == 0 || !t.detector.isLive(p) || t.detector.isGated(p) {
			continue
		}
		if index, found := t.detector.findPeer(p.status.Parent); found && (t.detector.peers[index] == t.detector.self || t.detector.peers[index].status.Parent == t.config.Self) {
			statuses = append(statuses, p.status)
		}
	}
	return statuses
}

// isRelayed reports whether p gets the entries of a leader's append from its
// parent. Dropping the append is always safe, because Raft tolerates loss.
func (t *relayTree) isRelayed(p *peer, index int, m *raftpb.Message) bool {
	relayed, feed := p.status.Streams[index].RelayedIndex, t.log.feeds[index]
	if relayed == 0 || m.GetLogTerm() != m.GetTerm() || m.GetIndex()+uint64(len(m.GetEntries())) <= relayed {
		return false
	}
	if missing := feed.GetEntry(relayed + 1); missing != nil {
		return min(t.getLogTime()-missing.Timestamp.GetLogTime(),
			t.detector.getSilence(p.relayedAt[index])) < timeouts.Relay
	}
	return relayed >= feed.GetLast().Index
}

// isAvoided reports whether p recently left a request for a lease unanswered.
func (t *relayTree) isAvoided(p *peer) bool {
	return p.id == t.avoided && t.now < t.avoidedUntil
}
