package stream

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

// A restarted voter supports only the best log that answers (H20). In a partial
// partition that log's voter may reach no quorum, and a voter that bridges the cut
// would then refuse every candidate for as long as the cut lasts. So a voter that has
// been unable to win for the longest grace period counts as one that does not answer.

// Standing is what a voter can do in an election, given the peers that answer it.
type Standing struct {
	// CanVote says that at most a grace period keeps the voter from voting.
	CanVote bool
	// CanWin says that a quorum can vote and has no better log.
	CanWin bool
}

// Code implements codec.Message.
func (s *Standing) Code(c *codec.Coder) {
	codec.Bool(c, &s.CanVote)
	codec.Bool(c, &s.CanWin)
}

// GetStanding returns the voter's standing as of the last Tick.
func (g *Group) GetStanding() Standing {
	e, base := &g.election, g.GetBase()
	return Standing{
		CanVote: e.isTrusted || g.IsCaughtUp() || len(e.Peers)+1 >= Quorum,
		CanWin:  !e.IsIsolated && g.IsVoter() && g.hasSupport(base.Voters) && (len(base.OutgoingVoters) == 0 || g.hasSupport(base.OutgoingVoters)),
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

// trackUnelectablePeers notes since when each peer has answered without being able to win.
func (g *Group) trackUnelectablePeers(now time.Duration) {
	e := &g.election
	previous := e.unelectableAt
	e.unelectableAt = nil
	if e.isTrusted || g.IsCaughtUp() || g.leader != 0 {
		return
	}
	e.unelectableAt = make(map[uint64]time.Duration)
	for _, peer := range e.Peers {
		if since, found := previous[peer.ID]; found && !peer.CanWin {
			e.unelectableAt[peer.ID] = since
		} else if !peer.CanWin {
			e.unelectableAt[peer.ID] = now
		}
	}
}

// isUnelectable reports whether the log of a peer no longer keeps this voter from supporting another.
func (e *election) isUnelectable(now time.Duration, peer uint64) bool {
	since, found := e.unelectableAt[peer]
	return found && now-since >= longGracePeriod+e.Tolerance
}
