package replica

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// startJumps holds the gains of the log clock between the start of the process and its first lease. The clock starts at the
// last batch on the disk. A gain beyond the log is real time only if a roster member has kept running, and otherwise a jump of log time.
type startJumps struct {
	gains   []startGain
	isTaken bool
}

type startGain struct {
	object.TimeJump
	// mapVersion is the newest cluster map that the first packet from the gain on has shown, or zero.
	// A member that joins later may have been away while the log continued.
	mapVersion uint64
}

// recordClockGain follows an event that began at the log time previous.
func (r *Replica) recordClockGain(previous time.Duration) {
	if r.log.startJumps.isTaken || r.log.highest == 0 {
		return
	}
	if start, end := max(previous, r.log.highest.GetLogTime()), r.getLogTime(); end-start >= object.MinTimeJumpLength {
		jump := object.TimeJump{Start: object.NewTimestamp(start), End: object.NewTimestamp(end)}
		r.log.startJumps.gains = append(r.log.startJumps.gains, startGain{TimeJump: jump})
	}
}

// discardMeasuredGains drops the gains that the running process p has passed as a roster member. It has the map with mapVersion.
func (r *Replica) discardMeasuredGains(p *peer, mapVersion uint64) {
	if len(r.log.startJumps.gains) == 0 {
		return
	}
	for index := range r.log.startJumps.gains {
		gain := &r.log.startJumps.gains[index]
		gain.mapVersion = cmp.Or(gain.mapVersion, max(r.state.Version, mapVersion))
	}
	if member := r.state.GetMember(p.id); member != nil && member.Incarnation == p.disk.Incarnation {
		r.log.startJumps.gains = slices.DeleteFunc(r.log.startJumps.gains, func(gain startGain) bool { return member.JoinedAt <= gain.mapVersion })
	}
}

// observeBatch drops the gains that have a batch well inside them. This process had an old log, and those with its end know better.
func (j *startJumps) observeBatch(timestamp object.Timestamp) {
	if len(j.gains) > 0 {
		j.gains = slices.DeleteFunc(j.gains, func(gain startGain) bool {
			return gain.Start.Add(object.MinTimeJumpLength) < timestamp && timestamp.Add(object.MinTimeJumpLength) < gain.End
		})
	}
}

// TakeStartJumps returns the jumps of log time since the start, and nothing in later calls. The process must have got its lease.
func (r *Replica) TakeStartJumps() (jumps object.TimeJumps) {
	defer r.unlock()
	r.lock()
	for _, gain := range r.log.startJumps.gains {
		jumps = append(jumps, gain.TimeJump)
	}
	r.log.startJumps = startJumps{isTaken: true}
	return jumps
}
