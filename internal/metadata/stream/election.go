package stream

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// Elections are timed here, not by the Raft library: its timeouts come from an
// unseeded generator, and nine random timers split the vote too often.
const (
	// quorumTickCount is the number of ticks for which a leader may lack a quorum.
	quorumTickCount = int(timeouts.Election/timeouts.Heartbeat) + 1
	// maxBackoffCount limits how often timeouts.Campaign doubles.
	maxBackoffCount = 4
	// snapshotTimeout is the time after which a snapshot is presumed lost.
	snapshotTimeout = 300 * time.Millisecond
	// A restarted voter of a leaderless group votes after shortGracePeriod if
	// six voters answer, and after longGracePeriod if five do (H21).
	shortGracePeriod = time.Second
	longGracePeriod  = 3 * time.Second
)

// Peer is another voter that answers and has accepted this voter's disk.
type Peer struct {
	ID   uint64
	Last wal.Position
	// IsPreferred says that the peer should lead rather than this voter.
	IsPreferred bool
	ElectionEligibility
}

// outranks reports whether the peer campaigns before a voter whose log ends at last.
func (p *Peer) outranks(last wal.Position) bool {
	return last.IsBehind(p.Last) || last == p.Last && p.IsPreferred
}

// PeerView is what the process knows about the other voters from outside the group.
type PeerView struct {
	Peers []Peer
	// Tolerance is added to each timeout.
	Tolerance time.Duration
	// IsolatedLeader, if not zero, is a leader that by its own report has heard no
	// quorum for IsolationTime. Its heartbeats would prevent an election until it
	// steps down, so it counts as silent for that long.
	IsolatedLeader uint64
	IsolationTime  time.Duration
	// IsIsolated says the same of this process. During a change of voters the group's
	// configuration may still give it a quorum, but as a leader it could not finish that change.
	IsIsolated bool
	// CampaignDelay lets all other voters campaign first, even those with shorter logs.
	CampaignDelay time.Duration
}

type election struct {
	PeerView
	// isTrusted is false from a restart until readIndex is applied (H20).
	isTrusted bool
	// hasReadIndex says that a read index requested since the start has arrived.
	hasReadIndex bool
	readIndex    uint64
	// contactAt is the last message from a leader.
	contactAt, campaignAt, startedAt time.Duration
	// ledDuration is the time since startedAt for which the voter has heard a leader.
	ledDuration time.Duration
	// absenceEnd, unless it is zero, is the end of a leader's log after the previous process had fallen silent.
	absenceEnd wal.Position
	adoption   adoption
	// hasVoted says that the voter has led, or supported another, since its start.
	hasVoted bool
	// isAsked says that a candidate has asked for this process's vote since contactAt.
	isAsked bool
	// yieldedAt is the last time at which the voter gave way to another candidate, in yieldedTerm.
	yieldedAt       time.Duration
	yieldedTerm     uint64
	hasYieldedTwice bool
	// contactTerm is the term of the last leader heard, or the term at the start.
	contactTerm uint64
	handover    handover
	// responders holds the voters that have answered a heartbeat since the last tick.
	responders []uint64
	// responseTicks holds the ticks that remain until each voter counts as silent.
	responseTicks map[uint64]int
}

// recordContact notes a leader of term. A leader suspends the grace period and does
// not restart it, or one that fails or removes itself at once would cost a second one.
// A leader that this voter helped to elect does not suspend it either.
func (e *election) recordContact(now time.Duration, term uint64) {
	if gap := now - e.contactAt; !e.hasVoted && (gap < timeouts.Leader+e.Tolerance || term == e.contactTerm) {
		e.ledDuration += gap
	}
	e.contactAt, e.contactTerm, e.isAsked = now, term, false
}

// IsAskedToVote reports whether a candidate of a leaderless group has this process in
// its configuration. A voter that was added while it was unreachable knows no more than
// that, and others that missed the change must count it among those that answer (H21).
func (g *Group) IsAskedToVote() bool { return g.election.isAsked }

// getCampaignTimeout doubles timeouts.Campaign for each term that ended without a
// leader. Votes wait for syncs, and with a fixed timeout slow disks would make
// every campaign interrupt the one before. A failed pre-vote starts no term, so
// a voter that was merely cut off does not back off.
func (g *Group) getCampaignTimeout() time.Duration {
	failedTermCount := g.hardState.Term - min(g.election.contactTerm+1, g.hardState.Term)
	return timeouts.Campaign << min(failedTermCount, maxBackoffCount)
}

// IsCaughtUp reports whether the voter has applied everything that was
// committed when its process started.
func (g *Group) IsCaughtUp() bool {
	return g.election.hasReadIndex && g.appliedIndex >= g.election.readIndex
}

// GetReadIndex returns an index that covers everything that was committed when the process started, once IsCaughtUp.
func (g *Group) GetReadIndex() uint64 { return g.election.readIndex }

// HasLeaderContact reports whether the voter leads or hears its leader.
func (g *Group) HasLeaderContact(now time.Duration) bool {
	return g.leader != 0 && now-g.election.contactAt < 2*timeouts.Heartbeat+g.election.Tolerance
}

func (g *Group) getReadContext() []byte {
	return binary.LittleEndian.AppendUint64(nil, g.config.Incarnation)
}

func (g *Group) handleReadState(state raft.ReadState) {
	if !g.election.hasReadIndex && bytes.Equal(state.RequestCtx, g.getReadContext()) {
		g.election.hasReadIndex, g.election.readIndex = true, state.Index
	}
}

// canSupport reports whether the voter may vote for a log that ends at last.
// A restarted voter may have lost entries, so it votes only to end a leaderless
// period, and only for the best log among all voters that answer.
func (g *Group) canSupport(now time.Duration, last wal.Position) bool {
	e := &g.election
	if !g.hasWitnesses() {
		return false
	}
	if e.isTrusted || g.IsCaughtUp() {
		return true
	}
	if g.leader != 0 || slices.ContainsFunc(e.Peers, func(peer Peer) bool { return last.IsBehind(peer.Last) }) {
		return false
	}
	answerCount, waited := len(e.Peers)+1, now-e.startedAt-e.ledDuration
	// Such a log has every entry that the lost acknowledgements can have committed.
	if e.absenceEnd.Index != 0 && !last.IsBehind(e.absenceEnd) && answerCount > Quorum && now-e.startedAt >= timeouts.Suspicion {
		return true
	}
	return answerCount >= VoterCount || answerCount > Quorum && waited >= shortGracePeriod || answerCount >= Quorum && waited >= longGracePeriod
}

// RecordAbsenceEnd notes that a leader's log ended at end after this voter's previous process had fallen silent.
// The voter then supports a log that is not behind end without shortGracePeriod.
func (g *Group) RecordAbsenceEnd(end wal.Position) {
	if g.election.absenceEnd.IsBehind(end) {
		g.election.absenceEnd = end
	}
}

// HasLostEntries reports whether message proves that this voter acknowledged
// entries that it lacks (H22). Counts of writes miss that when a disk is restored
// twice and the second copy is from the longer, abandoned history.
func (g *Group) HasLostEntries(message *raftpb.Message) bool {
	return message.GetTo() == g.config.ID && message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > g.GetLast().Index
}

// yieldToCandidate postpones or abandons this voter's campaign for one that
// outranks it, since with five voters left any split vote fails. It does so once
// in a leaderless term, and once more if the two then campaign at the same time, so that a
// candidate that cannot win blocks nobody.
func (g *Group) yieldToCandidate(now time.Duration, candidate uint64) {
	e := &g.election
	hasYielded := e.yieldedAt > e.contactAt && e.yieldedTerm == g.hardState.Term
	isSimultaneous := e.campaignAt > e.yieldedAt && now-e.campaignAt < timeouts.CandidateSpacing
	if g.leader == 0 && (!hasYielded || isSimultaneous && !e.hasYieldedTwice) &&
		slices.ContainsFunc(e.Peers, func(peer Peer) bool { return peer.ID == candidate && peer.outranks(g.GetLast()) }) {
		e.yieldedAt, e.campaignAt, e.yieldedTerm, e.hasYieldedTwice = now, now, g.hardState.Term, hasYielded
	}
}

// Step passes the group a message from another voter.
func (g *Group) Step(now time.Duration, message *raftpb.Message) {
	if message.GetTo() != g.config.ID {
		return
	}
	switch message.GetType() {
	case raftpb.MsgVoteResp, raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.election.responseTicks[message.GetFrom()] = quorumTickCount + int(g.election.Tolerance/timeouts.Heartbeat)
		// Each of these makes the leader repeat its probe, of up to a megabyte, and a
		// voter that resumes from a pause answers all the heartbeats of that time.
		if message.GetType() == raftpb.MsgHeartbeatResp && len(message.GetContext()) == 0 {
			if slices.Contains(g.election.responders, message.GetFrom()) {
				return
			}
			g.election.responders = append(g.election.responders, message.GetFrom())
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		last := wal.Position{Index: message.GetIndex(), Term: message.GetLogTerm()}
		g.election.isAsked = g.leader == 0
		if !g.canSupport(now, last) {
			return
		}
		if message.GetType() == raftpb.MsgVote && message.GetTerm() > g.hardState.Term && !last.IsBehind(g.GetLast()) {
			g.election.campaignAt, g.election.hasVoted = now, true
		}
		if message.GetType() == raftpb.MsgPreVote {
			g.yieldToCandidate(now, message.GetFrom())
		}
	case raftpb.MsgPreVoteResp:
		if e := &g.election; e.yieldedAt != 0 && e.yieldedAt == e.campaignAt && !message.GetReject() {
			return
		}
	case raftpb.MsgTimeoutNow:
		if g.IsCaughtUp() {
			g.election.handover.received, g.election.handover.receivedAt = message, now
		}
		return
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetFrom() == g.election.IsolatedLeader || !g.hasWitnesses() {
			return
		}
		// A heartbeat commits without matching logs, which is safe on such a disk
		// only if the log ends in the leader's own entries.
		if message.GetType() == raftpb.MsgHeartbeat && g.GetLast().Term != message.GetTerm() {
			message.Commit = nil
		}
		if message.GetTerm() >= g.hardState.Term {
			g.election.recordContact(now, message.GetTerm())
		}
	default:
	}
	// Step rejects only local message types and responses from unknown voters.
	_ = g.node.Step(message)
}

// Tick runs the group's timers. peerView must stay unchanged until the next call.
func (g *Group) Tick(now time.Duration, peerView PeerView) {
	e := &g.election
	e.PeerView, e.responders = peerView, e.responders[:0]
	if g.leader != 0 && !e.hasReadIndex {
		g.node.ReadIndex(g.getReadContext())
	}
	if g.IsLeader() {
		e.hasVoted = true
		e.recordContact(now, g.hardState.Term)
		g.node.Tick()
		g.checkQuorum()
		for _, id := range slices.Sorted(maps.Keys(g.snapshotsSentAt)) {
			if now-g.snapshotsSentAt[id] >= snapshotTimeout+e.Tolerance {
				delete(g.snapshotsSentAt, id)
				g.node.ReportSnapshot(id, raft.SnapshotFailure)
			}
		}
		return
	}
	if e.IsolatedLeader != 0 && e.IsolatedLeader == g.leader {
		e.contactAt = min(e.contactAt, now-e.IsolationTime-e.Tolerance)
	}
	g.runElectionTimers(now, timeouts.Leader, timeouts.Election)
}

// CheckLeader replaces a silent leader sooner than Tick does. The caller has not heard
// any voter of one site for siteSilence, which is at least timeouts.Suspicion.
func (g *Group) CheckLeader(now time.Duration, peers []Peer, siteSilence time.Duration) {
	if g.IsLeader() {
		return
	}
	g.election.Peers = peers
	campaignAfter := timeouts.SiteLoss
	if siteSilence < timeouts.SiteLoss {
		// Other voters may not suspect the site yet, and would ignore the campaign.
		campaignAfter = timeouts.Election
	}
	g.runElectionTimers(now, timeouts.Suspicion, campaignAfter)
}

// runElectionTimers takes the silences of the leader after which a follower forgets it, and campaigns.
func (g *Group) runElectionTimers(now, forgetAfter, campaignAfter time.Duration) {
	e := &g.election
	if now-e.contactAt < forgetAfter+e.Tolerance {
		return
	}
	if g.leader != 0 {
		_ = g.node.ForgetLeader()
	}
	// Voters campaign one after another: best log first, then by preference.
	last, delay := g.GetLast(), e.Tolerance+e.CampaignDelay
	for _, peer := range e.Peers {
		if peer.outranks(last) {
			delay += timeouts.CandidateSpacing + e.Tolerance/2
		}
	}
	jitter := time.Duration(g.config.Random.Int64N(int64(timeouts.Heartbeat)))
	if g.IsVoter() && !e.IsIsolated && now >= max(e.contactAt+campaignAfter, e.campaignAt+g.getCampaignTimeout()+jitter)+delay && g.canSupport(now, last) {
		e.campaignAt = now
		_ = g.node.Campaign()
	}
}

// checkQuorum makes a leader step down after quorumTickCount ticks without
// responses from a quorum. The library's own check samples at that period, so it
// takes up to twice as long, while a leader that can only send blocks elections.
func (g *Group) checkQuorum() {
	remaining := g.election.responseTicks
	for id := range remaining {
		remaining[id]--
		if remaining[id] < 0 {
			delete(remaining, id)
		}
	}
	if len(remaining)+1 < Quorum {
		g.StepDown()
	}
}

// StepDown makes a leader a follower.
func (g *Group) StepDown() {
	// The first check marks all voters inactive, so the second one fails.
	for range 2 {
		_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// Campaign starts an election at once, for the voter that creates a group.
func (g *Group) Campaign() {
	g.election.isTrusted = true
	_ = g.node.Campaign()
}
