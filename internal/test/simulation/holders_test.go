package simulation

import (
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

const (
	heldKey = 0
	// scenarioLease is longer than any commit that does not wait for it.
	scenarioLease = 300 * time.Millisecond
)

// leaseScenario is a healthy cluster in which one holder has a binding of heldKey.
type leaseScenario struct {
	*simulator
	t               *testing.T
	holder          *holder
	grantor, writer *node
}

func startLeaseScenario(t *testing.T) *leaseScenario {
	s := &leaseScenario{simulator: newSimulator(1, getTrace()), t: t, holder: &holder{id: 1000, drift: -maxDrift}}
	s.config.RecordCacheSize = 1 << 20
	s.config.Bindings = cachelease.Config{LeaseDuration: scenarioLease, MaxSize: 1 << 20}
	s.createCluster(3)
	s.waitUntilHealed()
	executors := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !s.runsKey(n, heldKey) })
	s.grantor, s.writer = executors[0], executors[len(executors)-1]
	s.restartHolder(s.holder)
	s.commitKey(heldKey)
	s.runFor(time.Second)
	call := s.holder.cache.NewCall(s.getHolderTime(s.holder), s.grantor.ID)
	lookup := &replica.Lookup{From: s.holder.id, Key: formatKey(heldKey), Request: call.Request}
	record, reply, _ := s.grantor.process.replica.TryLookup(lookup)
	s.holder.cache.AcceptLookup(&call, &reply, lookup.Key, nil, record)
	s.requireFresh("after the lookup", true)
	return s
}

// commitKey returns the time until a write of key is acknowledged.
func (s *leaseScenario) commitKey(key int) time.Duration {
	write, start := s.newTransaction(s.writer.process, []int{key}, nil), s.now
	for s.retryTransaction(s.writer.process, write); write.outcome == nil; s.runFor(100 * time.Microsecond) {
		if s.err != nil || s.now-start > transactionLifetime {
			s.t.Fatalf("write of key %d has no outcome: %v, %v", key, s.err, write.lastError)
		}
	}
	return s.now - start
}

func (s *leaseScenario) renewLease() {
	p, call := s.grantor.process, s.holder.cache.NewCall(s.getHolderTime(s.holder), s.grantor.ID)
	grant := p.replica.GetDirectory().Renew(p.Now(), s.holder.id, &call.Renewal)
	s.holder.cache.AcceptGrant(&call, &grant)
}

func (s *leaseScenario) requireFresh(moment string, expected bool) {
	s.t.Helper()
	if actual := s.holder.cache.Get(s.getHolderTime(s.holder), formatKey(heldKey), 0).IsFresh; actual != expected || s.err != nil {
		s.t.Fatalf("%s the holder answers from its binding = %t, expected %t; error %v", moment, actual, expected, s.err)
	}
}

func TestH13ReceiptInvalidatesHolder(t *testing.T) {
	t.Parallel()
	s := startLeaseScenario(t)
	s.commitKey(heldKey)
	s.renewLease()
	s.requireFresh("after the write and a renewal", false)
}

func TestH17PausedHolderDelaysOnlyItsKeyByOneLease(t *testing.T) {
	t.Parallel()
	s := startLeaseScenario(t)
	unheldLatency := s.commitKey(heldKey + 1)
	s.requireFresh("after a write of another key", true)
	s.renewLease()
	if latency := s.commitKey(heldKey); latency > scenarioLease+unheldLatency {
		t.Errorf("write took %v, expected at most a lease of %v more than the %v of another key", latency, scenarioLease, unheldLatency)
	}
	s.requireFresh("when the write is acknowledged", false)
}

func TestH18DetachedExecutorEndsBindings(t *testing.T) {
	t.Parallel()
	s := startLeaseScenario(t)
	s.failStores([]*node{s.grantor}, time.Minute)
	s.runUntil(10*time.Second, func() string {
		if _, _, err := s.grantor.process.replica.GetKeyExecutor(formatKey(heldKey)); err != nil {
			return ""
		}
		// The store fails at the next checkpoint, which needs a write.
		s.commitKey(heldKey + 1)
		return "the executor still serves"
	})
	s.commitKey(heldKey)
	s.renewLease()
	s.requireFresh("after a write that the grantor did not execute", false)
}

// A member that has rejoined may get its lease before the writes that it missed.
func TestH18RejoinedGrantorEndsBindings(t *testing.T) {
	t.Parallel()
	s := startLeaseScenario(t)
	// A pause that is long enough for an eviction, and leaves the executors attached.
	s.pauseNodes([]*node{s.grantor}, 1800*time.Millisecond)
	s.runFor(2 * time.Second)
	s.waitUntilHealed()
	s.renewLease()
	s.requireFresh("after the grantor has rejoined the roster", false)
}
