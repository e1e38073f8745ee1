package stream

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// A restarted voter supports only the best log that answers (H20). In a partial partition that
// log's voter may reach no quorum, and a voter that bridges the cut would refuse every candidate.
// So it adopts that log, and campaigns with it. A better log contains every entry that the
// adopter's acknowledgements can have committed, and the adopter acknowledges nothing for it.

const (
	// adoptionDelay is the time for which the voter with the best log must be unable to win.
	adoptionDelay = 300 * time.Millisecond
	// maxAdoptionSize bounds the bytes of a LogSuffix of several entries.
	maxAdoptionSize = 1 << 20
	// adoptionSender is the sender of adopted entries. Responses to it are dropped.
	adoptionSender = math.MaxUint64 - 2
)

// adoption is the progress of adopting a peer's log.
type adoption struct {
	// source has had the best log, and has been unable to win, since unelectableAt.
	source                     uint64
	unelectableAt, requestedAt time.Duration
	// received is the last entry that has been adopted.
	received wal.Position
}

// LogRequest asks a voter for its entries after After, or after CommitIndex if it lacks After.
type LogRequest struct {
	After       wal.Position
	CommitIndex uint64
}

// Code implements codec.Message.
func (r *LogRequest) Code(c *codec.Coder) {
	r.After.Code(c)
	codec.Uint(c, &r.CommitIndex)
}

// LogSuffix answers a LogRequest with an append or a snapshot of a log that ends at Last.
type LogSuffix struct {
	Message
	Last wal.Position
}

// Code implements codec.Message.
func (s *LogSuffix) Code(c *codec.Coder) {
	s.Message.Code(c)
	s.Last.Code(c)
}

func (g *Group) mayAdopt(last wal.Position) bool {
	return !g.election.isTrusted && !g.IsCaughtUp() && g.leader == 0 && g.GetLast().IsBehind(last)
}

// RequestLog returns a request for the voter source, or nil if none is due. It follows each Tick.
func (g *Group) RequestLog(now time.Duration) (source uint64, request *LogRequest) {
	var best Peer
	for _, peer := range g.election.Peers {
		if best.Last.IsBehind(peer.Last) || best.Last == peer.Last && peer.CanWin {
			best = peer
		}
	}
	a := &g.election.adoption
	switch {
	case best.CanWin || !g.mayAdopt(best.Last):
		*a = adoption{}
	case a.source != best.ID:
		*a = adoption{source: best.ID, unelectableAt: now}
	case now-a.unelectableAt >= adoptionDelay && now-a.requestedAt >= snapshotTimeout+g.election.Tolerance:
		a.requestedAt = now
		if position, found := g.GetPosition(a.received.Index); !found || position != a.received {
			a.received = g.GetLast()
		}
		return best.ID, &LogRequest{a.received, g.hardState.Commit}
	}
	return 0, nil
}

// ReadLog answers request, or returns nil if the log has nothing after the requested entry.
func (g *Group) ReadLog(request *LogRequest) *LogSuffix {
	previous, found := g.GetPosition(request.After.Index)
	if !found || previous != request.After {
		previous, found = g.GetPosition(request.CommitIndex)
	}
	last, message := g.GetLast(), &raftpb.Message{Term: new(g.hardState.Term), Commit: new(g.hardState.Commit)}
	switch {
	case previous.Index >= last.Index:
		return nil
	case found:
		entries, err := g.storage.Entries(previous.Index+1, last.Index+1, maxAdoptionSize)
		mustSucceed(err)
		message.Type, message.Index, message.LogTerm, message.Entries = raftpb.MsgApp.Enum(), &previous.Index, &previous.Term, slices.Clone(entries)
	default:
		message.Type, message.Snapshot = raftpb.MsgSnap.Enum(), newSnapshot(&g.storage.base)
	}
	return &LogSuffix{Message{g.hardState.Group, message}, last}
}

// AdoptLog appends suffix if its log is still the better one.
func (g *Group) AdoptLog(suffix *LogSuffix) {
	message, a := suffix.Raft, &g.election.adoption
	if !g.mayAdopt(suffix.Last) || message.GetType() != raftpb.MsgApp && message.GetType() != raftpb.MsgSnap {
		return
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		last := entries[len(entries)-1]
		a.received, a.requestedAt = wal.Position{Index: last.GetIndex(), Term: last.GetTerm()}, 0
	}
	// The library takes entries only from a leader of the current term.
	message.From, message.To, message.Term = new(uint64(adoptionSender)), new(g.config.ID), new(max(message.GetTerm(), g.hardState.Term))
	g.Deliver(message)
	_ = g.node.ForgetLeader()
}
