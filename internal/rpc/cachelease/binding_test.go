package cachelease

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
)

func TestSilentHoldersDelayWriteByOneLease(t *testing.T) {
	const holderCount = 600
	h := newHarness(t, newTestConfig())
	for id := range cluster.NodeID(holderCount) {
		h.newNode(2 + id).bindKey("key")
	}
	if wait := h.commitWrite("other", 4); wait != 0 {
		t.Errorf("write of a key without holders waited %v", wait)
	}
	if wait, limit := h.commitWrite("key", 5), clock.GetGrantorExpiry(0, testLease); wait > limit {
		t.Errorf("write waited %v, expected at most %v", wait, limit)
	}
	if wait := h.commitWrite("key", 6); wait != 0 {
		t.Errorf("second write waited %v, expected the holders to be forgotten", wait)
	}
	if statistics := h.directory.GetStatistics(); statistics.InvalidationCount != holderCount || statistics.Size != 0 {
		t.Errorf("statistics are %+v, expected one invalidation for each of %d lookups and no memory", statistics, holderCount)
	}
}

func TestOneHitRequestsEachRenewal(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	node.bindKey("key")
	renewalCount := 0
	for range 1000 {
		h.now += testLease / 100
		hit := node.holder.Get(h.now, "key", 0)
		if !hit.IsFresh {
			t.Fatalf("binding is not fresh at %v", h.now)
		}
		if hit.RenewFrom != 0 {
			renewalCount++
			node.requireFresh("key", true)
			node.startRenewal()()
		}
	}
	if renewalCount != 13 {
		t.Errorf("10 lease durations took %d renewals, expected 13, one each three quarters", renewalCount)
	}
}

func TestCreateInvalidatesOnlyAbsentParents(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	h.applyWrite("a/", 1)
	for _, key := range []string{"a/", "b/"} {
		node.bindKey(key)
		h.requestValidity(key)
	}
	h.directory.Invalidate(h.now, 5, []Change{{"a/", ChangeParent}})
	h.requireHeld(5, false)
	h.directory.Invalidate(h.now, 6, []Change{{"b/", ChangeParent}})
	h.requireHeld(6, true)
	node.startRenewal()()
	node.requireFresh("a/", true)
	node.requireFresh("b/", false)
}

func TestDirectoryStaysWithinMaxSize(t *testing.T) {
	config := newTestConfig()
	config.MaxSize = 16 << 10
	h := newHarness(t, config)
	node := h.newNode(2)
	for index := range 5000 {
		h.now += 100 * time.Microsecond
		node.startLookup(fmt.Sprint(index))()
		h.requireHeld(object.Timestamp(index+1), false)
		if size := h.directory.GetStatistics().Size; size > config.MaxSize {
			t.Fatalf("size is %d after %d keys, limit %d", size, index, config.MaxSize)
		}
	}
	if holders := h.directory.GetHolders("4999"); !slices.Equal(holders, []cluster.NodeID{2}) {
		t.Errorf("the last key has the holders %v, expected node 2", holders)
	}
}

func TestIdleSessionEnds(t *testing.T) {
	h := newHarness(t, newTestConfig())
	h.newNode(2).bindKey("key")
	h.now += sessionTimeout
	h.requireHeld(1, false)
	if holders := h.directory.GetHolders("key"); len(holders) != 0 {
		t.Errorf("holders are %v after %v, expected none", holders, sessionTimeout)
	}
}

func TestH17WriteWaitsForTheLeaseOfASlowNetwork(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		-time.Second: testLease, 0: testLease, testLease / 2: testLease * 3 / 2, testLease: 2 * testLease, math.MaxInt64: 2 * testLease,
	} {
		config := newTestConfig()
		config.MaxLeaseDuration = 2 * testLease
		h := newHarness(t, config)
		request := &Request{Renewal: Renewal{Holder: 1, RoundTrip: roundTrip}}
		duration := h.directory.Grant(h.now, h.now, 2, "key", h.records["key"], request).Duration
		// A shorter lease that follows must not release the write earlier.
		h.directory.Renew(h.now, 2, &Renewal{Holder: 1})
		wait := h.commitWrite("key", 5)
		if duration != expected || wait < expected || wait > clock.GetGrantorExpiry(0, expected) {
			t.Errorf("round trip %v: the lease is %v and the write waited %v, expected %v", roundTrip, duration, wait, expected)
		}
	}
}

func TestWriteDoesNotWaitForTheHoldersOfLaterWrites(t *testing.T) {
	h := newHarness(t, newTestConfig())
	h.newNode(2).bindKey("key")
	h.receiveWrite("key", 5)
	releaseAt := clock.GetGrantorExpiry(h.now, testLease)
	h.now += testLease / 2
	late := h.newNode(3)
	late.startLookup("key")()
	late.requireFresh("key", false)
	h.receiveWrite("key", 6)
	h.now = releaseAt
	h.requireHeld(5, false)
}

func TestWatchPushesInvalidation(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	node.bindKey("key")
	startWatch := func() {
		call := node.holder.NewCall(h.now, grantorNode)
		h.directory.Watch(h.now, node.id, &call.Renewal, func(grant Grant) { node.holder.AcceptGrant(&call, &grant) })
	}
	startWatch()
	h.receiveWrite("key", 5)
	node.requireFresh("key", false)
	h.requireHeld(5, true)
	startWatch()
	h.requireHeld(5, false)
}

// The reads run beside the renewals that invalidate their binding.
func TestConcurrentHitsAreNeverStale(t *testing.T) {
	h := newHarness(t, newTestConfig())
	node := h.newNode(2)
	var now atomic.Int64
	var visible atomic.Uint64
	var isDone atomic.Bool
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			for !isDone.Load() {
				expected := object.Timestamp(visible.Load())
				if hit := node.holder.Get(time.Duration(now.Load()), "key", 0); hit.IsFresh && hit.Record.Version < expected {
					t.Errorf("hit has version %d after version %d became visible", hit.Record.Version, expected)
					return
				}
			}
		})
	}
	for version := object.Timestamp(2); version < 50_000; version++ {
		node.startLookup("key")()
		h.commitWrite("key", version)
		now.Store(int64(h.now))
		visible.Store(uint64(version))
		node.startRenewal()()
	}
	isDone.Store(true)
	group.Wait()
}

func FuzzRequest(f *testing.F) {
	codectest.FuzzMessage(f, Request{Renewal{1, 2, 3, 2, time.Millisecond}, object.DefaultValidity})
}

func FuzzReply(f *testing.F) {
	codectest.FuzzMessage(f, Reply{Grant{Epoch: 1, Duration: testLease, Invalidated: []string{"a"}, Sequence: 2, IsBound: true}, 1, 1})
}

func BenchmarkHit(b *testing.B) {
	h := newHarness(nil, newTestConfig())
	node := h.newNode(2)
	node.startLookup("key")()
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if !node.holder.Get(h.now, "key", 0).IsFresh {
				b.Error("binding is not fresh")
			}
		}
	})
}
