package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/roster"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// maxUnacknowledgedSize is the bytes of entries after which a voter responds to
// the leader at once, so that Raft's flow control stays open.
const maxUnacknowledgedSize = 1 << 20

// outbox holds what awaits the next packet to one peer.
type outbox struct {
	// isDue says that a packet must be sent when the current event ends.
	isDue bool
	// isUrgent says that one must be sent on the control traffic class.
	isUrgent bool
	// urgent goes on the control traffic class at once, appends on the log traffic class, and
	// responses with any packet.
	urgent, appends, responses []stream.Message
	gateGrant                  roster.GateGrant
	// verdicts go with any packet, and make one due at verdictsDueAt.
	verdicts      []addressedVerdicts
	verdictsDueAt time.Duration
}

// addSuperseding appends m to messages. Of two empty appends, or two append
// responses, the later one says more.
func addSuperseding(messages []stream.Message, m stream.Message) []stream.Message {
	return append(slices.DeleteFunc(messages, func(old stream.Message) bool {
		return old.Group == m.Group && old.Raft.GetType() == m.Raft.GetType() && len(old.Raft.GetEntries()) == 0
	}), m)
}

func (b *outbox) addAppend(m stream.Message) {
	b.appends = addSuperseding(b.appends, m)
	b.isDue = b.isDue || m.Raft.GetType() == raftpb.MsgSnap || len(m.Raft.GetEntries()) > 0
}

// queueMessage holds a Raft message for the next packet to its recipient.
func (t *relayTree) queueMessage(group int, m *raftpb.Message) {
	p := t.detector.getPeer(control.GetNodeID(m.GetTo()))
	box, queued := &p.outbox, stream.Message{Group: group, Raft: m}
	switch kind := m.GetType(); {
	case p == t.detector.self:
	case kind == raftpb.MsgHeartbeatResp:
		box.responses = append(box.responses, queued)
	case group == controlGroup:
		box.urgent = append(box.urgent, queued)
	case kind == raftpb.MsgApp && t.isRelayed(p, group, m):
	case kind == raftpb.MsgApp || kind == raftpb.MsgSnap:
		p.queueAppend(group, m)
	case kind == raftpb.MsgAppResp && t.canDelayResponse(group, m):
		box.responses = addSuperseding(box.responses, queued)
	default:
		box.urgent = append(box.urgent, queued)
	}
}

// canDelayResponse reports whether the leader can do without an append response
// for now: a notice commits its entries, and the leader is not probing this voter.
func (t *relayTree) canDelayResponse(index int, m *raftpb.Message) bool {
	s, notice := &t.streams[index], t.detector.self.status.Streams[index].Notice
	if m.GetReject() {
		s.responded = wal.Position{}
		return false
	}
	isNoticed := notice.Term == m.GetTerm() && notice.Index >= m.GetIndex()
	if isNoticed && s.responded.Term == m.GetTerm() && t.log.feeds[index].GetSize(s.responded.Index, m.GetIndex()) < maxUnacknowledgedSize {
		return true
	}
	s.responded = wal.Position{Index: m.GetIndex(), Term: m.GetTerm()}
	return false
}

// peerPackets holds the packets for the traffic classes to peer. Either may be nil.
type peerPackets struct {
	peer         *peer
	log, control *packet
}

// takePackets returns the packets that are due. heartbeat is nil between heartbeats.
func (t *relayTree) takePackets(heartbeat *report) (packets []peerPackets) {
	var descendants []status
	mustAnnounce := t.round.mustAnnounce
	t.round.mustAnnounce = false
	for _, p := range t.detector.peers {
		if p == t.detector.self {
			continue
		}
		t.releaseAppends(p)
		box, chunks := &p.outbox, t.cutChunks(p)
		needsControl := heartbeat != nil || len(box.urgent) > 0 || box.isUrgent
		box.isDue = box.isDue || len(box.verdicts) > 0 && t.now >= box.verdictsDueAt
		if !needsControl && !box.isDue && len(chunks) == 0 && (!mustAnnounce || !t.detector.isChild(p)) {
			if len(box.verdicts) > 0 {
				t.requestTickAt(box.verdictsDueAt)
			}
			continue
		}
		out, due := t.newPacket(p), peerPackets{peer: p}
		if t.isUpstream(p) {
			if descendants == nil {
				descendants = t.getDescendants()
			}
			out.Descendants = descendants
		}
		if !needsControl || len(chunks)+len(box.appends) > 0 {
			due.log = new(out)
			due.log.Raft, due.log.Chunks, box.responses = slices.Concat(box.appends, box.responses), chunks, nil
		}
		if needsControl {
			due.control = new(out)
			due.control.Raft, due.control.IsUrgent = slices.Concat(box.responses, box.urgent), box.isUrgent
		}
		cmp.Or(due.log, due.control).Verdicts = box.verdicts
		if heartbeat != nil {
			due.control.Report, due.control.State = t.detector.addRelayedHeartbeats(p, heartbeat), t.getStateFor(p)
			due.control.AbsenceEnds = p.getAbsenceEnds(t.now)
		}
		packets, *box = append(packets, due), outbox{}
	}
	return packets
}

// getStateFor returns the control state for a heartbeat to p, or nil. A large
// cluster's is tens of kilobytes, so only p's parent sends it at first, and then a random
// few of the others: a copy from each would delay the heartbeats that share the link.
func (t *relayTree) getStateFor(p *peer) []byte {
	const orphanHeartbeatCount, maxBytesPerHeartbeat = 3, 64 << 10
	if !t.detector.isLive(p) || p.mapVersion >= t.state.Version {
		p.outdatedCount = 0
		return nil
	}
	p.outdatedCount++
	if t.detector.isChild(p) {
		return t.consensus.controller.encodedState
	}
	senderShare := min(len(t.detector.peers)*len(t.consensus.controller.encodedState)/maxBytesPerHeartbeat, len(t.detector.peers)/3)
	if (p.status.Parent == 0 || p.outdatedCount > orphanHeartbeatCount) && (senderShare <= 1 || t.config.Random.IntN(senderShare) == 0) {
		return t.consensus.controller.encodedState
	}
	return nil
}

// newPacket returns the part of a packet to p that every packet has.
func (t *relayTree) newPacket(p *peer) packet {
	// Receivers order statuses by SentAt, and two events can read the same time.
	t.detector.self.status.Disk, t.detector.self.status.SentAt = t.detector.self.disk, max(t.now, t.detector.self.status.SentAt+1)
	out := packet{
		status: t.detector.self.status, BootSequence: t.consensus.disk.bootSequence, ToIncarnation: p.disk.Incarnation,
		Echo: p.echo, EchoDelay: t.now - p.echoedAt, LogTime: t.getLogTime(), ClockLead: t.clock.getLead(t.now), MapVersion: t.state.Version,
		Grant: p.granted, GateGrant: p.outbox.gateGrant, ShortGrant: p.shortGrants.issued,
		Stable: t.log.knownStable, Demand: t.log.demand, Highest: t.log.highest,
		HasCaughtUp: slices.ContainsFunc(t.consensus.groups[:], (*stream.Group).IsCaughtUp),
	}
	if p.rejectedIncarnation != 0 {
		out.ToIncarnation, out.IsRolledBack = p.rejectedIncarnation, true
		p.rejectedIncarnation = 0
	}
	for index := range out.Subscriptions {
		out.Subscriptions[index] = t.getSubscription(index, p)
	}
	return out
}
