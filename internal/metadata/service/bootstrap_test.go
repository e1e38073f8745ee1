package service

import (
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
)

func TestFitPartitionsFollowsTheMedianSite(t *testing.T) {
	for _, testCase := range []struct {
		nodeCounts           [cluster.SiteCount]int
		configured, expected int
	}{{[3]int{3, 3, 3}, 0, 3}, {[3]int{15, 3, 3}, 0, 3}, {[3]int{15, 3, 15}, 0, 12}, {[3]int{15, 15, 15}, 5, 5}} {
		initialMembers := &cluster.Map{Nodes: []cluster.Node{{Site: 1}}}
		for site, count := range testCase.nodeCounts {
			for range count {
				initialMembers.Nodes = append(initialMembers.Nodes, cluster.Node{Site: site, Metadata: true})
			}
		}
		if actual := (Tuning{
			Partitions: testCase.configured,
		}).FitPartitions(initialMembers).Partitions; actual != testCase.expected {
			t.Errorf("partitions for %v nodes with %d configured = %d, expected %d", testCase.nodeCounts, testCase.configured, actual, testCase.expected)
		}
	}
}
