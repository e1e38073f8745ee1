package service

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/control"
)

// FitPartitions returns t with Partitions, if it is unset, at the count to which
// a cluster of its initial members would otherwise split soon after its start.
func (t Tuning) FitPartitions(initialMembers *cluster.Map) Tuning {
	var counts [cluster.SiteCount]int
	for _, node := range initialMembers.Nodes {
		if node.Metadata {
			counts[node.Site]++
		}
	}
	slices.Sort(counts[:])
	if t.Partitions == 0 {
		t.Partitions = control.ChoosePartitionCount(defaultPartitionCount, counts[cluster.SiteCount/2])
	}
	return t
}
