package control

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
)

// dedicatedVoterNodeCount is the number of metadata nodes in a site from which its
// voters, which carry the whole log, run no executors.
const dedicatedVoterNodeCount = 9

// HasDedicatedVoters reports whether the voters of site should run no executors.
func (s *State) HasDedicatedVoters(site int) bool {
	return s.countMetadataNodes(site) >= dedicatedVoterNodeCount
}

// thirdReplicaNodeCount is the number of metadata nodes in a site from which a partition has three executors
// there. The voters then send half as much again inside the site, which pays where a copy takes many minutes.
const thirdReplicaNodeCount = 18

// chooseReplicaCount returns the number of executors of a partition in a site of nodeCount metadata nodes.
// In a large site the third keeps the partition durable when a site is down and another node fails,
// so nothing has to be copied. A leader of the previous release would remove it.
func chooseReplicaCount(nodeCount int, version protocol.Version) int {
	if nodeCount >= thirdReplicaNodeCount && version >= protocol.V5 {
		return minReplicaCount + 1
	}
	return minReplicaCount
}

// GetReplicaCount returns the number of executors that each partition should have in site.
func (s *State) GetReplicaCount(site int) int {
	return chooseReplicaCount(s.countMetadataNodes(site), s.GetClusterVersion())
}

// dedicatedVoterLoad exceeds the load of any other node.
const dedicatedVoterLoad = 2 * MaxPartitionCount

// getVoterLoad returns the number of executors that being a voter counts as in site.
func (s *State) getVoterLoad(site int) int {
	if s.HasDedicatedVoters(site) {
		return dedicatedVoterLoad
	}
	return 1
}

// planExecutors places the current partitions and those that they split into.
func (p *Planner) planExecutors(state *State, site int) {
	p.planLayout(state, state.Partitions, site)
	p.planLayout(state, state.NextPartitions, site)
}

// planLayout keeps the executors of each partition of layout in site (H7) in different racks
// if possible, and evens out the load. An executor moves by adding its successor first.
func (p *Planner) planLayout(state *State, layout [][]cluster.NodeID, site int) {
	candidates := slices.DeleteFunc(state.getCandidates(site), func(node cluster.NodeID) bool { return p.getHealth(node) == nil })
	replicaCount := state.GetReplicaCount(site)
	loads := make(map[cluster.NodeID]int)
	for _, node := range state.Voters {
		loads[node] = state.getVoterLoad(site)
	}
	for _, node := range slices.Concat(layout...) {
		loads[node]++
	}
	rankBeside := func(others []cluster.NodeID) executorRanking { return executorRanking{state, loads, others} }
	// findTarget returns the best node without an executor of partition, given the executors that stay.
	findTarget := func(partition int, others []cluster.NodeID) cluster.NodeID {
		free := slices.DeleteFunc(slices.Clone(candidates), func(node cluster.NodeID) bool {
			return slices.Contains(layout[partition], node)
		})
		if len(free) == 0 {
			return 0
		}
		return slices.MinFunc(free, rankBeside(others).compareNodes)
	}
	addExecutor := func(partition int, node cluster.NodeID) {
		layout[partition] = append(layout[partition], node)
		loads[node]++
	}
	removeExecutor := func(partition int, node cluster.NodeID) {
		layout[partition] = slices.DeleteFunc(layout[partition], func(other cluster.NodeID) bool { return other == node })
		loads[node]--
	}
	// A split places every executor anew, so moving one before it is wasted.
	isSettled := !state.IsSplitting()
	for partition := range layout {
		kept, leaving := splitReplicas(state, layout[partition], site)
		areReady := !slices.ContainsFunc(kept, func(node cluster.NodeID) bool {
			return !p.isReady(state, node, cluster.Partition{Index: partition, Count: len(layout)})
		})
		switch target := findTarget(partition, kept); {
		case target != 0 && (len(kept) < replicaCount || len(layout) == len(state.Partitions) && p.needsCopy(state, partition, site)):
			addExecutor(partition, target)
		case len(kept) < replicaCount || !areReady:
		case len(leaving) > 0:
			removeExecutor(partition, leaving[0])
		case len(kept) > replicaCount:
			removeExecutor(partition, slices.MaxFunc(kept, rankBeside(kept).compareNodes))
		default:
			continue
		}
		isSettled = false
	}
	// Each node receives at most one moving executor at a time.
	for partition := 0; isSettled && partition < len(layout); partition++ {
		kept, _ := splitReplicas(state, layout[partition], site)
		source := slices.MaxFunc(kept, rankBeside(kept).compareNodes)
		others := omitNode(kept, source)
		if target := findTarget(partition, others); target != 0 && state.IsActive(target) && rankBeside(others).isWorthMoving(source, target) {
			addExecutor(partition, target)
			loads[source]--
			candidates = slices.DeleteFunc(candidates, func(node cluster.NodeID) bool { return node == target })
		}
	}
}

// copyDelay is how long after an eviction the log alone keeps a partition durable. A node that
// was paused for a second has returned by then. The previous release has too short a log to wait.
const copyDelay = time.Second

// starvedCopyDelay replaces copyDelay for a node that is short of processor time. It falls silent again and
// again, and each copy would add to its load and to that of the node that takes over.
const starvedCopyDelay = 10 * time.Second

// isConnected reports whether node is heard, and hears a quorum of the voters and every member.
func (p *Planner) isConnected(state *State, node cluster.NodeID) bool {
	health := p.getHealth(node)
	return health != nil && hearsQuorum(state, health, timeouts.Eviction) && !p.isCutFromMember(state, node, timeouts.Eviction)
}

// trackStarvation notes the nodes that are slow for another reason than their links or their disks.
func (p *Planner) trackStarvation(state *State) {
	for index := range state.Nodes {
		id := state.Nodes[index].ID
		health := p.getHealth(id)
		switch {
		case health == nil:
		case health.IsLeaving:
			// The process has announced its coming silence, so an earlier lag does not explain that.
			p.getCandidacy(id).starvedAt = 0
		// A stall is measured by the process itself. It also makes its links look silent, as do the stalls of others.
		case health.Stall >= timeouts.Suspicion && hearsQuorum(state, health, health.Stall+timeouts.Suspicion),
			health.Lag >= joinLag && hearsQuorum(state, health, timeouts.Suspicion) && !p.isCutFromMember(state, id, timeouts.Suspicion):
			p.getCandidacy(id).starvedAt = p.now
		}
	}
}

func (p *Planner) isStarved(state *State, node cluster.NodeID) bool {
	history := p.candidacies[node]
	return history != nil && history.starvedAt != 0 && p.now-history.starvedAt < starvedCopyDelay && state.GetClusterVersion() >= protocol.V6
}

// needsCopy reports whether too few executors of a current partition work to truncate
// the log, and site has fewer than its share. Waiting until the others are out
// would let the log fill and refuse all writes (H7).
func (p *Planner) needsCopy(state *State, partition, site int) bool {
	var counts [cluster.SiteCount]int
	// evictedSites has the site of each executor that was evicted within copyDelay.
	var evictedSites []int
	for _, id := range state.Partitions[partition] {
		health := p.getHealth(id)
		if health != nil {
			if executor := health.GetExecutor(state.GetPartition(partition)); executor != nil && executor.HasFailed {
				continue
			}
		}
		// Each member truncates its log by the executors that it hears itself.
		if node := state.GetNode(id); node.State == cluster.NodeUp && (state.IsActive(id) || p.isConnected(state, id)) || p.isStarved(state, id) {
			counts[node.Site]++
		} else if history := p.candidacies[id]; history != nil && history.evictedAt != 0 && p.now-history.evictedAt < copyDelay {
			evictedSites = append(evictedSites, node.Site)
		}
	}
	// A pause takes one node at a time.
	if len(evictedSites) == 1 && state.GetClusterVersion() >= protocol.V5 {
		counts[evictedSites[0]]++
	}
	return !cluster.IsDurable(counts) && counts[site] < minReplicaCount
}

// splitReplicas returns those of nodes in site that may stay, and the others.
func splitReplicas(state *State, nodes []cluster.NodeID, site int) (kept, leaving []cluster.NodeID) {
	for _, id := range nodes {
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
