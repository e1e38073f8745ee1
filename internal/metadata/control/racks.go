package control

import (
	"cmp"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
)

// sharesRack reports whether node id is in the rack of one of others.
func (s *State) sharesRack(id cluster.NodeID, others []cluster.NodeID) bool {
	node := s.GetNode(id)
	return node.Rack != "" && slices.ContainsFunc(others, func(other cluster.NodeID) bool { return node.SharesRack(s.GetNode(other)) })
}

func omitNode(nodes []cluster.NodeID, omitted cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool { return node == omitted })
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// findSpare returns the node that should take over from voter, if possible in a rack without another voter, or zero.
func (p *Planner) findSpare(state *State, voter cluster.NodeID) cluster.NodeID {
	spares := slices.DeleteFunc(state.getCandidates(state.GetNode(voter).Site), func(node cluster.NodeID) bool {
		return slices.Contains(state.Voters, node) || p.getHealth(node) == nil
	})
	if len(spares) == 0 {
		return 0
	}
	others := omitNode(state.Voters, voter)
	return slices.MinFunc(spares, func(a, b cluster.NodeID) int {
		return compareBools(state.sharesRack(a, others), state.sharesRack(b, others))
	})
}

// shouldLeaveRack reports whether voter, which works, should hand its vote to a spare in another
// rack. One voter moves at a time, and only while the cluster has all its slack.
func (p *Planner) shouldLeaveRack(state *State, voter cluster.NodeID) bool {
	isAbsent := func(node cluster.NodeID) bool {
		return !state.IsActive(node) || p.getHealth(node) == nil || !isEligible(state.GetNode(node))
	}
	if !state.sharesRack(voter, state.Voters) || len(state.OutgoingVoters) > 0 || slices.ContainsFunc(state.Voters, isAbsent) {
		return false
	}
	// A spare without a rack may not have reported it yet.
	spare := p.findSpare(state, voter)
	return spare != 0 && !isAbsent(spare) && state.GetNode(spare).Rack != "" && !state.sharesRack(spare, state.Voters)
}

// executorRanking orders the nodes of a site as executors of a partition, best first: by whether they are
// dedicated voters, then by whether they share a rack with another of its executors, then by their load.
type executorRanking struct {
	state *State
	loads map[cluster.NodeID]int
	// others are the executors that stay.
	others []cluster.NodeID
}

// compareFitness ignores the loads.
func (r executorRanking) compareFitness(a, b cluster.NodeID) int {
	return cmp.Or(compareBools(r.loads[a] >= dedicatedVoterLoad, r.loads[b] >= dedicatedVoterLoad),
		compareBools(r.state.sharesRack(a, r.others), r.state.sharesRack(b, r.others)))
}

func (r executorRanking) compareNodes(a, b cluster.NodeID) int {
	return cmp.Or(r.compareFitness(a, b), r.loads[a]-r.loads[b])
}

// isWorthMoving reports whether an executor should move from source to target.
func (r executorRanking) isWorthMoving(source, target cluster.NodeID) bool {
	fitness := r.compareFitness(target, source)
	return fitness < 0 || fitness == 0 && r.loads[source]-r.loads[target] >= 2
}
