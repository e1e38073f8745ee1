package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/roster"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// newVoterScript returns node 1 as a member whose voters are 1-3, 5-7 and 9-11.
func newVoterScript(t *testing.T, version protocol.Version) *script {
	s := newScript(t, 1, 4)
	s.state.ClusterVersion = version
	for _, id := range s.state.Voters {
		s.state.VoterIDs = append(s.state.VoterIDs, s.getPeer(id).disk.ID)
	}
	s.joinRoster()
	return s
}

// hasShortLeaseFrom reports whether grants of ids alone give a short lease.
func (s *script) hasShortLeaseFrom(ids ...cluster.NodeID) bool {
	s.advanceTime(time.Second)
	for _, id := range ids {
		s.readLease.handleShortGrant(s.getPeer(id), roster.GateGrant{RequestedAt: s.now, Duration: 80 * time.Millisecond})
	}
	s.readLease.updateReceipts(s.partitions.getMarkedThrough())
	s.readLease.extendShortLease()
	return s.now < s.readLease.lease.shortExpiry
}

func TestShortLeaseStartsAtFinalization(t *testing.T) {
	s := newVoterScript(t, protocol.V5)
	require.Zero(t, s.readLease.getShortRequest(s.getPeer(2), new(packet)))
	s.receiveGrants(1, 2, 3, 5, 6)
	s.state.ClusterVersion = protocol.V6
	s.readLease.trackMembership()
	require.NotZero(t, s.readLease.getShortRequest(s.getPeer(2), new(packet)))
	require.Equal(t, s.readLease.lease.expiry, s.readLease.lease.getReceiptExpiry())
	require.False(t, s.hasShortLeaseFrom(2, 3, 5, 4))
	require.True(t, s.hasShortLeaseFrom(2, 3, 5, 6))
}

// Five voters that have missed the change can still bypass this one, for the batches of their epoch.
func TestH35NewVoterGrantsOnlyOnceReceiptsCoverItsEpoch(t *testing.T) {
	s := newVoterScript(t, protocol.V6)
	s.state.Voters, s.state.VoterIDs = slices.Clone(s.state.Voters), slices.Clone(s.state.VoterIDs)
	s.state.Version, s.state.Epoch, s.state.Voters[1], s.state.VoterIDs[1] = 2, 2, 4, s.getPeer(4).disk.ID
	s.readLease.trackMembership()
	require.False(t, s.hasShortLeaseFrom(3, 4, 5, 6))
	require.True(t, s.hasShortLeaseFrom(3, 5, 6, 7))
	feed, batch := s.log.feeds[0], stream.NewAheadBatch(stream.Header{Timestamp: object.NewTimestamp(time.Second), MapVersion: 2})
	last := feed.GetLast().Position
	s.log.appendEntries(0, last, []*raftpb.Entry{{Index: new(last.Index + 1), Term: new(last.Term), Data: batch}}, nil, cluster.AllSlots)
	s.commitFeeds()
	require.False(t, s.hasShortLeaseFrom(3, 4, 5, 6))
	s.appendRound(2 * time.Second)
	s.commitFeeds()
	require.True(t, s.hasShortLeaseFrom(3, 4, 5, 6))
}

func TestH34VoterGrantsNoShortLeaseBeforeItHasCaughtUp(t *testing.T) {
	s := newVoterScript(t, protocol.V6)
	s.readLease.startShortGrantor()
	request := shortRequest{Tenure: roster.Tenure{JoinedAt: 1, Epoch: 1}, Duration: time.Second}
	s.readLease.handleShortRequest(s.getPeer(2), &packet{ShortRequest: request})
	require.Zero(t, s.getPeer(2).shortGrants.issued)
}

func TestH33GateGrantEndsBeforeShortLease(t *testing.T) {
	s := newVoterScript(t, protocol.V6)
	require.True(t, s.hasShortLeaseFrom(2, 3, 5, 6))
	s.receiveGrants(1, 2, 3, 5, 6)
	gated := s.getPeer(4)
	s.readLease.handleGateRequest(gated, &packet{status: s.detector.self.status, GateRequest: gateRequest{Duration: 300 * time.Millisecond}})
	require.Positive(t, gated.outbox.gateGrant.Duration)
	require.Less(t, s.now+gated.outbox.gateGrant.Duration, s.readLease.lease.shortExpiry)
}
