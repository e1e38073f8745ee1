package expiry

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

// Log time can jump, so no replica may derive the start of a history window from it. The start moves only when this
// service commits a later one, which it has measured as it does a TTL. See journal/bug-log-time-jump-erases-window.md.

// A window starts again after windowStepDivisor parts of its duration, within these bounds. Each step starts a pruning pass.
const windowStepDivisor, minWindowStep, maxWindowStep = 8, time.Second, 10 * time.Minute

// findWindowStart returns the latest position whose commits are older than window, or zero unless that is a step beyond its start.
func (c *elapsedClock) findWindowStart(window *object.ActivePolicy, now object.Timestamp) object.Timestamp {
	hasElapsed := func(position object.Timestamp) bool {
		return c.hasElapsed(object.Expiry{TTL: window.Duration, Start: position})
	}
	first := window.Since.Add(min(max(window.Duration/windowStepDivisor, minWindowStep), maxWindowStep))
	if first >= now || !hasElapsed(first) {
		return 0
	}
	getPosition := func(index int) object.Timestamp { return first.Add(time.Duration(index) * tickInterval) }
	// Search returns only an index whose predecessor it has found elapsed.
	index := sort.Search(int((now.GetLogTime()-first.GetLogTime())/tickInterval), func(index int) bool { return !hasElapsed(getPosition(index + 1)) })
	return getPosition(index)
}

// advanceWindows commits the new start of each window that is due.
func (s *Service) advanceWindows(ctx context.Context, windows []*object.ActivePolicy) error {
	for _, window := range windows {
		start := s.elapsed.findWindowStart(window, s.store.GetLogTime())
		if start == 0 {
			continue
		}
		advanced := window.Policy
		advanced.Count = int64(start)
		isUnchanged := object.Condition{Kind: object.IfGeneration, Key: window.GetKey(), Version: window.Version}
		err := s.store.commitMutations(ctx, []object.Condition{isUnchanged}, advanced.NewMutation(object.Put, window.Name))
		if err != nil && !errors.Is(err, object.ErrConflict) {
			return fmt.Errorf("advance the history window of prefix %q: %w", window.Prefix, err)
		}
	}
	return nil
}

// followWindows starts advanceWindows unless it is running.
func (s *Service) followWindows(ctx context.Context, windows []*object.ActivePolicy) {
	if len(windows) > 0 && s.isAdvancingWindows.CompareAndSwap(false, true) {
		s.tasks.Go(func() {
			defer s.isAdvancingWindows.Store(false)
			if err := s.advanceWindows(ctx, windows); err != nil {
				s.logFailure(ctx, err)
				_ = clock.Sleep(ctx, time.Second)
			}
		})
	}
}
