package control

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// The members of the roster must all hear each other. When a partition is partial,
// several sets of voters do, and each may reach a quorum through the voters that
// bridge the cut. Evicting and admitting nodes one by one can then settle on a
// single site, so the planner compares whole sets. See journal/partial-partitions.md.

// Coverage rates a set of voters by the sites that it lets serve.
type Coverage uint8

// FullCoverage is that of two whole sites. No roster is given up for more.
const FullCoverage Coverage = 24

// siteCoverages rates a site by its number of voters in a set. Majorities in more
// sites come first, and then whole sites. A single voter is not worth a move of the roster.
var siteCoverages = [VotersPerSite + 1]Coverage{0, 0, 10, FullCoverage / 2}

// voterSet has bit i for State.Voters[i]. The voters of a site are adjacent.
type voterSet uint16

const allVoters voterSet = 1<<stream.VoterCount - 1

func (s voterSet) contains(index int) bool { return s&(1<<index) != 0 }

func (s voterSet) getSize() int { return bits.OnesCount16(uint16(s)) }

func (s voterSet) getCoverage() (coverage Coverage) {
	for ; s != 0; s >>= VotersPerSite {
		coverage += siteCoverages[(s & (1<<VotersPerSite - 1)).getSize()]
	}
	return min(coverage, FullCoverage)
}

func selectVoters(state *State, isSelected func(cluster.NodeID) bool) (selected voterSet) {
	for index, voter := range state.Voters {
		if isSelected(voter) {
			selected |= 1 << index
		}
	}
	return selected
}

// voterGraph holds the links between the voters that the planner hears.
type voterGraph struct {
	// neighbors holds, for each voter, itself and those that it hears and is heard by.
	neighbors [stream.VoterCount]voterSet
	// viable holds the voters that could keep a lease.
	viable voterSet
}

// getNeighbors returns the voters with which node has no doubtful link.
func (p *Planner) getNeighbors(state *State, node cluster.NodeID) voterSet {
	health := p.getHealth(node)
	return selectVoters(state, func(voter cluster.NodeID) bool {
		other := p.getHealth(voter)
		return health != nil && other != nil && max(health.GetSilence(voter), other.GetSilence(node)) < timeouts.Suspicion
	})
}

func (p *Planner) getVoterGraph(state *State) *voterGraph {
	graph := new(voterGraph)
	for index, voter := range state.Voters {
		graph.neighbors[index] = p.getNeighbors(state, voter)
		health := p.getHealth(voter)
		// A link to a voter that the planner does not hear is known from one end only.
		reachable := graph.neighbors[index] | selectVoters(state, func(other cluster.NodeID) bool {
			return health != nil && p.getHealth(other) == nil && health.GetSilence(other) == 0
		})
		if reachable.getSize() >= stream.Quorum && !health.IsLeaving {
			graph.viable |= 1 << index
		}
	}
	return graph
}

func (g *voterGraph) isClique(set voterSet) bool {
	for index, neighbors := range g.neighbors {
		if set.contains(index) && set&^neighbors != 0 {
			return false
		}
	}
	return true
}

// findClique returns the viable voters among candidates that all hear each other and
// have the highest coverage. Of equal sets it takes the one nearest to members.
func (g *voterGraph) findClique(candidates, members voterSet) (best voterSet) {
	candidates &= g.viable
	for set := candidates; set != 0; set = (set - 1) & candidates {
		if cmp.Or(cmp.Compare(set.getCoverage(), best.getCoverage()), (set&members).getSize()-(best&members).getSize(), best.getSize()-set.getSize()) > 0 && g.isClique(set) {
			best = set
		}
	}
	return best
}

// getCoverageWith returns the highest coverage of a roster that can include node.
func (p *Planner) getCoverageWith(state *State, graph *voterGraph, node cluster.NodeID) Coverage {
	neighbors := p.getNeighbors(state, node)
	if graph.viable == allVoters && neighbors == allVoters && graph.isClique(allVoters) {
		return FullCoverage
	}
	return graph.findClique(neighbors, 0).getCoverage()
}

// GetCoverage returns the highest coverage of a roster that can include Self. A
// planner sees no set of voters that it does not hear, so the control leader yields
// to a voter that reports more.
func (p *Planner) GetCoverage(now time.Duration, state *State) Coverage {
	p.now = now
	return p.getCoverageWith(state, p.getVoterGraph(state), p.Self)
}

// rosterTarget is a set of voters that has been better than the roster's since foundAt.
type rosterTarget struct {
	voters  voterSet
	foundAt time.Duration
}

// planCoverage evicts the members whose links keep a set of voters with a higher
// coverage out of the roster. Each such move raises the coverage, so the roster does
// not flap while the links stay as they are.
func (p *Planner) planCoverage(state *State) {
	members := selectVoters(state, state.IsActive)
	if members == allVoters {
		p.target = rosterTarget{}
		return
	}
	maxLag := p.getJoinLag(state)
	fit := selectVoters(state, func(voter cluster.NodeID) bool { return p.isFit(state, voter, maxLag) })
	best := p.getVoterGraph(state).findClique(members|fit, members)
	if best != p.target.voters {
		p.target = rosterTarget{best, p.now}
	}
	var joiners []cluster.NodeID
	for index, voter := range state.Voters {
		if !(best &^ members).contains(index) {
			continue
		}
		if p.now-p.target.foundAt < max(p.getEvictionTimeout(), p.getCandidacy(voter).probation) || state.GetMember(voter) != nil {
			return
		}
		joiners = append(joiners, voter)
	}
	obstacles := slices.DeleteFunc(getActiveNodes(state), func(member cluster.NodeID) bool {
		return !slices.ContainsFunc(joiners, func(joiner cluster.NodeID) bool { return p.getSilence(member, joiner) >= p.getEvictionTimeout() })
	})
	if len(obstacles) == 0 {
		return
	}
	// The nodes that the obstacles kept out have served their probation meanwhile.
	for _, history := range p.candidacies {
		history.unhealthyAt = min(history.unhealthyAt, p.target.foundAt)
	}
	for _, member := range obstacles {
		p.evictMember(state, member, "it is cut off from voters that let more sites serve")
	}
}
