package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/roster"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// failureDetector knows which process runs on each node, whether it answers, and whether its disk has been rolled back.
type failureDetector struct {
	*event
	// self is this process as a peer, and peers is sorted by ID and includes it.
	self  *peer
	peers []*peer
	// knownDisks holds the progress of the peers' disks, oldest disk first.
	knownDisks []wal.Disk
	// isKnownDirty says that the write-ahead log lacks a change of knownDisks.
	isKnownDirty bool
	// hasAcceptedOlderDisk says that the last acceptSender took a peer back from an older disk than knownDisks had.
	hasAcceptedOlderDisk bool
	// heartbeats holds the last heartbeat of each node without the metadata role.
	heartbeats map[cluster.NodeID]control.Observation
	stalls     control.StallMeter
	// tolerance is added to every timeout while the cluster is starved of CPU.
	tolerance time.Duration
	// hasDoubts says that some peer has isDoubted.
	hasDoubts bool
}

func newFailureDetector(e *event) *failureDetector {
	d := &failureDetector{event: e, heartbeats: make(map[cluster.NodeID]control.Observation)}
	d.self = d.getPeer(e.config.Self)
	d.addPeers()
	return d
}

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
	// isBootstrapped says that the process has a cluster's map or disk. It is known even if the process cannot be answered.
	isBootstrapped bool
	// reportLogTime is the log time at which the peer sent report.
	reportLogTime time.Duration
	// probedAt is the time at which this process sent the last linkProbe that the peer answered.
	probedAt time.Duration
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
	absence    absence

	shortGrants shortGrants
	renewal     renewal
	// isDoubted says that some voter suspects the peer, and isSuspected that this process does or believes its siblings.
	isDoubted, isSuspected bool
	// suspectedAt is the start of this process's own last suspicion.
	suspectedAt time.Duration
}

func (d *failureDetector) findPeer(id cluster.NodeID) (int, bool) {
	return slices.BinarySearchFunc(d.peers, id, func(p *peer, id cluster.NodeID) int { return int(p.id) - int(id) })
}

func (d *failureDetector) getPeer(id cluster.NodeID) *peer {
	index, found := d.findPeer(id)
	if !found {
		// The first silence counts from now, and exceeds no timeout yet.
		d.peers = slices.Insert(slices.Clone(d.peers), index, &peer{id: id, echoedAt: d.now})
	}
	return d.peers[index]
}

// addPeers makes peers match the metadata nodes of the map.
func (d *failureDetector) addPeers() {
	for _, node := range d.state.Nodes {
		if node.Metadata {
			d.getPeer(node.ID)
		}
	}
	d.peers = slices.DeleteFunc(slices.Clone(d.peers), func(p *peer) bool {
		return p != d.self && slices.Contains(d.state.RemovedNodes, p.id)
	})
}

func (d *failureDetector) isLive(p *peer) bool {
	return p.report != nil && d.getSilence(p.heardAt) < timeouts.Suspicion
}

// isConnected adds to isLive that p hears this process, and so can answer it.
func (d *failureDetector) isConnected(p *peer) bool {
	return d.isLive(p) && p.report.Health.GetSilence(d.config.Self) == 0
}

// findNearest returns the connected peers that satisfy isSuitable, nearest first.
func (d *failureDetector) findNearest(isSuitable func(*peer) bool) (found []*peer) {
	for _, p := range d.peers {
		if d.isConnected(p) && isSuitable(p) {
			found = append(found, p)
		}
	}
	slices.SortStableFunc(found, func(a, b *peer) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	return found
}

// acceptSender checks the sender's disk and tracks its incarnation.
func (d *failureDetector) acceptSender(p *peer, received *packet) bool {
	d.hasAcceptedOlderDisk = false
	// Incarnations have no order, so a late packet may have displaced the running
	// process. Its packets count again once the supposed successor is silent.
	isLate := received.Disk.Incarnation == p.previousIncarnation && d.now-p.echoedAt < timeouts.Suspicion
	if isLate || control.GetNodeID(received.Disk.ID) != p.id {
		return false
	}
	if !d.checkDisk(received.Disk, received.BootSequence) {
		if !received.HasCaughtUp || p.disk.Incarnation != 0 && d.now-p.echoedAt < timeouts.Suspicion {
			p.rejectedIncarnation = received.Disk.Incarnation
			return false
		}
		// Its log now holds writes of the current quorum. If that has replaced committed entries, their
		// voters stop with ErrDiverged, and discarding this log as well could leave no quorum for ever.
		d.config.Logger.Warn("a node has rejoined from an older disk than this node remembers", "peer", p.id)
		d.checkDisk(received.Disk, math.MaxUint64)
		d.hasAcceptedOlderDisk = true
	}
	if p.disk.Incarnation != received.Disk.Incarnation {
		*p = peer{
			id: p.id, previousIncarnation: p.disk.Incarnation, heardAt: p.heardAt, roundTrip: p.roundTrip, eligibleAt: d.now,
			absence: p.absence, isDoubted: p.isDoubted, isSuspected: p.isSuspected,
		}
	}
	if p.absence.incarnation == received.Disk.Incarnation {
		// The process was only silent, and may acknowledge further entries.
		p.absence = absence{}
	}
	p.disk = received.Disk
	return true
}

// alignLogClock estimates the peer's log time, so that leaders stamp alike.
func (d *failureDetector) alignLogClock(p *peer, received *packet) {
	const window, maxDelay, margin = 10 * time.Second, 50 * time.Millisecond, 200 * time.Microsecond
	if sample := d.now - received.Echo - received.EchoDelay; received.Echo != 0 && (p.roundTripAt == 0 || sample < p.roundTrip || d.now-p.roundTripAt > window) {
		p.roundTrip, p.roundTripAt = max(sample, 1), d.now
	}
	d.clock.adoptEstimate(d.now, received.LogTime+min(p.roundTrip/2, maxDelay)-margin, received.LogTime-received.ClockLead)
}

// maxDisksPerNode is the number of a peer's disks that are remembered.
const maxDisksPerNode = 4

// checkDisk remembers a peer's progress, and returns false if the peer started
// from less than an earlier process on the same disk had reported (H21).
func (d *failureDetector) checkDisk(disk wal.Disk, bootSequence uint64) bool {
	index := slices.IndexFunc(d.knownDisks, func(known wal.Disk) bool { return known.ID == disk.ID })
	if index < 0 {
		var siblings []int
		for index, known := range d.knownDisks {
			if control.GetNodeID(known.ID) == control.GetNodeID(disk.ID) {
				siblings = append(siblings, index)
			}
		}
		if len(siblings) >= maxDisksPerNode {
			d.knownDisks = slices.Delete(d.knownDisks, siblings[0], siblings[0]+1)
		}
		d.knownDisks, d.isKnownDirty = append(d.knownDisks, disk), true
		return true
	}
	known := &d.knownDisks[index]
	if known.Incarnation != disk.Incarnation && bootSequence < known.Sequence {
		return false
	}
	if known.Incarnation != disk.Incarnation || known.Sequence < disk.Sequence {
		*known, d.isKnownDirty = disk, true
	}
	return true
}

func (d *failureDetector) isGated(p *peer) bool {
	member := d.state.GetMember(p.id)
	return member != nil && member.IsGated
}

// isNeighbor reports whether p is another process of this site that answers.
func (d *failureDetector) isNeighbor(p *peer) bool {
	return p != nil && p != d.self && d.isConnected(p) && !p.isSuspected && d.getSite(p.id) == d.getSite(d.config.Self)
}

func (d *failureDetector) isChild(p *peer) bool {
	return p.status.Parent == d.config.Self && d.isLive(p)
}
