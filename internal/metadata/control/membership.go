package control

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

const (
	// EvictionLag and joinLag are the lags above which a member is evicted and
	// below which a process may join.
	EvictionLag = time.Second
	joinLag     = 200 * time.Millisecond
	// gatedEvictionLag applies to a gated member, whose lag delays no write. From EvictionLag, and protocol.V6, it
	// refuses requests itself, and it serves again as soon as it has caught up.
	gatedEvictionLag = 10 * time.Second
	// gatedLinkGrace is added to the timeouts of a link between two gated members, for which no write waits. A large
	// cluster has thousands of those, and the end that goes may be the healthy one. A lasting cut keeps both from truncating their logs.
	gatedLinkGrace = 1500 * time.Millisecond
	// An evicted process must stay healthy for a probation before it joins again. The probation
	// doubles with each eviction in a probationMemory, except a gated member's: its next pause stalls
	// no write, and its absence overloads the other executors of its partition.
	minProbation    = time.Second
	maxProbation    = 8 * time.Second
	probationMemory = time.Minute
	// siteProbation replaces minProbation for a process whose whole site has been evicted, because all of that site's
	// reads cross the WAN meanwhile. The reports of that time show whether the process lags by joinLag. See journal/returning-site.md.
	siteProbation = joinLag + 2*timeouts.Heartbeat
)

// candidacy is the history that keeps one process from flapping.
type candidacy struct {
	incarnation            uint64
	unhealthyAt, evictedAt time.Duration
	probation              time.Duration
	// isSiteEvicted says that the process's site has been without a member at some time since evictedAt.
	isSiteEvicted bool
	// starvedAt is the last time at which the process was connected, but lagged or had stalled.
	starvedAt time.Duration
}

// getProbation returns the time for which the process must be healthy before it joins.
func (c *candidacy) getProbation() time.Duration {
	if c.isSiteEvicted && c.probation == minProbation {
		return siteProbation
	}
	return c.probation
}

func (p *Planner) getCandidacy(node cluster.NodeID) *candidacy {
	if p.candidacies == nil {
		p.candidacies = make(map[cluster.NodeID]*candidacy)
	}
	incarnation := p.Observe(node).Incarnation
	if existing := p.candidacies[node]; existing == nil || existing.incarnation != incarnation {
		p.candidacies[node] = &candidacy{incarnation: incarnation}
	}
	return p.candidacies[node]
}

// getSilence returns the longer silence of the two directions between a and b.
func (p *Planner) getSilence(a, b cluster.NodeID) (silence time.Duration) {
	for _, link := range [][2]cluster.NodeID{{a, b}, {b, a}} {
		if health := p.getHealth(link[0]); health != nil {
			silence = max(silence, health.GetSilence(link[1]))
		}
	}
	return silence
}

// isLinkSilent reports whether the link between a and b has been silent for timeout, plus gatedLinkGrace if both are gated.
func (p *Planner) isLinkSilent(state *State, a, b cluster.NodeID, timeout time.Duration) bool {
	isGated := func(node cluster.NodeID) bool {
		member := state.GetMember(node)
		return p.mustBeGated(state, node) && (member == nil || member.IsGated)
	}
	silence := p.getSilence(a, b)
	return silence >= timeout+gatedLinkGrace || silence >= timeout && (!isGated(a) || !isGated(b))
}

// hearsQuorum reports whether a quorum of the voters is less than timeout silent
// to the process that reported health. Without one it can hold no lease.
func hearsQuorum(state *State, health *Health, timeout time.Duration) bool {
	count := 0
	for _, voter := range state.Voters {
		if health.GetSilence(voter) < timeout {
			count++
		}
	}
	return count >= stream.Quorum
}

// isHeardByQuorum reports whether a quorum of the voters has recently heard node.
func (p *Planner) isHeardByQuorum(state *State, node cluster.NodeID) bool {
	count := 0
	for _, voter := range state.Voters {
		if health := p.getHealth(voter); health != nil && health.GetSilence(node) == 0 {
			count++
		}
	}
	return count >= stream.Quorum
}

// isIsolated reports whether node hears no quorum, given the planner's tolerance. Its
// own may be outdated for that very reason, and then hides most of its silences.
func (p *Planner) isIsolated(node cluster.NodeID) bool {
	health := p.getHealth(node)
	return health != nil && health.QuorumSilence-p.Tolerance >= timeouts.Suspicion
}

func getActiveNodes(state *State) (nodes []cluster.NodeID) {
	for _, member := range state.Roster {
		if member.RevokedAt == 0 {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

func (p *Planner) evictMember(state *State, node cluster.NodeID, reason string) {
	state.GetMember(node).RevokedAt = state.Version
	history := p.getCandidacy(node)
	if p.now-history.evictedAt > probationMemory || state.GetMember(node).IsGated {
		history.probation = 0
	}
	history.evictedAt, history.unhealthyAt, history.isSiteEvicted = p.now, p.now, false
	history.probation = min(max(2*history.probation, minProbation), maxProbation)
	var details Health
	report := p.Observe(node).Health
	if report != nil {
		details = *report
	}
	p.Logger.Warn("evicting a roster member", "member", node, "reason", reason, "lag", details.Lag, "unheard_nodes", details.Silences, "probation", history.probation)
}

// getMedianLag returns the usual lag among the members. If it is high, the cause
// is load, so only a lag well above it counts against a process.
func (p *Planner) getMedianLag(state *State) time.Duration {
	var lags []time.Duration
	for _, node := range getActiveNodes(state) {
		if health := p.getHealth(node); health != nil {
			lags = append(lags, health.Lag)
		}
	}
	return getMedian(lags)
}

// TrackQuorum notes whether a quorum of the voters hears a quorum. Every process that may
// become the control leader calls it at each heartbeat.
func (p *Planner) TrackQuorum(now time.Duration, state *State) {
	p.now = now
	connected := selectVoters(state, func(voter cluster.NodeID) bool {
		health := p.getHealth(voter)
		return health != nil && hearsQuorum(state, health, timeouts.Suspicion)
	})
	if connected.getSize() < stream.Quorum {
		p.quorumLostAt = p.now
	}
}

func (p *Planner) planRevocations(state *State) {
	// Without a quorum, and until their next reports, healthy members show silences and lag too.
	mayEvict := p.now-p.quorumLostAt >= timeouts.Suspicion
	maxLag := max(EvictionLag, 3*p.getMedianLag(state))
	for _, node := range getActiveNodes(state) {
		member, health := state.GetMember(node), p.getHealth(node)
		switch {
		case health == nil:
		case p.Observe(node).Incarnation != member.Incarnation || health.IsLeaving || !canServe(state, node) || member.IsGated != p.mustBeGated(state, node):
			member.RevokedAt = state.Version
		case !mayEvict:
		case !hearsQuorum(state, health, p.getEvictionTimeout()):
			// Such members may all hear each other, and would then keep the rest from joining.
			p.evictMember(state, node, "it hears no quorum of the voters")
		case health.Lag >= maxLag && (!member.IsGated || health.Lag >= gatedEvictionLag || state.GetClusterVersion() < protocol.V6):
			p.evictMember(state, node, "it lags behind the log")
		}
	}
	if !mayEvict {
		return
	}
	for node := p.findDisconnected(state); node != 0; node = p.findDisconnected(state) {
		p.evictMember(state, node, "it is silent, or a link to another member is")
	}
}

// findDisconnected returns the member to evict next, or zero if all members
// hear each other. Stability needs every link between members, so one end of a
// silent link must go (H11): the end that has lost a quorum in either direction, or
// the one that allows the lower coverage, or else the one with the most doubtful links.
func (p *Planner) findDisconnected(state *State) cluster.NodeID {
	active := getActiveNodes(state)
	var candidates []cluster.NodeID
	doubtfulCounts, absences := make(map[cluster.NodeID]int), make(map[cluster.NodeID]int)
	for _, node := range active {
		isDisconnected := false
		for _, other := range active {
			if p.getSilence(node, other) >= timeouts.Suspicion {
				doubtfulCounts[node]++
				isDisconnected = isDisconnected || p.isLinkSilent(state, node, other, p.getEvictionTimeout())
			}
		}
		// Nobody reports on a node if every member is dead, as after a power loss.
		unheard := p.now - max(p.Observe(node).HeardAt, p.startedAt)
		if unheard >= p.getEvictionTimeout() {
			isDisconnected = true
			doubtfulCounts[node]++
		}
		if isDisconnected {
			candidates = append(candidates, node)
			// If most members are dead, the living ones have the most doubtful links.
			if !p.isHeardByQuorum(state, node) || p.isIsolated(node) {
				absences[node] = 1
			}
		}
	}
	if len(candidates) == 0 {
		return 0
	}
	graph, coverages := p.getVoterGraph(state), make(map[cluster.NodeID]Coverage)
	for _, node := range candidates {
		coverages[node] = p.getCoverageWith(state, graph, node)
	}
	getDistance := func(node cluster.NodeID) int {
		if node == p.Self {
			return -1
		}
		return (state.GetNode(node).Site - state.GetNode(p.Self).Site + cluster.SiteCount) % cluster.SiteCount
	}
	return slices.MaxFunc(candidates, func(a, b cluster.NodeID) int {
		return cmp.Or(cmp.Compare(absences[a], absences[b]), cmp.Compare(coverages[b], coverages[a]),
			cmp.Compare(doubtfulCounts[a], doubtfulCounts[b]), cmp.Compare(getDistance(a), getDistance(b)))
	})
}

// mustBeGated reports whether node joins as a gated member. That is fixed for one
// membership, so a node that starts or stops voting joins again.
func (p *Planner) mustBeGated(state *State, node cluster.NodeID) bool {
	return p.UsesGates && !slices.Contains(state.Voters, node)
}

// canServe reports whether node has a use for a roster membership.
func canServe(state *State, node cluster.NodeID) bool {
	return !state.GetNode(node).Draining || state.hasExecutor(node)
}

func (p *Planner) getJoinLag(state *State) time.Duration {
	return max(joinLag, 3*p.getMedianLag(state)/2)
}

// isFit reports whether node could join, apart from its links to the members.
func (p *Planner) isFit(state *State, node cluster.NodeID, maxLag time.Duration) bool {
	health := p.getHealth(node)
	return health != nil && !health.IsLeaving && !health.IsLagUnknown && health.Lag < maxLag &&
		canServe(state, node) && hearsQuorum(state, health, timeouts.Suspicion)
}

// isCutFromMember reports whether a link between node and a member has been silent for timeout.
func (p *Planner) isCutFromMember(state *State, node cluster.NodeID, timeout time.Duration) bool {
	return slices.ContainsFunc(getActiveNodes(state), func(member cluster.NodeID) bool { return p.isLinkSilent(state, node, member, timeout) })
}

// hasUnservedPartition reports whether node has an executor of a partition that no member has.
// A probation would then refuse all requests of that partition to avoid a stall.
func hasUnservedPartition(state *State, node cluster.NodeID) bool {
	return slices.ContainsFunc(state.Partitions, func(executors []cluster.NodeID) bool {
		return slices.Contains(executors, node) && !slices.ContainsFunc(executors, state.IsActive)
	})
}

func (p *Planner) planJoins(state *State) {
	maxLag := p.getJoinLag(state)
	for _, node := range state.Nodes {
		if !node.Metadata || state.IsActive(node.ID) {
			continue
		}
		history := p.getCandidacy(node.ID)
		history.isSiteEvicted = history.isSiteEvicted || !state.HasActiveMember(node.Site)
		if health := p.getHealth(node.ID); health != nil && health.Stall < timeouts.Suspicion && p.isCutFromMember(state, node.ID, timeouts.Failover) {
			// Its lag came from the cut, before the reports showed that.
			history.starvedAt = 0
		}
		if !p.isFit(state, node.ID, maxLag) || p.isCutFromMember(state, node.ID, timeouts.Suspicion) {
			history.unhealthyAt = p.now
		} else if state.GetMember(node.ID) == nil &&
			(p.now-history.unhealthyAt >= history.getProbation() || hasUnservedPartition(state, node.ID)) {
			state.Roster = append(state.Roster, cluster.Member{Node: node.ID, Incarnation: history.incarnation, JoinedAt: state.Version, IsGated: p.mustBeGated(state, node.ID)})
		}
	}
}
