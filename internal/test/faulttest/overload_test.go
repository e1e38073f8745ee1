package faulttest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/server/config"
	"tierstore.example/tierstore/internal/server/objectserver"
)

func TestOverloadRejectsExplicitly(t *testing.T) {
	const maxCommits, writerCount, writeCount = 8, 64, 8
	s := startScenario(t, localcluster.Options{Settings: config.Settings{Limits: objectserver.Limits{MaxCommits: maxCommits}}})
	// Each writer has its own client, so that the node rejects and not a client's window.
	var burst sync.WaitGroup
	var writers []*session
	for range writerCount {
		writers = append(writers, s.openClient("burst", 0, "s0n0"))
	}
	for _, writer := range writers {
		burst.Go(func() {
			for range writeCount {
				_ = s.putKey(t.Context(), writer, s.allocateKey())
			}
		})
	}
	burst.Wait()
	failures := s.selectResponses(func(r response) bool { return r.err != nil && slices.Contains(writers, r.session) })
	if len(failures) == 0 || len(failures) == writerCount*writeCount {
		t.Errorf("%d of %d writes failed with max_commits=%d, expected some but not all", len(failures), writerCount*writeCount, maxCommits)
	}
	s.reportResponses("an error other than ErrOverloaded", func(r response) bool {
		return r.err != nil && slices.Contains(writers, r.session) && !errors.Is(r.err, clientcore.ErrOverloaded)
	})
	s.waitForService()
	s.auditKeys()
}

// The limits make the cluster's capacity small, so that the overload does not
// depend on the speed of the machine.
func TestSustainedOverloadAnswersEveryInterfaceCorrectly(t *testing.T) {
	const rateMultiplier = 10
	s := startScenarioInSlots(t, 2, localcluster.Options{Settings: config.Settings{Limits: objectserver.Limits{MaxCommits: 4, MaxReads: 8}}})
	overload := newLoad(t.Context(), s.recorder)
	defer overload.stop()
	for index, target := range s.pinned {
		overload.offerMix(target, requestInterval/rateMultiplier, rand.New(rand.NewPCG(*seedFlag+1, uint64(index))))
	}
	time.Sleep(3 * time.Second)
	s.waitForService()
	overload.stop()
	if len(s.selectResponses(func(r response) bool { return errors.Is(r.err, clientcore.ErrOverloaded) })) == 0 {
		t.Errorf("no request was rejected at %d times the load, expected ErrOverloaded", rateMultiplier)
	}
	s.waitForService()
	s.auditKeys()
}

// Uploads, large commits and large reads share max_buffer_mib, and are paced by
// their queueing delay. The small requests of the usual load must be served meanwhile.
func TestOverloadOfLargeObjectsRejectsExplicitly(t *testing.T) {
	const clientCount, maxBufferMiB, interval = 24, 4, 150 * time.Millisecond
	s := startScenario(t, localcluster.Options{Settings: config.Settings{Limits: objectserver.Limits{MaxBufferMiB: maxBufferMiB}}})
	sessions := s.getSessions("s3-s0n0", "mount-0")
	for range clientCount {
		sessions = append(sessions, s.openClient("bulk", 0, "s0n0"))
	}
	overload := newLoad(t.Context(), s.recorder)
	defer overload.stop()
	for index, target := range sessions {
		key := firstBulkKey + history.Key(index%bulkKeyCount)
		// The load is open loop, because a closed one is only delayed.
		overload.repeat(interval, func() {
			overload.startOperation(target, operation{kind: kindPut, writeKeys: []history.Key{key}})
			overload.startOperation(target, operation{kind: kindRead, readKeys: []history.Key{key}})
			if index%6 == 2 {
				overload.requests.Go(func() {
					_ = s.writeTree(overload.ctx, target, kindTransaction, s.trees.allocateTree(largeTreeFileSize))
				})
			}
		})
	}
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		countWrites := func(expected error) int {
			return len(s.selectResponses(func(r response) bool {
				return r.session.name == "bulk" && r.kind == kindPut && errors.Is(r.err, expected)
			}))
		}
		if acknowledgedCount, rejectedCount := countWrites(nil), countWrites(clientcore.ErrOverloaded); min(acknowledgedCount, rejectedCount) < progressCount {
			return fmt.Errorf("%d large writes were acknowledged and %d rejected with max_buffer_mib=%d, expected %d of each",
				acknowledgedCount, rejectedCount, maxBufferMiB, progressCount)
		}
		return nil
	})
	s.logEvent("large writes were both acknowledged and rejected")
	s.waitForService()
	overload.stop()
	s.waitForService()
	s.auditKeys()
}

// The burst exceeds what the coordinators admit during a failover, so it waits in their
// queues. An append that was lost there, or applied twice, would show.
func TestBurstAfterLossOfSiteAndNodeAppliesEachWriteOnce(t *testing.T) {
	const treeCount = 120
	s := startScenario(t, localcluster.Options{})
	var writers []*session
	for _, name := range []string{"s0n1", "s0n2", "s2n0", "s2n1", "s2n2"} {
		writers = append(writers, s.openClient("burst", int(name[1]-'0'), name))
	}
	site, node := s.injectFault(localcluster.ActionKill, "site:1"), s.injectFault(localcluster.ActionKill, "node:s0n0")
	var burst sync.WaitGroup
	for index := range treeCount {
		burst.Go(func() {
			_ = s.writeTree(t.Context(), writers[index%len(writers)], kindAppend, s.trees.allocateTree(largeTreeFileSize))
		})
	}
	burst.Wait()
	acknowledged := s.selectResponses(func(r response) bool { return r.err == nil && slices.Contains(writers, r.session) })
	s.logEvent("%d of %d large transactions were acknowledged", len(acknowledged), treeCount)
	if len(acknowledged) == 0 {
		t.Error("expected some acknowledged transactions")
	}
	s.waitForService(site, node)
	s.auditKeys(site, node)
}
