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
	// minJumpLength exceeds the steps in which the log clocks of roster members align.
	minJumpLength = 500 * time.Millisecond
	// maxJumpObservationGap bounds the real time that a recorded jump includes.
	maxJumpObservationGap = 5 * time.Second
)

// clockReading says that the log clock showed logTime between the local times before and after.
type clockReading struct {
	logTime       object.Timestamp
	before, after time.Duration
	// isMember is the argument of elapsedClock.observe.
	isMember bool
}

// jumpRecorder finds the jumps of this process's log clock.
type jumpRecorder struct {
	last clockReading
	// pending holds the jumps in the order of their observation. The first recordedCount are in object.TimeJumpsKey.
	pending       object.TimeJumps
	recordedCount atomic.Int64
	isRecording   atomic.Bool
}

// addReading ignores the gain of a process that was no member, which may only have caught up with the others.
func (r *jumpRecorder) addReading(next clockReading) {
	gap := next.after - r.last.before
	if r.last.isMember && gap <= maxJumpObservationGap && next.logTime.GetLogTime()-r.last.logTime.GetLogTime() >= gap+minJumpLength {
		r.pending = append(r.pending, object.TimeJump{Start: r.last.logTime, End: next.logTime})
	}
	r.last = next
}

// recordJumpIfDue starts recordJump for the first jump that is not known to be recorded.
func (s *Service) recordJumpIfDue(ctx context.Context) {
	r := &s.jumps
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

// recordJump adds jump to object.TimeJumpsKey, unless another node has done so.
func (s *Service) recordJump(ctx context.Context, jump object.TimeJump) error {
	infos, err := s.store.ReadInfos(ctx, []string{object.TimeJumpsKey})
	if err != nil {
		return err
	}
	jumps, err := object.DecodeTimeJumps(&infos[0])
	if err != nil {
		return err
	}
	jumps, isAdded := jumps.AddJump(jump)
	if !isAdded {
		return nil
	}
	isUnchanged := object.Condition{Kind: object.IfVersion, Key: object.TimeJumpsKey, Version: infos[0].Version}
	return s.store.commitMutations(ctx, []object.Condition{isUnchanged}, object.Mutation{Kind: object.Put, Key: object.TimeJumpsKey, Attributes: jumps.GetAttributes()})
}
