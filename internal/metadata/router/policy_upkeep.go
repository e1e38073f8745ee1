package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

const (
	policyUpkeepInterval = 250 * time.Millisecond
	// scheduledNameLayout follows the schedule's name in those of its snapshots.
	scheduledNameLayout = "@20060102T150405Z"
)

// runPolicyUpkeep follows the schedules, deletes the expired pins and records the clock, on the first active executor of partition zero.
// Its view of the policies may lag, and two nodes may overlap, so each change is conditioned on what led to it.
func (r *Router) runPolicyUpkeep(ctx context.Context) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for clock.Sleep(ctx, policyUpkeepInterval) == nil {
		for _, e := range r.getFirstExecutors() {
			if e.GetPartition().Index != 0 || !r.IsServing() {
				continue
			}
			policies := e.GetPolicies()
			err := errors.Join(r.deleteExpiredPins(ctx, policies), r.recordClock(ctx, policies), r.advanceIdleLog(ctx, e))
			for _, schedule := range policies.GetPolicies(object.PolicySchedule) {
				err = errors.Join(err, r.followSchedule(ctx, schedule, policies))
			}
			if err != nil && ctx.Err() == nil {
				warnings.Do(func() { r.config.Logger.Warn("cannot take or delete a snapshot; it will be retried", "error", err) })
			}
		}
	}
}

// advanceIdleLog bounds the age of the log's last batch while there is a window. A restart of the
// whole cluster sets log time back to that batch, and the window loses the times after it.
func (r *Router) advanceIdleLog(ctx context.Context, e *executor.Executor) (err error) {
	const maxIdleTime = 2 * time.Second
	if len(e.GetPolicies().GetPolicies(object.PolicyWindow)) > 0 && e.GetApplied().Add(maxIdleTime) < r.GetLogTime() {
		_, err = r.AdvanceSnapshot(ctx)
	}
	return err
}

func (r *Router) deleteExpiredPins(ctx context.Context, policies *object.PolicySet) error {
	isExpired := func(version object.Timestamp) bool {
		return r.expiry.HasElapsed(object.Expiry{TTL: object.PinLifetime, Start: version})
	}
	for _, pin := range policies.GetPolicies(object.PolicyPin) {
		if !isExpired(pin.Version) {
			continue
		}
		record, _, err := object.Lookup(ctx, r, pin.GetKey(), 0)
		if err == nil && record != nil && isExpired(record.Version) {
			isUnchanged := object.Condition{Kind: object.IfVersion, Key: pin.GetKey(), Version: record.Version}
			err = r.changePolicy(ctx, time.Now(), pin.NewMutation(object.Delete, pin.Name), isUnchanged)
		}
		if err != nil {
			return fmt.Errorf("pin %s: %w", pin.Name, err)
		}
	}
	return nil
}

// recordClock keeps the policies of kind object.PolicyClock that the windows need.
func (r *Router) recordClock(ctx context.Context, policies *object.PolicySet) error {
	now, wallTime, clocks := r.GetLogTime(), time.Now(), policies.GetPolicies(object.PolicyClock)
	horizon := executor.Latest
	for _, window := range policies.GetPolicies(object.PolicyWindow) {
		horizon = min(horizon, window.Since)
	}
	current, count := object.NewClockPolicy(now, wallTime.UnixNano()), len(clocks)
	switch {
	case count > 0 && horizon == executor.Latest, count > 1 && clocks[1].Version <= horizon, count == object.MaxPolicyCount:
		return r.changePolicy(ctx, wallTime, current.NewMutation(object.Delete, clocks[0].Name))
	case horizon != executor.Latest && (count == 0 || time.Duration(current.Count-clocks[count-1].Count).Abs() > object.MaxClockDrift):
		return r.changePolicy(ctx, wallTime, current.NewMutation(object.Put, fmt.Sprint(now)))
	}
	return nil
}

// followSchedule takes the next snapshot of schedule if it is due, and deletes the oldest if there are too many.
// Log time decides when, so a step of a wall clock changes only the names.
func (r *Router) followSchedule(ctx context.Context, schedule *object.ActivePolicy, policies *object.PolicySet) (err error) {
	var owned []*object.ActivePolicy
	for _, snapshot := range policies.GetPolicies(object.PolicySnapshot) {
		if snapshot.Owner == schedule.Name && snapshot.Prefix == schedule.Prefix {
			owned = append(owned, snapshot)
		}
	}
	isSame := func(policy *object.ActivePolicy) object.Condition {
		return object.Condition{Kind: object.IfGeneration, Key: policy.GetKey(), Version: policy.Version}
	}
	switch count := len(owned); {
	case int64(count) > schedule.Count:
		// The newest must still exist, or fewer than Count might remain.
		err = r.changePolicy(ctx, time.Now(), owned[0].NewMutation(object.Delete, owned[0].Name), isSame(schedule), isSame(owned[0]), isSame(owned[count-1]))
	case count == 0 || isSnapshotDue(schedule, owned[count-1].Version, r.GetLogTime()):
		err = r.takeScheduledSnapshot(ctx, schedule, policies)
	}
	if err != nil {
		return fmt.Errorf("schedule %s: %w", schedule.Name, err)
	}
	return nil
}

// isSnapshotDue reports whether a period of schedule has started since its snapshot at last. The periods
// count from the schedule's version, so that the delays of the snapshots do not add up.
func isSnapshotDue(schedule *object.ActivePolicy, last, now object.Timestamp) bool {
	if last < schedule.Version {
		return now >= last.Add(schedule.Duration)
	}
	start := schedule.Version.GetLogTime()
	return (now.GetLogTime()-start)/schedule.Duration > (last.GetLogTime()-start)/schedule.Duration
}

func (r *Router) takeScheduledSnapshot(ctx context.Context, schedule *object.ActivePolicy, policies *object.PolicySet) error {
	// A listing has every snapshot that another node has taken, which policies may lack.
	prefix := object.PolicySnapshot.GetKey(schedule.Name + scheduledNameLayout[:1])
	page, err := r.List(ctx, object.ListRequest{Prefix: prefix, Limit: object.MaxListLimit})
	if err != nil || slices.ContainsFunc(page.Entries, func(entry object.ListEntry) bool { return entry.Generation > policies.GetVersion() }) {
		return err
	}
	if page.Timestamp.Add(barrierLifetime) < r.GetLogTime() {
		// The listing of an idle log is too old for a condition.
		_, err = r.AdvanceSnapshot(ctx)
		return err
	}
	now := time.Now().UTC()
	snapshot := object.Policy{Kind: object.PolicySnapshot, Prefix: schedule.Prefix, Owner: schedule.Name}
	mutation := snapshot.NewMutation(object.Put, schedule.Name+now.Format(scheduledNameLayout))
	return r.changePolicy(ctx, now, mutation,
		object.Condition{Kind: object.IfGeneration, Key: schedule.GetKey(), Version: schedule.Version},
		object.Condition{Kind: object.IfPrefixUnchanged, Key: prefix, Version: page.Timestamp},
		object.Condition{Kind: object.IfVersion, Key: mutation.Key})
}

// changePolicy ignores a conflict, after which the next step sees newer policies.
func (r *Router) changePolicy(ctx context.Context, wallTime time.Time, mutation object.Mutation, conditions ...object.Condition) error {
	if err := r.commitOperations(ctx, wallTime, conditions, mutation); !errors.Is(err, object.ErrConflict) {
		return err
	}
	return nil
}
