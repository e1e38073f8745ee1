package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/roster"
	"tierstore.example/tierstore/internal/stream"
	"tierstore.example/tierstore/internal/wal"
)

// maxUnacknowledgedSize is the bytes of entries after which a voter responds to
// the leader at once, so that Raft's flow control stays open.
const maxUnacknowledgedSize = 1 << 20

// outbox holds what awaits the next packet to one peer.
type outbox struct {
	// isDue says that a packet must be sent when the current event ends.
	isDue bool
	// urgent goes on the control lane at once, appends on the log lane, and
	// responses with any packet.
	urgent, appends, responses []stream.Message
	gateGrant                  roster.GateGrant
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
func (r *Replica) queueMessage(group int, m *raftpb.Message) {
	p := r.getPeer(control.GetNodeID(m.GetTo()))
	box, queued := &p.outbox, stream.Message{Group: group, Raft: m}
	switch kind := m.GetType(); {
	case p == r.self:
	case kind == raftpb.MsgHeartbeatResp:
		box.responses = append(box.responses, queued)
	case group == controlGroup:
		box.urgent = append(box.urgent, queued)
	case kind == raftpb.MsgApp && r.isRelayed(p, group, m):
	case kind == raftpb.MsgApp || kind == raftpb.MsgSnap:
		p.queueAppend(group, m)
	case kind == raftpb.MsgAppResp && r.canDelayResponse(group, m):
		box.responses = addSuperseding(box.responses, queued)
	default:
		box.urgent = append(box.urgent, queued)
	}
}

// canDelayResponse reports whether the leader can do without an append response
// for now: a notice commits its entries, and the leader is not probing this voter.
func (r *Replica) canDelayResponse(index int, m *raftpb.Message) bool {
	s, notice := &r.streams[index], r.self.status.Streams[index].Notice
	if m.GetReject() {
		s.responded = wal.Position{}
		return false
	}
	isNoticed := notice.Term == m.GetTerm() && notice.Index >= m.GetIndex() || r.config.CommitMode == CommitOnRaft
	if isNoticed && s.responded.Term == m.GetTerm() && r.feeds[index].GetSize(s.responded.Index, m.GetIndex()) < maxUnacknowledgedSize {
		return true
	}
	s.responded = wal.Position{Index: m.GetIndex(), Term: m.GetTerm()}
	return false
}

// markProgressDue makes a packet due to every peer that needs this process's progress,
// in the commit modes that report it at ticks instead of rounds.
func (r *Replica) markProgressDue() {
	hasProgress := r.self.status.Streams != r.schedule.sentStreams
	r.schedule.sentStreams = r.self.status.Streams
	for _, p := range r.peers {
		box := &p.outbox
		r.releaseAppends(p)
		box.isDue = box.isDue || hasProgress && r.now-p.heardAt < time.Second || len(box.appends)+len(box.responses) > 0
	}
}

// sendPackets sends the packets that are due. heartbeat is nil between heartbeats.
func (r *Replica) sendPackets(heartbeat *report) {
	var descendants []status
	mustAnnounce := r.round.mustAnnounce
	r.round.mustAnnounce = false
	for _, p := range r.peers {
		box := &p.outbox
		if p == r.self || r.err != nil {
			continue
		}
		r.releaseAppends(p)
		chunks := r.cutChunks(p)
		needsControl := heartbeat != nil || len(box.urgent) > 0
		if !needsControl && !box.isDue && len(chunks) == 0 && (!mustAnnounce || !r.isChild(p)) {
			continue
		}
		out := r.newPacket(p)
		if r.isUpstream(p) {
			if descendants == nil {
				descendants = r.getDescendants()
			}
			out.Descendants = descendants
		}
		if !needsControl || len(chunks)+len(box.appends) > 0 {
			out.Raft, out.Chunks, box.responses = slices.Concat(box.appends, box.responses), chunks, nil
			if p == r.parent {
				out.Transactions = r.forwarder.takeHeld()
			}
			r.environment.Send(p.id, LaneLog, &message{Packet: out})
		}
		if needsControl {
			out.Raft, out.Chunks, out.Transactions = slices.Concat(box.responses, box.urgent), nil, nil
			if heartbeat != nil {
				out.Report = r.addSightings(p, heartbeat)
				out.State = r.getStateFor(p)
			}
			r.environment.Send(p.id, LaneControl, &message{Packet: out})
		}
		*box = outbox{}
	}
}

// getStateFor returns the control state for a heartbeat to p, or nil. A large
// cluster's is tens of kilobytes, so only p's parent sends it at first, and then a random
// few of the others: a copy from each would delay the heartbeats that share the link.
func (r *Replica) getStateFor(p *peer) []byte {
	const orphanHeartbeatCount, maxBytesPerHeartbeat = 3, 64 << 10
	if !r.isLive(p) || p.mapVersion >= r.state.Version {
		p.outdatedCount = 0
		return nil
	}
	if p.outdatedCount++; r.isChild(p) {
		return r.controller.encodedState
	}
	senderShare := min(len(r.peers)*len(r.controller.encodedState)/maxBytesPerHeartbeat, len(r.peers)/3)
	if (p.status.Parent == 0 || p.outdatedCount > orphanHeartbeatCount) && (senderShare <= 1 || r.config.Random.IntN(senderShare) == 0) {
		return r.controller.encodedState
	}
	return nil
}

// newPacket returns the part of a packet to p that every packet has.
func (r *Replica) newPacket(p *peer) *packet {
	// Receivers order statuses by SentAt, and two events can read the same time.
	r.self.status.Disk, r.self.status.SentAt = r.self.disk, max(r.now, r.self.status.SentAt+1)
	out := &packet{
		status: r.self.status, BootSequence: r.disk.bootSequence, ToIncarnation: p.disk.Incarnation,
		Echo: p.echo, EchoDelay: r.now - p.echoedAt, LogTime: r.getLogTime(r.now), MapVersion: r.state.Version,
		Grant: p.granted, GateRequest: r.getGateRequest(p), GateGrant: p.outbox.gateGrant,
		Stable: r.knownStable, Demand: r.demand, Highest: r.highest,
	}
	if p.rejectedIncarnation != 0 {
		out.ToIncarnation, out.IsRolledBack = p.rejectedIncarnation, true
		p.rejectedIncarnation = 0
	}
	for index := range out.Subscriptions {
		out.Subscriptions[index] = r.getSubscription(index, p)
	}
	return out
}
