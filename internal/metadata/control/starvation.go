package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// When most processes are starved of CPU, silence and lag say nothing about any
// one of them, and evictions and elections only add load. So each process reports
// how late its heartbeats run, and all timeouts stretch unless a quorum of the
// voters runs on time. See journal/starvation.md.
const (
	// stallHalfLife is the time in which a process's longest stall loses half its weight.
	stallHalfLife = 5 * time.Second
	// After punctualCount heartbeats in a row within punctualStall the starvation
	// is over, and the half-life is recoveryHalfLife.
	punctualCount    = 7
	punctualStall    = 10 * time.Millisecond
	recoveryHalfLife = 100 * time.Millisecond
	// harmlessStall is the stall that the unstretched timeouts allow for.
	harmlessStall = 100 * time.Millisecond
	// maxStall bounds the stall that is reported, and with it the tolerance.
	maxStall = 1600 * time.Millisecond
	// stallReportLifetime is the silence after which a voter's reported stall is ignored.
	stallReportLifetime = 5 * time.Second
)

// StallMeter measures how late one process's heartbeats run.
type StallMeter struct {
	heartbeatAt time.Duration
	// streak counts the punctual heartbeats since the last late one.
	streak int
	// Last is the lateness of the latest heartbeat, and Longest a decaying maximum.
	Last, Longest time.Duration
}

// Record notes a heartbeat at now that was due interval after the previous one.
func (m *StallMeter) Record(now, interval time.Duration) {
	if m.heartbeatAt != 0 {
		m.Last = max(0, now-m.heartbeatAt-interval)
		halfLife := stallHalfLife
		m.streak++
		if m.Last > punctualStall {
			m.streak = 0
		} else if m.streak >= punctualCount {
			halfLife = recoveryHalfLife
		}
		decay := math.Exp2(-float64(now-m.heartbeatAt) / float64(halfLife))
		m.Longest = max(time.Duration(decay*float64(m.Longest)), min(m.Last, maxStall))
	}
	m.heartbeatAt = now
}

// VoterStall is a voter's last Health.Stall, and the time since the voter was heard.
type VoterStall struct{ Stall, Silence time.Duration }

// GetTolerance returns the time to add to each timeout. It follows the longest stall in the
// fastest quorum of voters, for which every lease and commit waits. It sorts voters.
func GetTolerance(voters []VoterStall) time.Duration {
	slices.SortFunc(voters, func(a, b VoterStall) int {
		return cmp.Or(
			cmp.Compare(max(a.Silence, timeouts.Failover), max(b.Silence, timeouts.Failover)),
			cmp.Compare(a.Stall, b.Stall))
	})
	longest := harmlessStall
	for _, voter := range voters[:min(len(voters), stream.Quorum)] {
		if voter.Silence < stallReportLifetime {
			longest = max(longest, voter.Stall)
		}
	}
	return 2 * (longest - harmlessStall)
}

// getTimeoutExtension adds to the tolerance that reported silences already allow for.
// The stalls of real processes have a long tail, and any one of all the links can
// cause an eviction.
func (p *Planner) getTimeoutExtension() time.Duration {
	const maxExtension = 2 * time.Second
	return min(2*p.Tolerance, maxExtension)
}

func (p *Planner) getEvictionTimeout() time.Duration {
	return timeouts.Eviction + p.getTimeoutExtension()
}

// getMedian returns the upper median of durations, or zero. It sorts them.
func getMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}
