package replica

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/stream"
)

// maxCommandCount bounds the commands that await the next plan.
const maxCommandCount = 1024

// controller is this process's part in the control group.
type controller struct {
	planner      control.Planner
	encodedState []byte
	commands     []control.Command
	// sightings holds the last heartbeat of each node without the metadata role.
	sightings  map[cluster.NodeID]control.Observation
	isFounding bool
	stalls     control.StallMeter
	// tolerance is added to every timeout while the cluster is starved of CPU.
	tolerance time.Duration
	// votedAt is the last heartbeat at which the map had this process as a voter.
	votedAt time.Duration
	// coveredAt is the last heartbeat at which no connected voter reported a higher coverage.
	coveredAt time.Duration
	// leaseGrace is the duration for which a lapsed lease cancels nothing. It is read without a lock.
	leaseGrace atomic.Int64
	// isIsolated says that waiting requests cannot finish here. It is read without a lock.
	isIsolated atomic.Bool
}

// adoptState installs a committed control state if it is newer.
func (r *Replica) adoptState(data []byte) {
	state, err := control.DecodeState(data)
	if err != nil {
		r.stop(err)
		return
	}
	if state.Version <= r.state.Version {
		return
	}
	for _, member := range state.Roster {
		if member.RevokedAt > r.state.Version {
			r.config.Logger.Info("roster member is revoked", "member", member.Node, "map_version", member.RevokedAt)
		}
	}
	r.state, r.self.mapVersion, r.controller.encodedState = state, state.Version, slices.Clone(data)
	r.addPeers()
	r.trackMembership()
	r.publishServing()
	r.wake()
}

// getHealth returns the health for this process's next report.
func (r *Replica) getHealth() control.Health {
	health := control.Health{
		ExpiredThrough: r.grantor.GetExpiredThrough(r.now, &r.state.Map, r.state.Epoch),
		RevokedThrough: r.grantor.GetExpiredThrough(r.now, &r.state.Map, 0),
		Lag:            max(0, r.feedLag.getLag(r.now)-2*r.controller.tolerance),
		Stall:          r.controller.stalls.Longest,
		QuorumSilence:  max(0, getQuorumSilence(r.state.Voters, func(id cluster.NodeID) time.Duration { return r.now - r.getPeer(id).heardAt })-r.controller.stalls.Last),
		IsLeaving:      r.isLeaving,
		Executors:      r.getExecutorHealth(),
	}
	if slices.Contains(r.state.VoterIDs, r.self.disk.ID) && !r.isLeaving {
		health.Coverage = r.controller.planner.GetCoverage(r.now, r.state)
	}
	for _, p := range r.peers {
		if silence := r.getSilence(p.heardAt); p != r.self && silence >= control.SuspicionTimeout {
			health.Silences = append(health.Silences, control.Silence{Node: p.id, Duration: silence})
		}
	}
	return health
}

func (r *Replica) observe(node cluster.NodeID) control.Observation {
	index, found := r.findPeer(node)
	if !found {
		seen := r.controller.sightings[node]
		seen.HeardAt = r.now - r.getSilence(seen.HeardAt)
		return seen
	}
	p := r.peers[index]
	observation := control.Observation{HeardAt: r.now - r.getSilence(p.heardAt), Incarnation: p.disk.Incarnation, RaftID: p.disk.ID}
	if p.report != nil {
		observation.Health = &p.report.Health
	}
	return observation
}

// planState proposes the next control state. With one proposal at a time, each
// committed state follows from the one before.
func (r *Replica) planState() {
	group := r.groups[controlGroup]
	var output stream.Output
	group.Truncate(group.GetCommitIndex(), &output)
	r.queueUpdates(output.Updates)
	if !group.IsSettled() {
		return
	}
	if next := r.controller.planner.Plan(r.now, r.state, r.controller.commands); next != nil {
		group.Propose(next.Encode())
	}
	r.controller.commands = nil
}

// isReconfigured reports whether every group has applied the map's voters, and
// those of them that answer have caught up and applied that too.
func (r *Replica) isReconfigured() bool {
	expected := slices.Sorted(slices.Values(r.state.VoterIDs))
	for index, group := range r.groups {
		base := group.GetBase()
		if len(base.OutgoingVoters) > 0 || !slices.Equal(slices.Sorted(slices.Values(base.Voters)), expected) {
			return false
		}
		if len(r.findNearest(func(p *peer) bool {
			report := &p.report.Groups[index]
			return slices.Contains(expected, p.disk.ID) && (!report.IsCaughtUp || report.Configuration.Index < base.ConfigurationIndex)
		})) > 0 {
			return false
		}
	}
	return true
}

func (r *Replica) queueCommand(command *control.Command) {
	if r.groups[controlGroup].IsLeader() && len(r.controller.commands) < maxCommandCount {
		r.controller.commands = append(r.controller.commands, *command)
	}
}

// Propose sends command to the control leader unless the map already reflects
// it. The caller repeats the call until it is done or fails.
func (r *Replica) Propose(command control.Command) (isDone bool, err error) {
	defer r.unlock()
	if !r.lock() || r.state.Version == 0 {
		return false, nil
	}
	isDone, err = command.Check(r.state)
	if leader, _ := r.findLeader(controlGroup); leader != nil && !isDone && err == nil {
		r.sendLater(leader.id, LaneControl, &message{Command: &command})
	}
	return isDone, err
}

// ObserveNode records a heartbeat of a node without the metadata role.
func (r *Replica) ObserveNode(node cluster.NodeID, incarnation uint64) {
	defer r.unlock()
	r.lock()
	r.recordSightings([]sighting{{control.Silence{Node: node}, incarnation}})
}

func (r *Replica) recordSightings(sightings []sighting) {
	for _, seen := range sightings {
		if heardAt := r.now - seen.Duration; heardAt > r.controller.sightings[seen.Node].HeardAt {
			r.controller.sightings[seen.Node] = control.Observation{HeardAt: heardAt, Incarnation: seen.Incarnation}
		}
	}
}

// addSightings returns heartbeat with the recent sightings if p leads the control group.
func (r *Replica) addSightings(p *peer, heartbeat *report) *report {
	if p.report == nil || !p.report.Groups[controlGroup].IsLeader {
		return heartbeat
	}
	extended := *heartbeat
	for _, node := range slices.Sorted(maps.Keys(r.controller.sightings)) {
		if seen := r.controller.sightings[node]; r.now-seen.HeardAt < time.Second/4 {
			extended.Sightings = append(extended.Sightings, sighting{control.Silence{Node: node, Duration: r.now - seen.HeardAt}, seen.Incarnation})
		}
	}
	return &extended
}

// Leave starts a planned stop. It reports whether the process has left the
// roster and leads no group.
func (r *Replica) Leave() (isDone bool) {
	defer r.unlock()
	if !r.lock() {
		return true
	}
	r.isLeaving = true
	return r.state.GetMember(r.config.Self) == nil && !slices.ContainsFunc(r.groups[:], (*stream.Group).IsLeader)
}
