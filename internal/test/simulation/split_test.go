package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// getSpreadReason returns "" once every node runs only executors of the current
// layout, and every node that is no voter runs one.
func (s *simulator) getSpreadReason() string {
	for _, n := range s.nodes {
		state, executors := n.process.replica.GetState(), n.process.replica.GetStatus().Executors
		if len(executors) == 0 && !slices.Contains(state.Voters, n.ID) {
			return n.Name + " has no executor"
		}
		if stores, _ := n.disk.List(); len(stores) != len(executors) {
			return fmt.Sprintf("%s has the stores %v for %d executors", n.Name, stores, len(executors))
		}
		for _, health := range executors {
			if health.PartitionCount != len(state.Partitions) {
				return fmt.Sprintf("%s still runs partition %v", n.Name, health.GetPartition())
			}
		}
	}
	return ""
}

// Two splits, 3 to 6 to 12 partitions, each during a round of faults.
func TestClusterGrowsUnderFaults(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1, 2}
	if *seedsFlag != "" {
		seeds = getSeeds(t)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulator(seed, getTrace())
			s.config.PartitionCount = 3
			s.createCluster(3)
			s.waitUntilHealed()
			s.startClients()
			for _, nodesPerSite := range []int{4, 8} {
				for site := range cluster.SiteCount {
					for count := len(s.getSiteNodes(site)); count < nodesPerSite; count++ {
						s.addNode(site, func() {})
					}
				}
				s.waitUntilSteady(func() string {
					if s.faults.commandCount > 0 {
						return "nodes are being added"
					}
					return ""
				})
				s.injectFaults(s.drawDuration(3*time.Second, 9*time.Second))
				s.waitUntilHealed()
				s.checkCommits(s.nodes)
			}
			s.runUntil(healTimeout, s.getSpreadReason)
			s.finishRun()
			if s.err != nil {
				t.Fatal(s.err)
			}
			if count := len(s.nodes[0].process.replica.GetState().Partitions); count < 12 {
				t.Errorf("partition count is %d, expected at least 12", count)
			}
		})
	}
}

func TestSplitIntoMostPartitionsEnds(t *testing.T) {
	runScenario(t, 1, 14, func(config *replica.Config) { config.PartitionCount, config.ReplaceAfter = 12, 6*time.Second }, func(s scenario) {
		s.require(len(s.getNewestMap().Partitions) == 60, "%d partitions, expected 60", len(s.getNewestMap().Partitions))
		s.checkCommits(s.nodes)
	})
}
