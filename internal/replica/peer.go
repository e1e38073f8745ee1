package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/roster"
	"tierstore.example/tierstore/internal/wal"
)

// peer is what this process knows about a metadata process.
type peer struct {
	id   cluster.NodeID
	disk wal.Disk
	// previousIncarnation identifies late packets, and rejectedIncarnation a
	// process on a rolled-back disk.
	previousIncarnation, rejectedIncarnation uint64
	// heardAt is the arrival of the last packet addressed to this incarnation.
	heardAt time.Duration
	// echo is the SentAt of the newest packet, which arrived at echoedAt.
	echo, echoedAt time.Duration
	// roundTrip is the lowest sample since roundTripAt.
	roundTrip, roundTripAt time.Duration
	mapVersion             uint64
	report                 *report
	reportSentAt           time.Duration
	status                 status
	receipts               roster.Receipts
	granted, received      roster.Grant
	// subscribers holds the peer's subscriptions to this process's feeds.
	subscribers [streamCount]subscriber
	catchUps    [streamCount]catchUp
	outbox      outbox
	// relayedAt holds the last time at which the peer's RelayedIndex changed.
	relayedAt [streamCount]time.Duration
	// holdsUntil is the time until which the peer, as a gate, may await this process's receipts.
	holdsUntil time.Duration
	// outdatedCount counts the heartbeats for which the peer has had an older map.
	outdatedCount int
	// eligibleAt is the last heartbeat at which the peer could not take over a group.
	eligibleAt time.Duration
}

func (r *Replica) findPeer(id cluster.NodeID) (int, bool) {
	return slices.BinarySearchFunc(r.peers, id, func(p *peer, id cluster.NodeID) int { return int(p.id) - int(id) })
}

func (r *Replica) getPeer(id cluster.NodeID) *peer {
	index, found := r.findPeer(id)
	if !found {
		// The first silence counts from now, and exceeds no timeout yet.
		r.peers = slices.Insert(slices.Clone(r.peers), index, &peer{id: id, echoedAt: r.now})
	}
	return r.peers[index]
}

// addPeers makes peers match the metadata nodes of the map.
func (r *Replica) addPeers() {
	for _, node := range r.state.Nodes {
		if node.Metadata {
			r.getPeer(node.ID)
		}
	}
	r.peers = slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool {
		return p != r.self && slices.Contains(r.state.RemovedNodes, p.id)
	})
}

func (r *Replica) isLive(p *peer) bool {
	return p.report != nil && r.getSilence(p.heardAt) < control.SuspicionTimeout
}

// isConnected adds to isLive that p hears this process, and so can answer it.
func (r *Replica) isConnected(p *peer) bool {
	return r.isLive(p) && p.report.Health.GetSilence(r.config.Self) == 0
}

// getSite returns the site of node, or -1 if the map lacks it.
func (r *Replica) getSite(id cluster.NodeID) int {
	if node := r.state.GetNode(id); node != nil {
		return node.Site
	}
	return -1
}

// findNearest returns the connected peers that satisfy isSuitable, nearest first.
func (r *Replica) findNearest(isSuitable func(*peer) bool) (found []*peer) {
	for _, p := range r.peers {
		if r.isConnected(p) && isSuitable(p) {
			found = append(found, p)
		}
	}
	slices.SortStableFunc(found, func(a, b *peer) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	return found
}

// acceptSender checks the sender's disk and tracks its incarnation.
func (r *Replica) acceptSender(p *peer, received *packet) bool {
	// Incarnations have no order, so a late packet may have displaced the running
	// process. Its packets count again once the supposed successor is silent.
	isLate := received.Disk.Incarnation == p.previousIncarnation && r.now-p.echoedAt < control.SuspicionTimeout
	if isLate || control.GetNodeID(received.Disk.ID) != p.id {
		return false
	}
	if !r.checkDisk(received.Disk, received.BootSequence) {
		p.rejectedIncarnation = received.Disk.Incarnation
		return false
	}
	if p.disk.Incarnation != received.Disk.Incarnation {
		*p = peer{id: p.id, previousIncarnation: p.disk.Incarnation, heardAt: p.heardAt, roundTrip: p.roundTrip, eligibleAt: r.now}
	}
	p.disk = received.Disk
	return true
}

// alignLogClock estimates the peer's log time, so that leaders stamp alike.
func (r *Replica) alignLogClock(p *peer, received *packet) {
	const window, maxDelay, margin = 10 * time.Second, 50 * time.Millisecond, 200 * time.Microsecond
	if sample := r.now - received.Echo - received.EchoDelay; received.Echo != 0 && (p.roundTripAt == 0 || sample < p.roundTrip || r.now-p.roundTripAt > window) {
		p.roundTrip, p.roundTripAt = max(sample, 1), r.now
	}
	r.advanceLogClock(received.LogTime + min(p.roundTrip/2, maxDelay) - margin)
}

func (r *Replica) handlePacket(p *peer, received *packet) {
	isAddressed := received.ToIncarnation == r.self.disk.Incarnation
	if isAddressed && received.IsRolledBack {
		r.stop(fmt.Errorf("node %d remembers more than the %d writes in %s: %w", p.id, r.disk.bootSequence, r.config.LogDirectory, ErrRolledBack))
		return
	}
	if !r.acceptSender(p, received) {
		return
	}
	isNewest := received.SentAt > p.echo
	if isNewest {
		p.echo, p.echoedAt = received.SentAt, r.now
	}
	// Until the sender has checked this disk, it may assume entries that are lost.
	if !isAddressed {
		return
	}
	p.heardAt = r.now
	r.alignLogClock(p, received)
	if len(received.State) > 0 && received.MapVersion > r.state.Version {
		r.adoptState(received.State)
	}
	r.demand, r.highest = max(r.demand, received.Demand), max(r.highest, received.Highest)
	r.advanceLogClock(r.highest.GetLogTime())
	r.raiseStable(received.Stable)
	if isNewest {
		p.mapVersion = received.MapVersion
		p.updateSubscribers(&received.Subscriptions)
	}
	r.handleStatus(p, &received.status)
	r.handleDescendants(received.Descendants)
	if received.Grant.RequestedAt > p.received.RequestedAt {
		p.received = received.Grant
		r.renewLease()
	}
	if received.Report != nil && received.SentAt > p.reportSentAt {
		p.reportSentAt = received.SentAt
		r.handleReport(p, received.Report)
	}
	for _, m := range received.Raft {
		if m.Group >= 0 && m.Group < groupCount && m.Raft.GetFrom() == p.disk.ID {
			if r.groups[m.Group].HasLostEntries(m.Raft) {
				r.stop(fmt.Errorf("node %d has an acknowledgement of entry %d of group %d: %w", p.id, m.Raft.GetCommit(), m.Group, ErrRolledBack))
				return
			}
			r.groups[m.Group].Step(r.now, m.Raft)
		}
	}
	for index := range received.Chunks {
		r.handleChunk(p, &received.Chunks[index])
	}
	r.passTransactions(received.Transactions, true)
	r.handleGateGrant(received.GateGrant)
	if isNewest {
		r.handleGateRequest(p, received)
	}
	r.advance()
}

func (r *Replica) handleReport(p *peer, received *report) {
	p.report = received
	r.grantLease(p, received.Request)
	r.recordSightings(received.Sightings)
	r.publishRoute()
	// Writes are refused until a report lets the log be truncated.
	if p != r.self && r.serving.Load().isLogFull {
		r.truncateLogs()
		r.publishServing()
	}
}
