package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// measureStarvation sets the tolerance at a heartbeat. It covers the process's own
// last stall, since the packets of that time may not have been read yet. shared does not.
func (d *failureDetector) measureStarvation() (shared time.Duration) {
	// A busy process runs its heartbeat at a tick, up to one batch interval after it is due.
	d.stalls.Record(d.now, timeouts.Heartbeat+d.interval)
	stalls := make([]control.VoterStall, len(d.state.Voters))
	for index, id := range d.state.Voters {
		p := d.getPeer(id)
		stalls[index].Silence = d.now - p.heardAt - d.stalls.Last
		if p.report != nil {
			stalls[index].Stall = p.report.Health.Stall
		}
	}
	shared = control.GetTolerance(stalls)
	d.tolerance = shared + d.stalls.Last
	return shared
}

func (d *failureDetector) countConnectedVoters() (count int) {
	for _, id := range d.state.Voters {
		if p := d.getPeer(id); p == d.self || d.isConnected(p) {
			count++
		}
	}
	return count
}

// getSilence returns the part of the time since heardAt that starvation does not explain.
func (d *failureDetector) getSilence(heardAt time.Duration) time.Duration {
	if heardAt == 0 {
		return d.now
	}
	return max(0, d.now-heardAt-d.tolerance)
}

// getIsolationTime returns the time for which p, by its own report, has heard no quorum
// of the map's voters, or zero.
func (d *failureDetector) getIsolationTime(p *peer) time.Duration {
	if p.report == nil || len(p.report.Health.Silences) <= stream.VoterCount-stream.Quorum {
		return 0
	}
	return getQuorumSilence(d.state.Voters, p.report.Health.GetSilence)
}

// getLeaderIsolationTime is getIsolationTime for the leader of group. One that has a quorum
// of the group's old voters still commits, and so lets restarted voters catch up (H20).
func (d *failureDetector) getLeaderIsolationTime(p *peer, group *stream.Group) time.Duration {
	getSilence := func(id uint64) time.Duration { return p.report.Health.GetSilence(control.GetNodeID(id)) }
	base := group.GetBase()
	return min(d.getIsolationTime(p), max(getQuorumSilence(base.Voters, getSilence), getQuorumSilence(base.OutgoingVoters, getSilence)))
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

// getSiteSilence returns the longest time for which all voters of another site have been silent. It
// is zero after timeouts.Failover, so that the remaining sites keep their ordinary timeouts.
func (d *failureDetector) getSiteSilence() time.Duration {
	_, silence := control.FindSilentSite(d.state, func(id cluster.NodeID) time.Duration {
		p := d.getPeer(id)
		if p == d.self || p.heardAt == 0 {
			return 0
		}
		return d.getSilence(p.heardAt)
	})
	if silence > timeouts.Failover {
		return 0
	}
	return silence
}
