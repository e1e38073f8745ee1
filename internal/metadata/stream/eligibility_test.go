package stream

import (
	"testing"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/wal"
)

func TestH20BetterLogCountsEvenIfItCannotWin(t *testing.T) {
	n := newNetwork(t)
	n.startVoter(1, n.copyDisk(1))
	restarted, last := n.groups[1], n.groups[1].GetLast()
	for _, canWin := range []bool{true, false} {
		peers := []Peer{{ID: 2, Last: wal.Position{Index: last.Index + 1, Term: last.Term}, ElectionEligibility: ElectionEligibility{CanWin: canWin}}}
		for _, id := range allVoters[2:6] {
			peers = append(peers, Peer{ID: id, Last: last})
		}
		hasRequested := false
		for range 3 * longGracePeriod / timeouts.Heartbeat {
			n.now += timeouts.Heartbeat
			restarted.Tick(n.now, PeerView{Peers: peers})
			source, _ := restarted.RequestLog(n.now)
			hasRequested = hasRequested || source == 2
			requireEqual(t, "support for the worse log", restarted.canSupport(n.now, last), false)
		}
		requireEqual(t, "a request for the better log", hasRequested, !canWin)
	}
}

func TestH21ReplacedVoterGivesNoQuorumToWinWith(t *testing.T) {
	n := newNetwork(t)
	voter := n.groups[2]
	for fourthPeer, expected := range map[uint64]bool{6: true, 10: false} {
		var peers []Peer
		for _, id := range []uint64{3, 4, 5, fourthPeer} {
			peers = append(peers, Peer{ID: id, Last: voter.GetLast(), ElectionEligibility: ElectionEligibility{CanVote: true}})
		}
		voter.Tick(n.now, PeerView{Peers: peers})
		if actual := voter.GetElectionEligibility().CanWin; actual != expected {
			t.Errorf("CanWin with the peers 3, 4, 5 and %d = %t, expected %t", fourthPeer, actual, expected)
		}
	}
}
