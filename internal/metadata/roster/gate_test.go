package roster

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

const (
	testIncarnation  = 7
	testGateDuration = 30 * time.Millisecond
)

// gateFixture is a gate with one uncommitted stream whose entry i is stamped i milliseconds.
type gateFixture struct {
	gate             Gate
	feed             stream.Feed
	now, leaseExpiry time.Duration
}

func newGateFixture(entryCount uint64) *gateFixture {
	f := &gateFixture{now: time.Second, leaseExpiry: time.Hour}
	f.feed.Reset(wal.Position{}, stream.Header{})
	for index := range entryCount {
		f.appendEntry(index+1, 2)
	}
	return f
}

func (f *gateFixture) appendEntry(index, term uint64) {
	data := codec.Append(nil, &stream.Batch{Header: stream.Header{Timestamp: object.NewTimestamp(time.Duration(index) * time.Millisecond)}})
	f.feed.Append(f.feed.GetEntry(index-1).Position, []*raftpb.Entry{{Index: &index, Term: &term, Data: data}}, func(*stream.Entry) {})
}

func (f *gateFixture) requestLease(index, term uint64) GateGrant {
	return f.gate.Grant(f.now, f.leaseExpiry, []*stream.Feed{&f.feed}, testIncarnation, Positions{{Index: index, Term: term}}, GateGrant{Duration: testGateDuration})
}

// reportReceipt returns the index of the gate's next receipt, or zero if it stays.
func (f *gateFixture) reportReceipt() uint64 {
	if entry := f.gate.LimitReceipt(f.now, 0, &f.feed, f.feed.GetLast()); entry != nil {
		return entry.Index
	}
	return 0
}

func TestGateFollowsHolderUntilLeaseEnds(t *testing.T) {
	f := newGateFixture(3)
	requireEqual(t, "granted duration", f.requestLease(3, 2).Duration, testGateDuration)
	f.appendEntry(4, 2)
	f.appendEntry(5, 2)
	requireEqual(t, "receipt before the holder's", f.reportReceipt(), 3)
	f.gate.Record(testIncarnation+1, Positions{{Index: 5, Term: 2}})
	requireEqual(t, "receipt after another incarnation's", f.reportReceipt(), 3)
	f.gate.Record(testIncarnation, Positions{{Index: 4, Term: 2}})
	requireEqual(t, "receipt after the holder's", f.reportReceipt(), 4)
	f.now += testGateDuration
	requireEqual(t, "receipt within the margin for clock rates", f.reportReceipt(), 4)
	f.now += testGateDuration / 100
	requireEqual(t, "receipt after the lease", f.reportReceipt(), 5)
}

func TestGateGrantsNothingBelowItsOwnReceipt(t *testing.T) {
	f := newGateFixture(5)
	f.reportReceipt()
	requireEqual(t, "duration for a holder that lacks a reported entry", f.requestLease(4, 2).Duration, 0)
	f.appendEntry(6, 2)
	requireEqual(t, "receipt while the holder catches up", f.reportReceipt(), 4)
	requireEqual(t, "duration for a level holder", f.requestLease(5, 2).Duration, testGateDuration)
}

func TestGateDoesNotWaitForLaggingProcess(t *testing.T) {
	f := newGateFixture(100)
	requireEqual(t, "duration", f.requestLease(60, 2).Duration, 0)
	requireEqual(t, "receipt", f.reportReceipt(), 100)
}

func TestGateLeaseEndsBeforeRosterLease(t *testing.T) {
	f := newGateFixture(1)
	f.leaseExpiry = f.now + 10*time.Millisecond
	if duration := f.requestLease(1, 2).Duration; duration <= 0 || clock.GetGrantorExpiry(f.now, duration) > f.leaseExpiry {
		t.Fatalf("granted %v with 10ms of the roster lease left", duration)
	}
	f.now = f.leaseExpiry
	requireEqual(t, "duration without a roster lease", f.requestLease(1, 2).Duration, 0)
}

func TestH12GateFloorCoversReplacedEntries(t *testing.T) {
	f := newGateFixture(5)
	f.reportReceipt()
	f.appendEntry(4, 3)
	requireEqual(t, "duration for a holder of the replaced branch", f.requestLease(5, 2).Duration, 0)
	requireEqual(t, "floor", f.requestLease(4, 3).Floor, object.NewTimestamp(5*time.Millisecond))
}
