package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/stream"
)

// The processes of a site form a relay tree. Its root leads a stream, the root's
// children are the site's other voters, and theirs are the processes that do not
// vote. Entries and the stable timestamp go down, statuses go up, and only roots
// exchange them across sites. The tree affects speed alone: every process also
// sends its status to every other at each heartbeat. See journal/relay-tree.md.

const (
	// relayTimeout is the time for which a voter may lack an entry and gain none
	// before the leader stops relying on its parent. A relay that is merely slow is
	// kept, because sending everything twice would slow it further.
	relayTimeout = 250 * time.Millisecond
	// maxRelayedSize bounds the relayed bytes that await a voter's disk (I8).
	maxRelayedSize = 16 << 20
)

func (r *Replica) leadsStream() bool {
	return slices.ContainsFunc(r.groups[:streamCount], (*stream.Group).IsLeader)
}

// isNeighbor reports whether p is another process of this site that answers.
func (r *Replica) isNeighbor(p *peer) bool {
	return p != nil && p != r.self && r.isConnected(p) && r.getSite(p.id) == r.getSite(r.config.Self)
}

func (r *Replica) isChild(p *peer) bool { return p.status.Parent == r.config.Self && r.isLive(p) }

// isUpstream reports whether p gets this process's status at each round.
func (r *Replica) isUpstream(p *peer) bool {
	if r.parent != nil {
		return p == r.parent || r.now < p.holdsUntil
	}
	return p.status.Parent == 0 && r.now-p.heardAt < time.Second || r.now < p.holdsUntil
}

// findParent returns the process that should relay to this one, or nil.
func (r *Replica) findParent() *peer {
	if r.state.Version == 0 || r.groups[controlGroup] == nil || r.leadsStream() {
		return nil
	}
	if !slices.Contains(r.state.Voters, r.config.Self) {
		return r.findVoterParent()
	}
	for offset := 0; offset < streamCount && r.config.CommitMode == CommitOnReceipt; offset++ {
		index := (max(r.getSite(r.config.Self), 0) + offset) % streamCount
		if leader, _ := r.findLeader(index); r.isNeighbor(leader) && leader.status.Parent == 0 {
			return leader
		}
	}
	return nil
}

// findVoterParent spreads the processes that do not vote over the voters of their
// site. It avoids the root, which has the most to send.
func (r *Replica) findVoterParent() *peer {
	var candidates []*peer
	for _, id := range r.state.Voters {
		if p := r.getPeer(id); r.isNeighbor(p) && r.state.IsActive(id) && !p.report.Health.IsLeaving && p.status.Parent != r.config.Self {
			candidates = append(candidates, p)
		}
	}
	isRoot := func(p *peer) bool { return p.status.Parent == 0 }
	for _, isUnsuitable := range []func(*peer) bool{r.isGated, r.isAvoided, isRoot} {
		if suitable := slices.DeleteFunc(slices.Clone(candidates), isUnsuitable); len(suitable) > 0 {
			candidates = suitable
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[r.getRank()%len(candidates)]
}

// getRank returns the number of metadata nodes of this site that do not vote and
// have a lower ID.
func (r *Replica) getRank() (rank int) {
	for _, p := range r.peers {
		if p.id < r.config.Self && r.getSite(p.id) == r.getSite(r.config.Self) && !slices.Contains(r.state.Voters, p.id) {
			rank++
		}
	}
	return rank
}

// followTreeChange reacts to a peer's new parent. Two processes with different maps
// can choose each other and retreat in turn, and every move is sent to all peers,
// so further moves wait for the heartbeat.
func (r *Replica) followTreeChange() {
	const maxMoveCount = 4
	if previous := r.parent; r.moveCount < maxMoveCount {
		if r.chooseParent(); r.parent != previous {
			r.moveCount++
		}
	}
}

// chooseParent moves this process in the tree if necessary, and tells all peers.
func (r *Replica) chooseParent() {
	previous, previousSibling := r.parent, r.sibling
	if r.parent = r.findParent(); r.parent == previous {
		return
	}
	var id cluster.NodeID
	if r.parent != nil {
		id = r.parent.id
	}
	r.self.status.Parent, r.sibling = id, nil
	for index := range r.streams {
		if s := &r.streams[index]; !r.followParent(index) && (s.source == previous || s.source == previousSibling) {
			s.source = nil
		}
	}
	for _, p := range r.peers {
		p.outbox.isDue = p.outbox.isDue || r.isLive(p)
	}
}

// getDescendants returns the statuses that this process forwards upstream. Those
// of gated members matter only to their gates, which get them directly.
func (r *Replica) getDescendants() (statuses []status) {
	for _, p := range r.peers {
		if p == r.self || p.status.Parent == 0 || !r.isLive(p) || r.isGated(p) {
			continue
		}
		if index, found := r.findPeer(p.status.Parent); found && (r.peers[index] == r.self || r.peers[index].status.Parent == r.config.Self) {
			statuses = append(statuses, p.status)
		}
	}
	return statuses
}

// handleDescendants records forwarded statuses of the incarnations whose disks
// this process has checked.
func (r *Replica) handleDescendants(statuses []status) {
	for offset := range statuses {
		forwarded := &statuses[offset]
		index, found := r.findPeer(control.GetNodeID(forwarded.Disk.ID))
		if !found {
			continue
		}
		// A disk must be remembered at no fewer writes than its notices stand for (H21).
		if p := r.peers[index]; p != r.self && p.disk.Incarnation == forwarded.Disk.Incarnation && r.checkDisk(forwarded.Disk, 0) {
			r.handleStatus(p, forwarded)
		}
	}
}

// refillVoter passes the local voter the entries that the parent or the sibling has relayed.
func (r *Replica) refillVoter(index int) {
	group, feed, progress := r.groups[index], r.feeds[index], &r.self.status.Streams[index]
	progress.RelayedIndex = 0
	if source := r.streams[index].source; source == nil || source != r.parent && source != r.sibling || !group.IsVoter() || group.IsLeader() {
		return
	}
	last, end := group.GetLast(), feed.GetLast().Position
	if leader, term := group.GetLeader(); leader == 0 || end.Term != term || !feed.Contains(last) || !feed.IsCompleteAfter(last.Index) ||
		int64(r.disk.queuedSize)+feed.GetSize(last.Index, end.Index) > maxRelayedSize {
		return
	}
	if last.Index < end.Index {
		group.AppendRelayed(feed.GetEntries(last.Index), feed.GetCommitted().Index)
		r.processGroup(index)
	}
	progress.RelayedIndex = group.GetLast().Index
}

// isRelayed reports whether p gets the entries of a leader's append from its
// parent. Dropping the append is always safe, because Raft tolerates loss.
func (r *Replica) isRelayed(p *peer, index int, m *raftpb.Message) bool {
	relayed, feed := p.status.Streams[index].RelayedIndex, r.feeds[index]
	if relayed == 0 || m.GetLogTerm() != m.GetTerm() || m.GetIndex()+uint64(len(m.GetEntries())) <= relayed {
		return false
	}
	if missing := feed.GetEntry(relayed + 1); missing != nil {
		return min(r.getLogTime(r.now)-missing.Timestamp.GetLogTime(), r.getSilence(p.relayedAt[index])) < relayTimeout
	}
	return relayed >= feed.GetLast().Index
}
