package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

func TestLogReportsEachEntryOnce(t *testing.T) {
	s := newScript(t, 4, 4)
	timestamp := s.appendRound(time.Second, newPut("a"))
	require.True(t, s.log.appendEntries(0, genesis, s.log.feeds[0].GetEntries(genesis.Index), nil, cluster.AllSlots))
	received, hasSkipped := s.log.takeChanges()
	require.Len(t, received, streamCount)
	require.False(t, hasSkipped)
	require.Equal(t, timestamp, s.log.demand)

	s.log.resetFeed(1, wal.Position{Index: 9, Term: 1}, stream.Header{Timestamp: timestamp.Add(time.Second)})
	received, hasSkipped = s.log.takeChanges()
	require.Empty(t, received)
	require.True(t, hasSkipped)
}

func TestFilteredEntryRaisesTheBaseOfOtherSlots(t *testing.T) {
	s := newScript(t, 4, 4)
	header := stream.Header{Timestamp: object.NewTimestamp(time.Second)}
	data := codec.Append(nil, &stream.Batch{Header: header})
	entry := &raftpb.Entry{Index: new(genesis.Index + 1), Term: new(genesis.Term), Data: data}
	require.True(t, s.log.appendEntries(0, genesis, []*raftpb.Entry{entry}, []int{100}, 0b01))
	require.Zero(t, s.log.getSlotsBase(0b01))
	require.Equal(t, header.Timestamp, s.log.getSlotsBase(0b11))
}
