package control

import (
	"log/slog"
	"reflect"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// downTimeout is the silence after which a node is marked down.
const downTimeout = 2 * time.Second

// Planner computes the control leader's next state.
type Planner struct {
	// Self is the node that runs the planner.
	Self   cluster.NodeID
	Logger *slog.Logger
	// ReplaceAfter is the silence after which a node's roles move elsewhere.
	ReplaceAfter time.Duration
	// Tolerance is the current result of GetTolerance.
	Tolerance time.Duration
	// UsesGates makes the members that do not vote gated.
	UsesGates bool
	// Observe returns what Self knows about a node.
	Observe func(cluster.NodeID) Observation
	// IsReconfigured reports whether every Raft group has exactly the voters of the current state.
	IsReconfigured func() bool

	now time.Duration
	// plannedAt is the previous call of Plan, and startedAt the first of an
	// unbroken series of calls. Silence before startedAt may be Self's own.
	plannedAt, startedAt time.Duration
	// quorumLostAt is the last time at which no quorum of the voters heard a quorum.
	quorumLostAt time.Duration
	candidacies  map[cluster.NodeID]*candidacy
	// connectedAt holds the last time at which each node was heard and could hear.
	connectedAt map[cluster.NodeID]time.Duration
	splitTimer  splitTimer
	target      rosterTarget
}

// Plan returns the state that should follow current, or nil if it is the same.
func (p *Planner) Plan(now time.Duration, current *State, commands []Command) *State {
	// A leader that can send but not receive would evict the majority, and its
	// successor would commit that proposal.
	health := p.Observe(p.Self).Health
	if health != nil && !hearsQuorum(current, health, timeouts.Suspicion) {
		return nil
	}
	if now-p.plannedAt > downTimeout/2 {
		p.startedAt, p.target = now, rosterTarget{}
	}
	p.now, p.plannedAt = now, now
	next := current.clone()
	next.Version++
	for _, command := range commands {
		command.apply(next)
	}
	p.planNodeStates(next)
	p.trackStarvation(next)
	p.planRemovals(next)
	p.planSiteLoss(next)
	p.planRevocations(next)
	p.planCoverage(next)
	p.planJoins(next)
	p.planVoters(next)
	p.planSplit(next)
	for site := range cluster.SiteCount {
		p.planExecutors(next, site)
	}
	if len(next.Roster) == 0 {
		next.Roster = nil
	}
	previous := *current
	previous.Version++
	if reflect.DeepEqual(next, &previous) {
		return nil
	}
	return next
}

// getHealth returns node's report if it is recent, and otherwise nil.
func (p *Planner) getHealth(node cluster.NodeID) *Health {
	observation := p.Observe(node)
	if p.now-observation.HeardAt < timeouts.Suspicion {
		return observation.Health
	}
	return nil
}

func (p *Planner) planNodeStates(state *State) {
	if p.connectedAt == nil {
		p.connectedAt = make(map[cluster.NodeID]time.Duration)
	}
	for index := range state.Nodes {
		node := &state.Nodes[index]
		observation := p.Observe(node.ID)
		// A node that only sends applies nothing, so its executors must move too (H7).
		if observation.Health != nil && !hearsQuorum(state, observation.Health, downTimeout/2) {
			observation.HeardAt = p.connectedAt[node.ID]
		}
		p.connectedAt[node.ID] = observation.HeardAt
		silence := p.now - max(observation.HeardAt, p.startedAt)
		switch {
		case observation.HeardAt != 0 && p.now-observation.HeardAt < downTimeout/2:
			node.State, node.Incarnation = cluster.NodeUp, observation.Incarnation
		case silence >= p.ReplaceAfter:
			node.State = cluster.NodeOut
		case silence >= downTimeout && node.State == cluster.NodeUp:
			node.State = cluster.NodeDown
		}
	}
}

// isReportedByQuorum reports whether the health of a quorum of voterIDs satisfies holds.
func (p *Planner) isReportedByQuorum(voterIDs []uint64, holds func(*Health) bool) bool {
	count := 0
	for _, id := range voterIDs {
		observation := p.Observe(GetNodeID(id))
		if observation.RaftID == id && observation.Health != nil && holds(observation.Health) {
			count++
		}
	}
	return count >= stream.Quorum
}

// planRemovals ends the memberships that can hold no lease in any voter
// configuration (H10).
func (p *Planner) planRemovals(state *State) {
	if len(state.PreviousVoterIDs) > 0 && p.isReportedByQuorum(state.PreviousVoterIDs, func(health *Health) bool { return health.ExpiredThrough >= state.Epoch }) {
		state.PreviousVoterIDs = nil
	}
	state.Roster = slices.DeleteFunc(state.Roster, func(member cluster.Member) bool {
		hasExpired := func(health *Health) bool { return health.RevokedThrough >= member.RevokedAt }
		return member.RevokedAt != 0 && p.isReportedByQuorum(state.VoterIDs, hasExpired) &&
			(len(state.PreviousVoterIDs) == 0 || p.isReportedByQuorum(state.PreviousVoterIDs, hasExpired))
	})
}

// planVoters replaces each lost voter by its node's new disk or by a spare in
// the same site, so that the voters stay 3+3+3 (H22).
func (p *Planner) planVoters(state *State) {
	if len(state.OutgoingVoters) > 0 && len(state.PreviousVoterIDs) == 0 && p.IsReconfigured() {
		state.OutgoingVoters = nil
	}
	if len(state.PreviousVoterIDs) > 0 {
		return
	}
	previous := slices.Clone(state.VoterIDs)
	for index, id := range state.Voters {
		if !isEligible(state.GetNode(id)) || p.shouldLeaveRack(state, id) {
			if spare := p.findSpare(state, id); spare != 0 {
				if !slices.Contains(state.OutgoingVoters, id) {
					state.OutgoingVoters = append(slices.Clip(state.OutgoingVoters), id)
				}
				id = spare
			}
		}
		if p.getHealth(id) != nil {
			state.Voters[index], state.VoterIDs[index] = id, p.Observe(id).RaftID
		}
	}
	if !slices.Equal(previous, state.VoterIDs) {
		state.PreviousVoterIDs, state.Epoch = previous, state.Version
	}
}
