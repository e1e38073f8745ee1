package faulttest

import (
	"syscall"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/dev/localcluster"
)

func TestLossOfSiteAndNodeKeepsAcknowledgedWrites(t *testing.T) {
	for _, testCase := range []struct{ name, site, node string }{
		// Sites 0 and 1 are nearest, so a write is often durable only there.
		{"near site", "site:0", "node:s1n0"},
		{"far site", "site:2", "node:s0n1"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{})
			site := s.injectFault(localcluster.ActionWipe, testCase.site)
			node := s.injectFault(localcluster.ActionWipe, testCase.node)
			s.waitForService(site, node)
			s.auditKeys(site, node)
		})
	}
}

func TestWritesDuringSiteLossSurviveLossOfNode(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	site := s.injectFault(localcluster.ActionWipe, "site:1")
	s.waitForService(site)
	node := s.injectFault(localcluster.ActionWipe, "node:s2n0")
	s.waitForService(site, node)
	s.auditKeys(site, node)
}

func TestKillOfAllNodesLosesNothing(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	for range 2 {
		s.healFault(s.injectFault(localcluster.ActionKill, "all"))
		s.waitForService()
	}
	s.auditKeys()
}

// H21: the six restarted voters must elect a leader without the lost site.
func TestTwoSitesRestartWithoutTheThird(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	all := s.injectFault(localcluster.ActionKill, "all")
	site := s.injectFault(localcluster.ActionWipe, "site:0")
	s.healFault(all)
	s.waitForService(site)
	s.auditKeys(site)
}

func TestDownAndUpLosesNothing(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	if err := s.cluster.Down(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := s.cluster.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.waitForService()
	s.auditKeys()
}

// The loss of a second site shows that the returned one votes and holds the data.
func TestWipedSiteRejoins(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	first := s.injectFault(localcluster.ActionWipe, "site:1")
	s.waitForService(first)
	s.healFault(first)
	s.waitForService()
	second := s.injectFault(localcluster.ActionWipe, "site:0")
	s.waitForService(second)
	s.auditKeys(second)
}

// The loss of a site and a node afterwards shows that the restored nodes have
// regained what their copies lacked. The fourth node of a site holds only blocks.
func TestRestoredDiskServesNoOldState(t *testing.T) {
	for _, testCase := range []struct {
		target string
		voters []string
	}{{"node:s1n0", []string{"s1n0"}}, {"node:s1n3", nil}, {"site:1", []string{"s1n0", "s1n1", "s1n2"}}} {
		t.Run(testCase.target, func(t *testing.T) {
			s := startScenario(t, localcluster.Options{NodesPerSite: 4})
			s.injectFault(localcluster.ActionCopyDisk, testCase.target)
			// The second wait lets the other holders confirm the blocks written during the first.
			s.waitForService()
			s.waitForService()
			s.healFault(s.injectFault(localcluster.ActionRestoreDisk, testCase.target))
			s.waitForService()
			for _, name := range testCase.voters {
				s.waitForLogLine(name, "discarding the metadata log.*cause=")
			}
			s.waitUntilRedundant()
			site, node := s.injectFault(localcluster.ActionWipe, "site:0"), s.injectFault(localcluster.ActionWipe, "node:s2n3")
			s.waitForService(site, node)
			s.auditKeys(site, node)
		})
	}
}

// H20: site 2 misses the writes that site 0 then forgets. Together they are a
// majority, and must not elect a leader without those writes.
func TestRestoredSiteDoesNotOutvoteAcknowledgedWrites(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	s.injectFault(localcluster.ActionCopyDisk, "site:0")
	lagging := s.injectFault(localcluster.ActionKill, "site:2")
	s.waitForService(lagging)
	all := s.injectFault(localcluster.ActionKill, "all")
	s.healFault(s.injectFault(localcluster.ActionRestoreDisk, "site:0"))
	s.healFault(lagging)
	s.healFault(all)
	s.waitForService()
	s.auditKeys()
}

func TestFullDiskLosesNothing(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	fault := s.injectFault(localcluster.ActionFullDisk, "node:s0n0")
	s.waitForService(fault)
	time.Sleep(leaseTimeout)
	s.healFault(fault)
	s.waitForService()
	s.auditKeys()
}

func TestCorruptDiskServesNoWrongBytes(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	s.waitUntilLogIsTruncated()
	s.healFault(s.injectFault(localcluster.ActionCorrupt, "node:s0n0"))
	s.waitForService()
	s.auditKeys()
}

// The other tests are so short that the log still holds their writes. Here the
// only copies of the first ones are the executors' stores and the block store.
func TestTruncatedWritesSurviveLossOfSiteAndNode(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	s.waitUntilLogIsTruncated()
	site := s.injectFault(localcluster.ActionWipe, "site:0")
	node := s.injectFault(localcluster.ActionWipe, "node:s2n1")
	s.waitForService(site, node)
	s.healFault(site)
	s.healFault(node)
	s.waitForService()
	s.auditKeys()
}

// A mount that dies must keep what it acknowledged, and commit no part of the rest.
func TestKillOfMountsLosesNothing(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	for _, mount := range s.selectSessions((*session).isOrdinaryMount) {
		_ = syscall.Kill(s.getPID(mount.name), syscall.SIGKILL)
	}
	s.waitForProgress(s.failover...)
	if err := s.cluster.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.waitForService()
	s.auditKeys()
}
