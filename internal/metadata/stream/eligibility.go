package stream

import (
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
)

// ElectionEligibility is what a voter can do in an election, given the peers that answer it.
type ElectionEligibility struct {
	// CanVote says that at most a grace period keeps the voter from voting.
	CanVote bool
	// CanWin says that a quorum can vote and has no better log.
	CanWin bool
	// IsCopied says that the voter's log is a copy, and has not caught up.
	IsCopied bool
}

// Code implements codec.Message.
func (s *ElectionEligibility) Code(c *codec.Coder) {
	codec.Bool(c, &s.CanVote)
	codec.Bool(c, &s.CanWin)
	codec.Bool(c, &s.IsCopied)
}

// GetElectionEligibility returns the voter's eligibility as of the last Tick.
func (g *Group) GetElectionEligibility() ElectionEligibility {
	e, base := &g.election, g.GetBase()
	return ElectionEligibility{
		IsCopied: g.isUnverifiedCopy(),
		CanVote:  g.hasWitnesses() && (e.isTrusted || g.IsCaughtUp() || len(e.Peers)+1 >= Quorum),
		CanWin:   g.hasWitnesses() && !e.IsIsolated && g.IsVoter() && g.hasSupport(base.Voters) && (len(base.OutgoingVoters) == 0 || g.hasSupport(base.OutgoingVoters)),
	}
}

// hasSupport reports whether a quorum of voters can vote for this voter's log. A replaced
// voter that has not learned of its removal is among the peers, and does not count.
func (g *Group) hasSupport(voters []uint64) bool {
	last, count := g.GetLast(), 0
	for _, id := range voters {
		if id == g.config.ID || slices.ContainsFunc(g.election.Peers, func(peer Peer) bool { return peer.ID == id && peer.CanVote && !last.IsBehind(peer.Last) }) {
			count++
		}
	}
	return count >= Quorum
}

func (g *Group) isUnverifiedCopy() bool { return g.config.IsCopied && !g.IsCaughtUp() }

// hasWitnesses reports whether the voter may vote and follow a leader. A copied log may lack entries that it
// acknowledged, so a quorum of other logs must answer, one of which has each committed entry, or else all logs.
func (g *Group) hasWitnesses() bool {
	if !g.isUnverifiedCopy() {
		return true
	}
	witnessCount := 0
	for _, peer := range g.election.Peers {
		if !peer.IsCopied {
			witnessCount++
		}
	}
	return witnessCount >= Quorum || len(g.election.Peers)+1 >= VoterCount
}

// MarkVerified says that a copied log lacks nothing that its process needs.
func (g *Group) MarkVerified() { g.config.IsCopied = false }
