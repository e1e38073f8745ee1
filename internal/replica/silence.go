package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/stream"
)

// stallReportLifetime is the silence after which a voter's reported stall is ignored.
const stallReportLifetime = 5 * time.Second

// measureStarvation sets the tolerance at a heartbeat. It covers the process's own
// last stall, since the packets of that time may not have been read yet.
func (r *Replica) measureStarvation() {
	c := &r.controller
	// A busy process runs its heartbeat at a tick, up to one batch interval after it is due.
	c.stalls.Record(r.now, stream.HeartbeatInterval+r.schedule.interval)
	stalls := make([]time.Duration, len(r.state.Voters))
	for index, id := range r.state.Voters {
		if p := r.getPeer(id); p.report != nil && r.now-p.heardAt < stallReportLifetime+c.stalls.Last {
			stalls[index] = p.report.Health.Stall
		}
	}
	shared := control.GetTolerance(stalls)
	c.tolerance, c.planner.Tolerance = shared+c.stalls.Last, shared
	c.leaseGrace.Store(int64(2 * shared))
}

// isCutOff reports whether the lease has lapsed for longer than starvation explains.
// Until then waiting requests go on: only the start of a read needs the lease.
func (r *Replica) isCutOff() bool {
	return !r.serving.Load().membership.isLive(max(0, r.environment.Now()-r.getLeaseGrace()))
}

func (r *Replica) getLeaseGrace() time.Duration { return time.Duration(r.controller.leaseGrace.Load()) }

// getSubmissionExecutor returns an executor that will report the outcome of a
// transaction on slots. Outcomes wait until they are stable, and so need no lease.
func (r *Replica) getSubmissionExecutor(slots cluster.SlotSet) (*executor.Executor, error) {
	if r.isCutOff() {
		return nil, r.leaseError
	}
	return r.findReadyExecutor(slots)
}

// updateIsolation notes at a heartbeat whether waiting requests can still finish.
// An evicted process that hears a quorum goes on learning outcomes and stability.
func (r *Replica) updateIsolation() {
	r.controller.isIsolated.Store(r.isCutOff() && r.countConnectedVoters() < stream.Quorum)
}

func (r *Replica) countConnectedVoters() (count int) {
	for _, id := range r.state.Voters {
		if p := r.getPeer(id); p == r.self || r.isConnected(p) {
			count++
		}
	}
	return count
}

func (r *Replica) findReadyExecutor(slots cluster.SlotSet) (*executor.Executor, error) {
	for _, e := range r.serving.Load().ready {
		if e.GetPartition().GetSlots().Overlaps(slots) {
			return e, nil
		}
	}
	return nil, errNoExecutor
}

// getSilence returns the part of the time since heardAt that starvation does not explain.
func (r *Replica) getSilence(heardAt time.Duration) time.Duration {
	if heardAt == 0 {
		return r.now
	}
	return max(0, r.now-heardAt-r.controller.tolerance)
}

// getIsolationTime returns the time for which p, by its own report, has heard no quorum
// of the map's voters, or zero.
func (r *Replica) getIsolationTime(p *peer) time.Duration {
	if p.report == nil || len(p.report.Health.Silences) <= stream.VoterCount-stream.Quorum {
		return 0
	}
	return getQuorumSilence(r.state.Voters, p.report.Health.GetSilence)
}

// getLeaderIsolationTime is getIsolationTime for the leader of group. One that has a quorum
// of the group's old voters still commits, and so lets restarted voters catch up (H20).
func (r *Replica) getLeaderIsolationTime(p *peer, group *stream.Group) time.Duration {
	getSilence := func(id uint64) time.Duration { return p.report.Health.GetSilence(control.GetNodeID(id)) }
	base := group.GetBase()
	return min(r.getIsolationTime(p), max(getQuorumSilence(base.Voters, getSilence), getQuorumSilence(base.OutgoingVoters, getSilence)))
}

// getQuorumSilence returns the shortest time within which a quorum of voters was heard,
// or zero if voters is empty.
func getQuorumSilence[ID any](voters []ID, getSilence func(ID) time.Duration) time.Duration {
	if len(voters) == 0 {
		return 0
	}
	silences := make([]time.Duration, len(voters))
	for index, id := range voters {
		silences[index] = getSilence(id)
	}
	slices.Sort(silences)
	return silences[len(voters)/2]
}
