package replica

import (
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// A few full disks are failed nodes like any other, and refuse no write. Writes are
// refused when those that continue to fill would leave too few nodes to commit a delete.

// minExecutorsWithSpace is what the loss of a site and a node leaves of a partition's executors.
const minExecutorsWithSpace = 3

// fullSlots holds the slots for which too many disks are at least Full, and Exhausted.
type fullSlots struct{ full, exhausted cluster.SlotSet }

// lacksSpace reports whether fewer than requiredCount of nodes are usable only
// because some have reached fullness.
func (d *failureDetector) lacksSpace(nodes []cluster.NodeID, requiredCount int, fullness diskio.Fullness) bool {
	usableCount, fullCount := 0, 0
	for _, id := range nodes {
		p := d.getPeer(id)
		if p.report != nil && p.report.Health.Fullness >= fullness {
			fullCount++
		} else if d.isLive(p) || d.state.IsActive(id) {
			usableCount++
		}
	}
	return usableCount < requiredCount && usableCount+fullCount >= requiredCount
}

func (d *failureDetector) findFullSlots(fullness diskio.Fullness) (slots cluster.SlotSet) {
	if d.lacksSpace(d.state.Voters, stream.Quorum, fullness) {
		return cluster.AllSlots
	}
	for index, nodes := range d.state.Partitions {
		if d.lacksSpace(nodes, minExecutorsWithSpace, fullness) {
			slots |= d.state.GetPartition(index).GetSlots()
		}
	}
	return slots
}
