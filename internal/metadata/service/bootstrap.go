package service

import (
	"slices"
	"time"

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

// getBootstrapLogTime returns the first log time of a cluster that is bootstrapped at wallTime. It follows the wall clock, so
// that the cluster does not repeat the versions of a predecessor, by which running clients validate their caches.
func getBootstrapLogTime(wallTime time.Time) time.Duration {
	// A wrong clock must leave decades until a version overflows an int64.
	const period = 20 * 365 * 24 * time.Hour
	return wallTime.Sub(time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)).Abs() % period
}
