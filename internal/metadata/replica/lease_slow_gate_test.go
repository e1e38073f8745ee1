package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// newRelayScript returns node self of a site whose root is node 1, and whose relays are nodes 2 and 3.
func newRelayScript(t *testing.T, self cluster.NodeID, nodesPerSite int) *script {
	s := newScript(t, self, nodesPerSite)
	for index := range s.state.Nodes {
		s.state.Nodes[index].Incarnation = 1
	}
	s.state.ClusterVersion, s.log.density = protocol.Newest, 1
	s.getPeer(2).status.Parent, s.getPeer(3).status.Parent = 1, 1
	return s
}

func TestRelaysShareStreamsOnlyWithTwoExecutorsForEachPartition(t *testing.T) {
	for nodesPerSite, expected := range map[int]bool{3: false, 15: true, 18: false} {
		s := newRelayScript(t, 2, nodesPerSite)
		s.tree.parent = s.getPeer(1)
		require.Equal(t, expected, s.tree.findSibling() != nil, "a sibling among %d nodes", nodesPerSite)
	}
}

func TestGatedMemberLeavesARelayThatIsBehind(t *testing.T) {
	const slowAge = 40 * time.Millisecond
	s := newRelayScript(t, 5, 18)
	s.readLease.lease.isGated = true
	s.tree.chooseParent()
	first := s.tree.parent
	second := s.getPeer(5 - first.id)
	// reportAges returns the parent after duration, in which the log of each relay has the given age.
	reportAges := func(duration, firstAge, secondAge time.Duration) *peer {
		for range duration / timeouts.Heartbeat {
			for _, relay := range []*peer{first, second} {
				age := map[*peer]time.Duration{first: firstAge, second: secondAge}[relay]
				s.advanceTime(timeouts.Heartbeat / 2)
				s.appendRound(s.getLogTime() - age)
				relay.report = new(report)
				for index, feed := range s.log.feeds {
					relay.report.Groups[index].Last = feed.GetLast().Position
				}
				s.readLease.compareGates(relay)
			}
			s.readLease.selectAvoidedGate()
			s.tree.chooseParent()
		}
		return s.tree.parent
	}
	require.Same(t, first, reportAges(2*time.Second, minSlowGateExcess/2, 0), "with a small difference")
	require.Same(t, first, reportAges(2*timeouts.Heartbeat, slowAge/2, 0), "after a short delay")
	require.Same(t, second, reportAges(2*time.Second, slowAge, 0), "after a lasting delay")
	require.Same(t, second, reportAges(time.Second, 0, 0), "soon after that delay")
	require.Same(t, first, reportAges(3*slowGateDuration, 0, 0), "long after that delay")
}
