package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/roster"
)

func (s *script) receiveGrants(ids ...cluster.NodeID) {
	for _, id := range ids {
		s.getPeer(id).received = roster.Grant{JoinedAt: 1, Epoch: 1, RequestedAt: s.now}
	}
	s.readLease.renewLease()
}

func (s *script) joinRoster() {
	s.readLease.trackMembership()
	s.appendRound(time.Millisecond)
	s.commitFeeds()
	s.readLease.findJoin()
}

func TestLeaseNeedsQuorumOfGrantsAndEndsBeforeThem(t *testing.T) {
	s := newScript(t, 4, 4)
	s.joinRoster()
	s.receiveGrants(1, 2, 3, 5)
	require.False(t, s.readLease.lease.isLive(s.now))
	s.receiveGrants(6)
	require.True(t, s.readLease.lease.isLive(s.now))
	require.True(t, s.isServingStale && s.mustResumeReads)
	require.False(t, s.readLease.lease.isLive(s.now+timeouts.RosterLease-1))
}

func TestStableTimestampWaitsForEveryMembersReceipts(t *testing.T) {
	s := newScript(t, 4, 4)
	timestamp := s.appendRound(time.Second, newPut("a"))
	s.commitFeeds()
	s.readLease.updateReceipts(s.partitions.getMarkedThrough())
	require.Equal(t, timestamp, s.reported.Get())
	for _, p := range s.detector.peers {
		s.readLease.computeStable()
		require.Less(t, s.log.knownStable, timestamp, "without node %d", p.id)
		for index, feed := range s.log.feeds {
			p.receipts.Record(p.disk.Incarnation, index, feed.GetLast().Position)
		}
	}
	s.readLease.computeStable()
	require.Equal(t, timestamp, s.log.knownStable)
}

func TestEachParkedReadWaitsForItsOwnTimeout(t *testing.T) {
	s := newScript(t, 4, 4)
	s.state.Roster[3].IsGated = true
	s.openPartition()
	s.joinRoster()
	s.receiveGrants(1, 2, 3, 5, 6)
	s.readLease.lease.gateExpiry = s.now
	s.readLease.renewFinality()
	s.publishIfStale()
	var retried []int
	for index := range 2 {
		require.True(t, s.parkRead(cluster.AllSlots, func() { retried = append(retried, index) }))
		s.advanceTime(maxParkedDuration / 2)
	}
	s.resumeReads()
	require.Equal(t, []int{0}, retried)
}
