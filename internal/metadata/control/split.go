package control

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
)

const (
	// A layout is replaced if its mean load per node is below minBalance of its
	// highest, by one that reaches targetBalance.
	minBalance, targetBalance = 0.8, 0.9
	// splitDelayDivisor is the ratio of Planner.ReplaceAfter to the time for which
	// the node count must be constant before a split, so that one split serves many joins.
	splitDelayDivisor = 3
)

// getBalance returns the mean number of executors per node over the highest, or
// zero if a node would have none.
func getBalance(executorCount, nodeCount int) float64 {
	if executorCount < nodeCount {
		return 0
	}
	highest := (executorCount + nodeCount - 1) / nodeCount
	return float64(executorCount) / float64(nodeCount*highest)
}

// ChoosePartitionCount returns current if that many partitions spread evenly over
// a site's nodeCount metadata nodes, and otherwise the multiple to split into. The
// smallest cluster keeps its count, because each of its nodes has the whole log anyway.
func ChoosePartitionCount(current, nodeCount int) int {
	return choosePartitionCount(current, nodeCount, protocol.Newest)
}

func choosePartitionCount(current, nodeCount int, version protocol.Version) int {
	replicaCount := chooseReplicaCount(nodeCount, version)
	if nodeCount >= dedicatedVoterNodeCount {
		nodeCount -= VotersPerSite
	}
	if nodeCount <= VotersPerSite || getBalance(current*replicaCount, nodeCount) >= minBalance {
		return current
	}
	groupCount := cluster.GetSlotGroupCount(current)
	for count := 2 * current; count < groupCount; count += current {
		// With several executors per node, those of a lost node spread over several others.
		if groupCount%count == 0 && count >= nodeCount && getBalance(count*replicaCount, nodeCount) >= targetBalance {
			return count
		}
	}
	return groupCount
}

// countMetadataNodes returns the number of metadata nodes in site that have ever
// run and are not leaving. Failures do not change it.
func (s *State) countMetadataNodes(site int) (count int) {
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.Site == site && node.Metadata && !node.Draining && node.Incarnation != 0 {
			count++
		}
	}
	return count
}

// getMedianNodeCount ignores one site, so that replacing a node splits nothing.
func (s *State) getMedianNodeCount() int {
	var counts [cluster.SiteCount]int
	for site := range counts {
		counts[site] = s.countMetadataNodes(site)
	}
	slices.Sort(counts[:])
	return counts[cluster.SiteCount/2]
}

// IsSplitting reports whether a split is in progress or due.
func (s *State) IsSplitting() bool {
	return len(s.NextPartitions) > 0 || choosePartitionCount(len(s.Partitions), s.getMedianNodeCount(), s.GetClusterVersion()) != len(s.Partitions)
}

// splitTimer measures how long the node count has been constant.
type splitTimer struct {
	nodeCount int
	changedAt time.Duration
}

// planSplit starts or completes a split. In between, each of NextPartitions copies
// its slots from its parent at a log timestamp and follows the log beside it. No
// safety property depends on when the layouts are exchanged: a node deletes a
// parent only once the parts protect its state (I1).
func (p *Planner) planSplit(state *State) {
	nodeCount := state.getMedianNodeCount()
	if nodeCount != p.splitTimer.nodeCount {
		p.splitTimer = splitTimer{nodeCount, p.now}
	}
	switch count := choosePartitionCount(len(state.Partitions), nodeCount, state.GetClusterVersion()); {
	case len(state.NextPartitions) > 0:
		if p.isSplitComplete(state) {
			state.Partitions, state.NextPartitions = state.NextPartitions, nil
		}
	case count != len(state.Partitions) && p.now-p.splitTimer.changedAt >= p.ReplaceAfter/splitDelayDivisor:
		state.Format, state.NextPartitions = splitFormatVersion, make([][]cluster.NodeID, count)
		state.BootstrapPartitionCount = cmp.Or(state.BootstrapPartitionCount, len(state.Partitions))
	}
}

func (p *Planner) countReady(state *State, partition cluster.Partition) (counts [cluster.SiteCount]int) {
	for _, node := range state.GetExecutors(partition) {
		if p.isReady(state, node, partition) {
			counts[state.GetNode(node).Site]++
		}
	}
	return counts
}

// isSplitComplete reports whether each part has a durable set of ready executors,
// and in no site fewer than its parent needs there.
func (p *Planner) isSplitComplete(state *State) bool {
	for index := range state.NextPartitions {
		counts := p.countReady(state, cluster.Partition{Index: index, Count: len(state.NextPartitions)})
		for site, count := range p.countReady(state, state.GetPartition(index%len(state.Partitions))) {
			if counts[site] < min(count, state.GetReplicaCount(site)) || !cluster.IsDurable(counts) {
				return false
			}
		}
	}
	return true
}
