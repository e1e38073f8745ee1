package stream

import (
	"testing"
	"time"

	"tierstore.example/tierstore/internal/wal"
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
		for range duration / HeartbeatInterval {
			n.now += HeartbeatInterval
			restarted.Tick(n.now, PeerView{Peers: peers})
		}
		return restarted.canSupport(n.now, last)
	}
	requireEqual(t, "support while the better log can win", supportsOwnLogAfter(3*longGracePeriod, true), false)
	requireEqual(t, "support within the grace period", supportsOwnLogAfter(longGracePeriod, false), false)
	requireEqual(t, "support after it", supportsOwnLogAfter(HeartbeatInterval, false), true)
	requireEqual(t, "support once the better log can win again", supportsOwnLogAfter(HeartbeatInterval, true), false)
}
