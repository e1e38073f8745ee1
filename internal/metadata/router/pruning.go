package router

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

const (
	pruningInterval = 500 * time.Millisecond
	// One transaction deletes up to pruningLength retained versions, and maxRunningPrunings run at once.
	pruningLength, maxRunningPrunings = 256, 4
	// A search pauses for pruningPauseFactor times as long as each of its steps, because its node serves clients.
	pruningPauseFactor = 3
	// A window releases versions all the time. They are searched for after windowPassDivisor parts of it, or after maxWindowPassInterval.
	windowPassDivisor, maxWindowPassInterval = 8, 10 * time.Minute
)

// pruningPass describes the last complete pass through the retained versions of an executor.
type pruningPass struct {
	policyVersion object.Timestamp
	startedAt     object.Timestamp
}

// isDue reports whether a version may have lost its last policy since the pass.
func (p pruningPass) isDue(policies *object.PolicySet, now object.Timestamp) bool {
	return policies.GetReleaseVersion() > p.policyVersion ||
		slices.ContainsFunc(policies.GetPolicies(object.PolicyWindow), func(window *object.ActivePolicy) bool {
			return now > p.startedAt.Add(min(window.Duration/windowPassDivisor, maxWindowPassInterval))
		})
}

// runPruning deletes the retained versions that no policy needs. The first active executor of each partition
// finds them and deletes them through the log, so the deletion of a snapshot is one small entry (I10).
func (r *Router) runPruning(ctx context.Context) {
	passes := make(map[*executor.Executor]pruningPass)
	for clock.Sleep(ctx, pruningInterval) == nil {
		executors := r.getFirstExecutors()
		maps.DeleteFunc(passes, func(e *executor.Executor, _ pruningPass) bool { return !slices.Contains(executors, e) })
		for _, e := range executors {
			now := r.GetLogTime()
			if e.GetProgress().Usage.RetainedCount == 0 || !passes[e].isDue(e.GetPolicies(), now) {
				continue
			}
			if policyVersion, err := r.pruneVersions(ctx, e); err == nil {
				passes[e] = pruningPass{policyVersion, now}
			} else {
				r.config.Logger.Debug("cannot delete the versions that no snapshot needs", "error", err)
			}
		}
	}
}

// pruneVersions makes one pass, and returns the version of the policies at its start.
func (r *Router) pruneVersions(ctx context.Context, e *executor.Executor) (policyVersion object.Timestamp, err error) {
	// A window ends at the applied position, which stands still while the log is idle.
	if len(e.GetPolicies().GetPolicies(object.PolicyWindow)) > 0 && e.GetApplied().Add(pruningInterval) < r.GetLogTime() {
		_, err = r.AdvanceSnapshot(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRunningPrunings)
	for page := (executor.UnneededPage{Next: object.RetainedPrefix}); page.Next != "" && err == nil; {
		startedAt := clock.Now()
		page, err = e.FindUnneededVersions(page.Next, pruningLength)
		policyVersion = cmp.Or(policyVersion, page.PolicyVersion)
		if err == nil {
			err = clock.Sleep(ctx, pruningPauseFactor*(clock.Now()-startedAt))
		}
		if keys := page.Keys; err == nil && len(keys) > 0 {
			group.Go(func() error { return r.deleteRetainedVersions(ctx, keys) })
		}
	}
	return policyVersion, cmp.Or(group.Wait(), err)
}

func (r *Router) deleteRetainedVersions(ctx context.Context, keys []string) error {
	mutations := make([]object.Mutation, len(keys))
	for index, key := range keys {
		mutations[index] = object.Mutation{Kind: object.Delete, Key: key}
	}
	return r.commitOperations(ctx, time.Now(), nil, mutations...)
}

// commitOperations commits a transaction of the node's own.
func (r *Router) commitOperations(ctx context.Context, wallTime time.Time, conditions []object.Condition, mutations ...object.Mutation) error {
	transaction := &object.Transaction{
		ID: object.NewTransactionID(), Deadline: r.GetLogTime().Add(barrierLifetime), WallTime: wallTime.UnixNano(),
		Conditions: conditions, Mutations: mutations,
	}
	outcome, err := r.Submit(ctx, transaction)
	if err != nil {
		return err
	}
	return outcome.GetError(transaction)
}
