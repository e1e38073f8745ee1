package control

import (
	"slices"

	"tierstore.example/tierstore/internal/cluster"
)

// planExecutors keeps two executors of each partition in site (H7) and evens
// out the load. An executor moves by adding its successor first.
func (p *Planner) planExecutors(state *State, site int) {
	candidates := slices.DeleteFunc(state.getCandidates(site), func(node cluster.NodeID) bool { return p.getHealth(node) == nil })
	loads := make(map[cluster.NodeID]int)
	for _, node := range slices.Concat(state.Partitions...) {
		loads[node]++
	}
	compareLoads := func(a, b cluster.NodeID) int { return loads[a] - loads[b] }
	// findTarget returns the least loaded node without an executor of partition.
	findTarget := func(partition int) cluster.NodeID {
		free := slices.DeleteFunc(slices.Clone(candidates), func(node cluster.NodeID) bool {
			return slices.Contains(state.Partitions[partition], node)
		})
		if len(free) == 0 {
			return 0
		}
		return slices.MinFunc(free, compareLoads)
	}
	addExecutor := func(partition int, node cluster.NodeID) {
		state.Partitions[partition] = append(state.Partitions[partition], node)
		loads[node]++
	}
	removeExecutor := func(partition int, node cluster.NodeID) {
		state.Partitions[partition] = slices.DeleteFunc(state.Partitions[partition], func(other cluster.NodeID) bool { return other == node })
		loads[node]--
	}
	isSettled := true
	for partition := range state.Partitions {
		kept, leaving := splitReplicas(state, partition, site)
		areReady := !slices.ContainsFunc(kept, func(node cluster.NodeID) bool { return !p.isReady(state, node, state.GetPartition(partition)) })
		switch target := findTarget(partition); {
		case target != 0 && (len(kept) < replicasPerSite || p.needsCopy(state, partition, site)):
			addExecutor(partition, target)
		case len(kept) < replicasPerSite || !areReady:
		case len(leaving) > 0:
			removeExecutor(partition, leaving[0])
		case len(kept) > replicasPerSite:
			removeExecutor(partition, slices.MaxFunc(kept, compareLoads))
		default:
			continue
		}
		isSettled = false
	}
	for partition := 0; isSettled && partition < len(state.Partitions); partition++ {
		kept, _ := splitReplicas(state, partition, site)
		if target := findTarget(partition); target != 0 && state.IsActive(target) && loads[slices.MaxFunc(kept, compareLoads)]-loads[target] >= 2 {
			addExecutor(partition, target)
			return
		}
	}
}

// needsCopy reports whether too few executors of partition answer to truncate
// the log, and site has fewer than its share. Waiting until the others are out
// would let the log fill and refuse all writes (H7).
func (p *Planner) needsCopy(state *State, partition, site int) bool {
	var counts [cluster.SiteCount]int
	for _, id := range state.Partitions[partition] {
		if node := state.GetNode(id); node.State == cluster.NodeUp && (state.IsActive(id) || p.getHealth(id) != nil) {
			counts[node.Site]++
		}
	}
	return !cluster.IsDurable(counts) && counts[site] < replicasPerSite
}

// splitReplicas returns the executors of partition in site that may stay, and the others.
func splitReplicas(state *State, partition, site int) (kept, leaving []cluster.NodeID) {
	for _, id := range state.Partitions[partition] {
		if node := state.GetNode(id); node.Site == site && isEligible(node) {
			kept = append(kept, id)
		} else if node.Site == site {
			leaving = append(leaving, id)
		}
	}
	return kept, leaving
}

func (p *Planner) isReady(state *State, node cluster.NodeID, partition cluster.Partition) bool {
	health := p.getHealth(node)
	if health == nil || !state.IsActive(node) {
		return false
	}
	executor := health.GetExecutor(partition)
	return executor != nil && executor.IsReady
}
