package metadata

import (
	"slices"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
)

// FitPartitions returns t with Partitions, if it is unset, at the count to which
// a cluster of founders would otherwise split soon after its start.
func (t Tuning) FitPartitions(founders *cluster.Map) Tuning {
	var counts [cluster.SiteCount]int
	for _, node := range founders.Nodes {
		if node.Metadata {
			counts[node.Site]++
		}
	}
	if slices.Sort(counts[:]); t.Partitions == 0 {
		t.Partitions = control.ChoosePartitionCount(defaultPartitionCount, counts[cluster.SiteCount/2])
	}
	return t
}
