package stream

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tierstore.example/tierstore/internal/base/timeouts"
)

// handover is a transfer of leadership in progress. All writes wait for it, and
// the library spends a round trip on learning that the successor has the whole
// log. So the leader sends the order to campaign at once, with its last index,
// and the successor holds the order until it has that entry.
type handover struct {
	// outgoing is the order that the next Process sends, or nil.
	outgoing *raftpb.Message
	// received is the order that this voter got at receivedAt, or nil.
	received   *raftpb.Message
	receivedAt time.Duration
	// eagerTerm is the term that this voter has led since electedAt, and
	// eagerIndex the last entry that sendEagerly has handled.
	eagerTerm, eagerIndex uint64
	electedAt             time.Duration
}

// eagerDuration covers the first round trip of a term.
const eagerDuration = 2 * timeouts.Heartbeat

// sendEagerly sends a new leader's entries to the voters that have yet to answer
// its first append. The library waits for that answer, although most logs match.
// A voter whose log does not match rejects them, which the leader ignores as stale.
func (g *Group) sendEagerly(now time.Duration, output *Output) {
	h := &g.election.handover
	if !g.IsLeader() || h.eagerTerm == g.hardState.Term && now-h.electedAt > eagerDuration {
		return
	}
	last := g.GetLast().Index
	if h.eagerTerm != g.hardState.Term {
		h.eagerTerm, h.eagerIndex, h.electedAt = g.hardState.Term, last, now
	}
	previous, found := g.GetPosition(h.eagerIndex)
	if h.eagerIndex == last || !found {
		return
	}
	h.eagerIndex = last
	g.node.WithProgress(func(voter uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateProbe && progress.Match == 0 && voter != g.config.ID {
			output.Messages = append(output.Messages, &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(g.config.ID), To: &voter, Term: new(g.hardState.Term), Commit: new(g.hardState.Commit),
				Index: new(previous.Index), LogTerm: new(previous.Term), Entries: g.GetEntries(previous.Index),
			})
		}
	})
}

// TransferLeadership hands the group to voter id if its log is nearly complete.
func (g *Group) TransferLeadership(id uint64) (isStarted bool) {
	last := g.GetLast().Index
	g.node.WithProgress(func(voter uint64, _ raft.ProgressType, progress tracker.Progress) {
		if voter == id && progress.State == tracker.StateReplicate && progress.Next > last {
			isStarted = true
		}
	})
	if isStarted {
		g.node.TransferLeader(id)
		g.election.handover.outgoing = &raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: new(g.config.ID), To: &id, Term: new(g.hardState.Term), Index: &last,
		}
	}
	return isStarted
}

// advanceHandover sends or obeys an order to campaign, and reports whether it did the latter.
func (g *Group) advanceHandover(now time.Duration, output *Output) bool {
	h := &g.election.handover
	g.sendEagerly(now, output)
	if h.outgoing != nil {
		output.Messages, h.outgoing = append(output.Messages, h.outgoing), nil
	}
	order := h.received
	if order == nil || g.GetLast().Index < order.GetIndex() {
		return false
	}
	// By then the leader has given up and appends again.
	h.received = nil
	if now-h.receivedAt > timeouts.Election+g.election.Tolerance {
		return false
	}
	g.election.campaignAt = now
	g.Deliver(order)
	return true
}

// CampaignWithoutPreVote starts an election as if the leader had ordered it, so voters that still follow the leader take part.
func (g *Group) CampaignWithoutPreVote(now time.Duration) {
	if g.IsCaughtUp() && g.IsVoter() && g.leader != 0 && !g.IsLeader() {
		g.election.campaignAt = now
		g.Deliver(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(g.leader), To: new(g.config.ID), Term: new(g.hardState.Term)})
	}
}

// StepDownFor makes a leader a follower, and orders voter id to campaign with the log that it has.
func (g *Group) StepDownFor(id uint64) {
	g.election.handover.outgoing = &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(g.config.ID), To: &id, Term: new(g.hardState.Term)}
	g.StepDown()
}
