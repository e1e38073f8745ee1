package expiry

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// Clients derive the time that an object has left from log time, so the nodes publish
// each jump of it in object.TimeJumpsKey. See journal/bug-log-time-jump-shortens-ttl.md.

const (
	minJumpLength = object.MinTimeJumpLength
	// maxJumpObservationGap bounds the real time that a recorded jump includes.
	maxJumpObservationGap = 5 * time.Second
	// In any time, the members' log clock gains less than that time over maxDriftDivisor without a jump.
	maxDriftDivisor = 50
)

// clockReading says that the log clock showed logTime between the local times before and after.
type clockReading struct {
	logTime       object.Timestamp
	before, after time.Duration
	// isMember is the argument of elapsedClock.observe.
	isMember bool
}

// observedJump is a gain of this process's log clock. The members may have made that jump earlier, but not before alignedAt.
// That is zero for a result of Config.TakeStartJumps.
type observedJump struct {
	object.TimeJump
	alignedAt object.Timestamp
}

// jumpRecorder finds the jumps of this process's log clock.
type jumpRecorder struct {
	last clockReading
	// alignedAt is the latest log time at which the clock is known to have agreed with the members'.
	// It is zero if the clock has started or been set back since.
	alignedAt object.Timestamp
	// pending holds the jumps in the order of their observation. The first recordedCount are in object.TimeJumpsKey.
	pending       []observedJump
	recordedCount atomic.Int64
	isRecording   atomic.Bool
}

// addReading leaves the gain of a clock that has never been a member's to Config.TakeStartJumps.
// That of a former member counts, because no node is a member while the quorum is lost.
func (r *jumpRecorder) addReading(next clockReading) {
	last := r.last
	minGap, maxGap := next.before-last.after, next.after-last.before
	elapsedLogTime := next.logTime.GetLogTime() - last.logTime.GetLogTime()
	jump, minGain := observedJump{object.TimeJump{Start: last.logTime, End: next.logTime}, r.alignedAt}, minJumpLength
	if !last.isMember || maxGap > maxJumpObservationGap {
		// The latest possible start shortens no TTL.
		jump.Start = last.logTime.Add(minGap)
		minGain += (jump.Start.GetLogTime() - r.alignedAt.GetLogTime()) / maxDriftDivisor
	}
	switch {
	case r.alignedAt != 0 && elapsedLogTime >= maxGap+minGain:
		r.pending, r.alignedAt = append(r.pending, jump), next.logTime
	case next.isMember:
		r.alignedAt = next.logTime
	case elapsedLogTime <= minGap-minJumpLength:
		r.alignedAt = 0
	}
	r.last = next
}

// recordJumpIfDue starts recordJump for the first jump that is not known to be recorded.
func (s *Service) recordJumpIfDue(ctx context.Context) {
	r := &s.jumps
	if s.config.TakeStartJumps != nil {
		for _, jump := range s.config.TakeStartJumps() {
			r.pending = append(r.pending, observedJump{TimeJump: jump})
		}
	}
	if r.isRecording.Load() || int(r.recordedCount.Load()) == len(r.pending) {
		return
	}
	jump := r.pending[r.recordedCount.Load()]
	r.isRecording.Store(true)
	s.tasks.Go(func() {
		defer r.isRecording.Store(false)
		if err := s.recordJump(ctx, jump); err == nil {
			r.recordedCount.Add(1)
		} else if !errors.Is(err, object.ErrConflict) {
			s.logFailure(ctx, fmt.Errorf("record the jump of log time from %d to %d: %w", jump.Start, jump.End, err))
		}
	})
}

// addTo returns jumps with j, unless they have another observation of it.
func (j observedJump) addTo(jumps object.TimeJumps) (_ object.TimeJumps, isAdded bool) {
	if j.alignedAt != 0 {
		added, isAdded := jumps.AddJump(j.TimeJump)
		return added, isAdded && jumps.GetSkippedTime(j.alignedAt, j.Start) == 0
	}
	// Processes that start together also adopt each other's clocks, so a listed jump may be only a part of j.
	for _, listed := range jumps {
		if listed.Start < j.End {
			j.Start = max(j.Start, listed.End)
		}
	}
	if j.End < j.Start.Add(minJumpLength) {
		return jumps, false
	}
	return jumps.AddJump(j.TimeJump)
}

// recordJump adds jump to object.TimeJumpsKey, unless another node has done so.
func (s *Service) recordJump(ctx context.Context, jump observedJump) error {
	infos, err := s.store.ReadInfos(ctx, []string{object.TimeJumpsKey})
	if err != nil {
		return err
	}
	jumps, err := object.DecodeTimeJumps(&infos[0])
	if err != nil {
		return err
	}
	added, isAdded := jump.addTo(jumps)
	if !isAdded {
		return nil
	}
	isUnchanged := object.Condition{Kind: object.IfVersion, Key: object.TimeJumpsKey, Version: infos[0].Version}
	return s.store.commitMutations(ctx, []object.Condition{isUnchanged}, object.Mutation{Kind: object.Put, Key: object.TimeJumpsKey, Attributes: added.GetAttributes()})
}
