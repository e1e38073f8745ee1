package faulttest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

// leaseTimeout is well past the end of a lease that is not renewed.
const leaseTimeout = 2 * time.Second

// isRefusal reports whether err is a node's answer, and not the client's timeout.
func isRefusal(err error) bool {
	return errors.Is(err, clientcore.ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, clientcore.ErrUnknownOutcome)
}

// checkRefusals fails the test unless target refuses a read, and writes of small and large values.
func (s *scenario) checkRefusals(target *session) {
	operations := []operation{target.newFreshRead(probedKey), {kind: kindList}}
	for range largeValuePeriod {
		operations = append(operations, operation{kind: kindPut})
	}
	var requests sync.WaitGroup
	for _, o := range operations {
		requests.Go(func() {
			// A mount's application sends nothing while it has maxMountRequestCount calls, and no write of a key that the load is reading.
			err := errSkipped
			for ; errors.Is(err, errSkipped); time.Sleep(pollInterval) {
				if o.kind == kindPut {
					o.writeKeys = []history.Key{s.allocateKey()}
				}
				err = s.runOperation(s.t.Context(), target, o)
			}
			if !isRefusal(err) {
				s.t.Errorf("request of kind %d through cut-off %s = %v, expected a refusal with ErrUnavailable", o.kind, target.name, err)
			}
		})
	}
	requests.Wait()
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
			var checks sync.WaitGroup
			for _, target := range cutOff {
				checks.Go(func() { s.checkRefusals(target) })
			}
			checks.Wait()
			s.waitForService(fault)
			s.reportResponses("an answer from a cut-off site", func(r response) bool {
				return slices.Contains(cutOff, r.session) && r.err == nil && (r.callTime > start || r.isWrite && r.callTime > cutTime)
			})
			s.healFault(fault)
			s.waitForService()
			s.auditKeys()
		})
	}
}

// One end of the link may refuse, so only site 2 and the failover sessions must
// be served while it is cut.
func TestCutLinkKeepsMajorityServing(t *testing.T) {
	for _, action := range []string{localcluster.ActionPartition, localcluster.ActionPartitionOneWay} {
		t.Run(action, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			fault := s.injectFault(action, "link:0-1")
			thirdSite := s.selectSessions(func(pinned *session) bool { return pinned.site == 2 })
			for range 3 {
				s.waitForProgress(slices.Concat(thirdSite, s.failover)...)
			}
			s.healFault(fault)
			s.waitForService()
			s.auditKeys()
		})
	}
}

func TestSiteLossOnSlowDisksKeepsMajorityServing(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	slowDisks := s.injectFault(localcluster.ActionSlowDisk, "all")
	site := s.injectFault(localcluster.ActionKill, "site:0")
	s.waitForService(site)
	s.healFault(slowDisks)
	s.auditKeys(site)
}

// A site that can send and not receive keeps telling the others that it is alive.
func TestSiteThatCannotReceiveKeepsMajorityServing(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	first := s.injectFault(localcluster.ActionPartitionOneWay, "link:1-0")
	second := s.injectFault(localcluster.ActionPartitionOneWay, "link:2-0")
	s.waitForProgress(append(s.selectSessions(func(pinned *session) bool { return pinned.site != 0 }), s.failover...)...)
	s.healFault(first)
	s.healFault(second)
	s.waitForService()
	s.auditKeys()
}

func TestSiteAndNodeOutageKeepsMajorityServing(t *testing.T) {
	for _, action := range []string{localcluster.ActionKill, localcluster.ActionPause, localcluster.ActionPartition} {
		t.Run(action, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			site, node := s.injectFault(action, "site:1"), s.injectFault(action, "node:s0n0")
			s.waitForService(site, node)
			s.healFault(site)
			s.healFault(node)
			s.waitForService()
			s.auditKeys()
		})
	}
}

// The phases end before, around and after an election timeout and a roster lease.
func TestFlappingKeepsMajorityServing(t *testing.T) {
	for _, testCase := range []struct{ action, target string }{
		{localcluster.ActionPartition, "site:0"},
		{localcluster.ActionPartition, "link:0-1"},
		{localcluster.ActionKill, "node:s0n0"},
	} {
		t.Run(testCase.action+" "+testCase.target, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			random := rand.New(rand.NewPCG(*seedFlag, 0))
			flapping := newLoad(t.Context(), s.recorder)
			defer flapping.stop()
			flapping.repeat(time.Millisecond, func() {
				fault, err := s.cluster.InjectFault(t.Context(), testCase.action, testCase.target)
				time.Sleep(time.Duration(50+random.IntN(850)) * time.Millisecond)
				err = errors.Join(err, s.cluster.HealFault(t.Context(), fault))
				if err != nil {
					t.Error(err)
				}
				time.Sleep(time.Duration(50+random.IntN(850)) * time.Millisecond)
			})
			thirdSite := s.selectSessions(func(pinned *session) bool { return pinned.site == 2 })
			for end := time.Now().Add(6 * time.Second); time.Now().Before(end); {
				s.waitForProgress(slices.Concat(thirdSite, s.failover)...)
			}
			flapping.stop()
			s.waitForService()
			s.auditKeys()
		})
	}
}

// A host that is short of CPU stops every node again and again, for times near
// the timeouts. Evicting each in turn would leave no time to commit.
func TestStarvedClusterKeepsServing(t *testing.T) {
	const maxPause, maxRun = 900 * time.Millisecond, 100 * time.Millisecond
	// A node does its work in a tenth of the time, so it needs free cores whenever it resumes.
	s := startScenarioInSlots(t, 3, localcluster.Options{})
	starvation := newLoad(t.Context(), s.recorder)
	defer starvation.stop()
	for index, node := range s.cluster.Nodes {
		pid, random := s.getPID(node.Name), rand.New(rand.NewPCG(*seedFlag, uint64(index)))
		starvation.repeat(time.Millisecond, func() {
			pauseProcess(pid, time.Duration(random.Int64N(int64(maxPause))))
			time.Sleep(time.Duration(random.Int64N(int64(maxRun))))
		})
	}
	time.Sleep(leaseTimeout)
	s.waitForProgress(s.failover...)
	starvation.stop()
	s.waitForService()
	s.auditKeys()
}
