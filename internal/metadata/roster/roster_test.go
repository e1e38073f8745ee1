package roster

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

// stabilityFixture has one committed stream of term 2 whose entry i is stamped i seconds.
type stabilityFixture struct {
	clusterMap *cluster.Map
	feed       stream.Feed
	receipts   [3]Receipts
}

func newMap() *cluster.Map {
	return &cluster.Map{Version: 5, Roster: []cluster.Member{{Node: 1, Incarnation: 10, JoinedAt: 2}, {Node: 2, Incarnation: 20, JoinedAt: 3}}}
}

// newStabilityFixture adds an entry for each of mapVersions, received by both members.
func newStabilityFixture(mapVersions ...uint64) *stabilityFixture {
	f := &stabilityFixture{clusterMap: newMap()}
	f.feed.Reset(wal.Position{}, stream.Header{})
	for index, mapVersion := range mapVersions {
		data := codec.Append(nil, &stream.Batch{Header: stream.Header{Timestamp: object.NewTimestamp(time.Duration(index+1) * time.Second), MapVersion: mapVersion}})
		f.feed.Append(f.feed.GetLast().Position, []*raftpb.Entry{{Index: new(uint64(index + 1)), Term: new(uint64(2)), Data: data}}, func(*stream.Entry) {})
	}
	last := f.feed.GetLast().Position
	f.feed.Commit(last)
	f.receipts[1].Record(10, 0, last)
	f.receipts[2].Record(20, 0, last)
	return f
}

func (f *stabilityFixture) getStable() time.Duration {
	return GetStable(f.clusterMap, []*stream.Feed{&f.feed}, func(node cluster.NodeID) *Receipts { return &f.receipts[node] }, 0, nil).GetLogTime()
}

func TestH8ReceiptsBelongToOneIncarnation(t *testing.T) {
	f := newStabilityFixture(5, 5, 5)
	requireEqual(t, "stable", f.getStable(), 3*time.Second)
	f.receipts[2].Record(21, 0, wal.Position{Index: 3, Term: 2})
	requireEqual(t, "stable with another incarnation's receipt", f.getStable(), 0)
	f.receipts[2].Record(22, 0, wal.Position{Index: 1, Term: 2})
	f.clusterMap.Roster[1].Incarnation = 22
	requireEqual(t, "stable after the new incarnation joins", f.getStable(), time.Second)
}

func TestH8GrantsBelongToOneMembership(t *testing.T) {
	requireEqual(t, "Grant for an earlier membership", NewGrantor(0).Grant(0, newMap(), 1, Grant{JoinedAt: 1}), false)
	requireEqual(t, "expiry from an earlier membership's grants", GetLeaseExpiry(slices.Repeat([]Grant{{JoinedAt: 1}}, 9), 2, 0), 0)
}

func TestH9StableStopsAtUnknownMap(t *testing.T) {
	f := newStabilityFixture(5, 5, 6)
	requireEqual(t, "stable under map 5", f.getStable(), 2*time.Second)
	f.feed.Truncate(object.NewTimestamp(3 * time.Second))
	requireEqual(t, "stable after truncation", f.getStable(), 0)
	f.clusterMap.Version = 6
	requireEqual(t, "stable under map 6", f.getStable(), 3*time.Second)
}

func TestH12RevokedMemberWithReplacedReceiptBlocksStability(t *testing.T) {
	f := newStabilityFixture(5, 5, 5)
	f.clusterMap.Roster[1].RevokedAt = 5
	f.receipts[2].Record(20, 0, wal.Position{Index: 1, Term: 2})
	requireEqual(t, "stable", f.getStable(), time.Second)
	f.receipts[2].Record(20, 0, wal.Position{Index: 3, Term: 1})
	requireEqual(t, "stable with a receipt of another term", f.getStable(), time.Second)
}

func TestH10LeaseNeedsQuorumOfOneEpoch(t *testing.T) {
	var grants []Grant
	for index := range 9 {
		grants = append(grants, Grant{Epoch: uint64(index % 2), RequestedAt: time.Duration(index+2) * time.Second})
	}
	requireEqual(t, "expiry with four grants", GetLeaseExpiry(grants, 0, 1), 0)
	requireEqual(t, "expiry with five grants", GetLeaseExpiry(grants, 0, 0), clock.GetHolderExpiry(2*time.Second, timeouts.RosterLease))
}

func TestH10GrantorReportsOnlyExpiredGrants(t *testing.T) {
	grantor, clusterMap, now := NewGrantor(0), newMap(), time.Second
	requireEqual(t, "version while the previous process's grants may be live", grantor.GetExpiredThrough(timeouts.RosterLease, clusterMap, 1), 0)
	requireEqual(t, "Grant", grantor.Grant(now, clusterMap, 1, Grant{JoinedAt: 2, Epoch: 1}), true)
	clusterMap.Version = 9
	requireEqual(t, "version after epoch 8 begins", grantor.GetExpiredThrough(now, clusterMap, 8), 7)
	clusterMap.Roster[0].RevokedAt = 7
	requireEqual(t, "Grant to a revoked member", grantor.Grant(now, clusterMap, 1, Grant{JoinedAt: 2, Epoch: 8}), false)
	requireEqual(t, "version after the revocation", grantor.GetExpiredThrough(now+timeouts.RosterLease, clusterMap, 8), 6)
	requireEqual(t, "version after the expiry", grantor.GetExpiredThrough(clock.GetGrantorExpiry(now, timeouts.RosterLease), clusterMap, 8), 9)
}

func TestI5SlowHolderExpiresBeforeFastGrantor(t *testing.T) {
	holder, grantor := clock.GetHolderExpiry(0, timeouts.RosterLease)*100/99, clock.GetGrantorExpiry(0, timeouts.RosterLease)*100/101
	if holder > grantor {
		t.Fatalf("holder expires at real time %v, after the grantor at %v", holder, grantor)
	}
}
