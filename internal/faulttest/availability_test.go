package faulttest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/config"
	"tierstore.example/tierstore/internal/localcluster"
	"tierstore.example/tierstore/internal/objectserver"
)

// leaseTimeout is well past the end of a lease that is not renewed.
const leaseTimeout = 2 * time.Second

// isRefusal reports whether err is a node's answer, and not the client's timeout.
func isRefusal(err error) bool {
	return errors.Is(err, client.ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrUnknownOutcome)
}

func TestCutOffSiteRefusesExplicitly(t *testing.T) {
	for _, action := range []string{localcluster.ActionPartition, localcluster.ActionPartitionOneWay} {
		t.Run(action, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			fault := s.injectFault(action, "site:0")
			cutTime := s.getTime()
			s.waitForService(fault)
			time.Sleep(cutTime + leaseTimeout - s.getTime())
			cutOff, _ := s.splitSessions(fault)
			start := s.getTime()
			for _, target := range cutOff {
				if err := s.readKeys(t.Context(), target, 0); !isRefusal(err) {
					t.Errorf("read through cut-off node %s = %v, expected a refusal with ErrUnavailable", target.name, err)
				}
				// Consecutive values cover both a small and a large one.
				for range largeValuePeriod {
					if err := s.putKey(t.Context(), target, s.allocateKey()); !isRefusal(err) {
						t.Fatalf("write through cut-off node %s = %v, expected a refusal with ErrUnavailable", target.name, err)
					}
				}
			}
			s.waitForService(fault)
			s.reportResponses(s.selectResponses(func(r response) bool {
				return slices.Contains(cutOff, r.session) && r.err == nil && (r.callTime > start || r.isWrite && r.callTime > cutTime)
			}), "an answer from a cut-off site")
			s.healFault(fault)
			s.waitForService()
			s.auditKeys()
		})
	}
}

// The load keeps sending to the paused nodes while the others overwrite the
// keys, so a node resumes with reads in its sockets that its state cannot answer.
func TestPausedNodesNeverAnswerStale(t *testing.T) {
	for _, target := range []string{"node:s0n0", "site:1"} {
		t.Run(target, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			fault := s.injectFault(localcluster.ActionPause, target)
			s.waitForService(fault)
			s.healFault(fault)
			s.waitForService()
			s.auditKeys()
		})
	}
}

// The pauses end before, around and after the end of the 600 ms roster lease.
func TestPausesAroundLeaseExpiryNeverAnswerStale(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	for _, milliseconds := range []time.Duration{300, 550, 700, 1000} {
		fault := s.injectFault(localcluster.ActionPause, "node:any")
		time.Sleep(milliseconds * time.Millisecond)
		s.healFault(fault)
		s.waitForProgress(s.failover...)
	}
	s.waitForService()
	s.auditKeys()
}

// One end of the link may refuse, so only site 2 and the failover sessions must
// be served while it is cut.
func TestCutLinkKeepsMajorityServing(t *testing.T) {
	for _, action := range []string{localcluster.ActionPartition, localcluster.ActionPartitionOneWay} {
		t.Run(action, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			fault := s.injectFault(action, "link:0-1")
			thirdSite := slices.DeleteFunc(slices.Clone(s.pinned), func(pinned *session) bool { return pinned.site != 2 })
			for range 3 {
				s.waitForProgress(slices.Concat(thirdSite, s.failover)...)
			}
			s.healFault(fault)
			s.waitForService()
			s.auditKeys()
		})
	}
}

func TestOverloadRejectsExplicitly(t *testing.T) {
	const maxCommits, writerCount, writeCount = 8, 64, 8
	s := startScenario(t, localcluster.Options{Settings: config.Settings{Limits: objectserver.Limits{MaxCommits: maxCommits}}})
	// Each writer has its own client, so that the node rejects and not a client's window.
	var burst sync.WaitGroup
	var writers []*session
	for range writerCount {
		writers = append(writers, s.openSession("burst", 0, "s0n0"))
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
	s.reportResponses(slices.DeleteFunc(failures, func(r response) bool { return errors.Is(r.err, client.ErrOverloaded) }), "an error other than ErrOverloaded")
	s.waitForService()
	s.auditKeys()
}

func TestSiteLossOnSlowDisksKeepsMajorityServing(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	slowDisks := s.injectFault(localcluster.ActionSlowDisk, "all")
	site := s.injectFault(localcluster.ActionKill, "site:0")
	s.waitForService(site)
	s.healFault(slowDisks)
	s.auditKeys(site)
}

// A node without the metadata role caches records and holds no lease of its own.
func TestCacheNodesNeverAnswerStale(t *testing.T) {
	s := startScenario(t, localcluster.Options{NodesPerSite: 4})
	paused := s.injectFault(localcluster.ActionPause, "node:s0n3")
	cutOff := s.injectFault(localcluster.ActionPartition, "node:s1n3")
	s.waitForService(paused, cutOff)
	s.healFault(paused)
	s.healFault(cutOff)
	s.waitForService()
	s.auditKeys()
}
