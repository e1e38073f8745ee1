package simulation

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
)

// runsSlots reports whether the map of n's process assigns it a current partition that owns one of slots.
func runsSlots(n *node, slots cluster.SlotSet) bool {
	state := n.process.replica.GetState()
	for index, replicas := range state.Partitions {
		if state.GetPartition(index).GetSlots().Overlaps(slots) && slices.Contains(replicas, n.ID) {
			return true
		}
	}
	return false
}

// growCluster adds a metadata node to every site, which splits most layouts.
func (s *simulator) growCluster() {
	s.counts["growth"]++
	for site := range cluster.SiteCount {
		s.addNode(site, func() {})
	}
}
