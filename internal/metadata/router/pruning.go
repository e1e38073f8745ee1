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
)

// runPruning deletes the retained versions that no policy needs. The first active executor of each partition
// finds them and deletes them through the log, so the deletion of a snapshot is one small entry (I10).
func (r *Router) runPruning(ctx context.Context) {
	// passes holds the version of the policies at each executor's last complete pass.
	passes := make(map[*executor.Executor]object.Timestamp)
	for clock.Sleep(ctx, pruningInterval) == nil {
		executors := r.getFirstExecutors()
		maps.DeleteFunc(passes, func(e *executor.Executor, _ object.Timestamp) bool { return !slices.Contains(executors, e) })
		for _, e := range executors {
			if e.GetProgress().Usage.RetainedCount == 0 || e.GetPolicies().GetReleaseVersion() <= passes[e] {
				continue
			}
			if policyVersion, err := r.pruneVersions(ctx, e); err == nil {
				passes[e] = policyVersion
			} else {
				r.config.Logger.Debug("cannot delete the versions that no snapshot needs", "error", err)
			}
		}
	}
}

// pruneVersions makes one pass, and returns the version of the policies at its start.
func (r *Router) pruneVersions(ctx context.Context, e *executor.Executor) (policyVersion object.Timestamp, err error) {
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
