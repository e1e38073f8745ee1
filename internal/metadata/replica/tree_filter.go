package replica

import (
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
)

// A process that does not vote subscribes to the transactions of its own slots
// only, so its share of the log's bytes falls as nodes are added.

// getNeededSlots returns the slots whose transactions this process must receive.
func (t *relayTree) getNeededSlots() (slots cluster.SlotSet) {
	if t.state.Version == 0 || slices.Contains(t.state.Voters, t.config.Self) {
		return cluster.AllSlots
	}
	for partition, nodes := range t.state.IteratePartitions() {
		if slices.Contains(nodes, t.config.Self) {
			slots |= partition.GetSlots()
		}
	}
	return slots | t.partitions.getHostedSlots()
}
