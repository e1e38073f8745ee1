package stream

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/wal"
)

func TestH20BetterLogCountsUntilItCannotWinForGracePeriod(t *testing.T) {
	n := newNetwork(t)
	n.startVoter(1, n.copyDisk(1))
	restarted, last := n.groups[1], n.groups[1].GetLast()
	supportsOwnLogAfter := func(duration time.Duration, canBetterWin bool) bool {
		peers := []Peer{{ID: 2, Last: wal.Position{Index: last.Index + 1, Term: last.Term}, Standing: Standing{CanWin: canBetterWin}}}
		for _, id := range allVoters[2:6] {
			peers = append(peers, Peer{ID: id, Last: last})
		}
		for range duration / timeouts.Heartbeat {
			n.now += timeouts.Heartbeat
			restarted.Tick(n.now, PeerView{Peers: peers})
		}
		return restarted.canSupport(n.now, last)
	}
	requireEqual(t, "support while the better log can win", supportsOwnLogAfter(3*longGracePeriod, true), false)
	requireEqual(t, "support within the grace period", supportsOwnLogAfter(longGracePeriod, false), false)
	requireEqual(t, "support after it", supportsOwnLogAfter(timeouts.Heartbeat, false), true)
	requireEqual(t, "support once the better log can win again", supportsOwnLogAfter(timeouts.Heartbeat, true), false)
}

func TestH21ReplacedVoterGivesNoQuorumToWinWith(t *testing.T) {
	n := newNetwork(t)
	voter := n.groups[2]
	for fourthPeer, expected := range map[uint64]bool{6: true, 10: false} {
		var peers []Peer
		for _, id := range []uint64{3, 4, 5, fourthPeer} {
			peers = append(peers, Peer{ID: id, Last: voter.GetLast(), Standing: Standing{CanVote: true}})
		}
		voter.Tick(n.now, PeerView{Peers: peers})
		if actual := voter.GetStanding().CanWin; actual != expected {
			t.Errorf("CanWin with the peers 3, 4, 5 and %d = %t, expected %t", fourthPeer, actual, expected)
		}
	}
}
