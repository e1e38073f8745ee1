package writebehind

import (
	"context"
	"errors"
	"slices"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// SubmitFunction sends a transaction to the store.
type SubmitFunction = func(context.Context, clientcore.Transaction) (clientcore.CommitResult, error)

// commitDirectly calls submit after the earlier changes have been committed. If isChange, it
// refuses with ErrDropped to follow a loss that is unreported, which keeps the store at a prefix of the changes.
func (q *Queue) commitDirectly(ctx context.Context, transaction clientcore.Transaction, isChange bool, submit SubmitFunction) (clientcore.CommitResult, error) {
	c := newClaim(&transaction, true)
	defer q.releaseClaim(c)
	if err := q.acquireClaim(ctx, c); err != nil {
		return clientcore.CommitResult{}, err
	}
	return q.commitClaimed(ctx, transaction, isChange, submit)
}

// commitClaimed is commitDirectly for a caller that has the claim.
func (q *Queue) commitClaimed(ctx context.Context, transaction clientcore.Transaction, isChange bool, submit SubmitFunction) (clientcore.CommitResult, error) {
	isDropped, err := q.drain(ctx)
	if err != nil {
		return clientcore.CommitResult{}, err
	}
	q.mutex.Lock()
	isRefused := isChange && (isDropped || q.losses.refusesChange(transaction.Mutations))
	transaction = q.translateTransaction(transaction)
	q.mutex.Unlock()
	if isRefused {
		return clientcore.CommitResult{}, ErrDropped
	}
	result, err := submit(ctx, transaction)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.statistics.DirectCommits++
	if errors.Is(err, clientcore.ErrUnknownOutcome) {
		// The claim ends, but the commit may still apply.
		for index := range transaction.Mutations {
			q.reservations.avoidKey(transaction.Mutations[index].GetKey(), timeouts.UnknownOutcome)
		}
	} else if err == nil && len(transaction.Mutations) > 0 {
		q.directVersion, q.lastVersion = max(q.directVersion, result.Version), max(q.lastVersion, result.Version)
		q.noteApplied(&transaction)
	}
	return result, err
}

// commitBesideReservations is commitClaimed for a transaction that must wait while another mount has reserved one of directories.
func (q *Queue) commitBesideReservations(ctx context.Context, transaction clientcore.Transaction, directories []*state) (clientcore.CommitResult, error) {
	ownCount := len(transaction.Conditions)
	transaction.Conditions = slices.Clip(transaction.Conditions)
	for _, directory := range directories {
		transaction.Conditions = append(transaction.Conditions, requireUnreserved(&directory.object))
	}
	for {
		result, err := q.commitClaimed(ctx, transaction, true, q.store.Commit)
		conflict, isConflict := errors.AsType[*clientcore.ConflictError](err)
		if !isConflict || conflict.ConditionIndex < ownCount || conflict.ConditionIndex >= len(transaction.Conditions) {
			return result, err
		}
		current, readErr := q.store.ReadMany(ctx, clientcore.ReadRequest{Key: conflict.Key})
		if readErr != nil {
			return result, readErr
		} else if current[0].FileID != uint64(transaction.Conditions[conflict.ConditionIndex].Number) {
			transaction.Conditions = slices.Delete(transaction.Conditions, conflict.ConditionIndex, conflict.ConditionIndex+1)
		} else if err := clock.Sleep(ctx, releaseInterval/4); err != nil {
			return result, err
		}
	}
}

// translateTransaction replaces the provisional versions that have been committed, and lets the
// transaction pass the queue's own reservations. It requires q.mutex.
func (q *Queue) translateTransaction(transaction clientcore.Transaction) clientcore.Transaction {
	transaction.Conditions, transaction.Mutations = slices.Clone(transaction.Conditions), slices.Clone(transaction.Mutations)
	for index := range transaction.Conditions {
		switch condition := &transaction.Conditions[index]; {
		case condition.Kind == object.IfVersion:
			condition.Version = q.overlay.translateVersion(condition.Key, condition.Version)
		case condition.Kind == object.IfUnreserved && q.reservations.isHeld(condition.Key):
			condition.Kind = object.IfFileID
		}
	}
	for index := range transaction.Mutations {
		mutation := transaction.Mutations[index].GetWireMutation()
		if !slices.ContainsFunc(mutation.Value, func(segment clientwire.Segment) bool { return segment.Source != nil }) {
			continue
		}
		mutation.Value = slices.Clone(mutation.Value)
		for position := range mutation.Value {
			if source := mutation.Value[position].Source; source != nil {
				mutation.Value[position].Source = &clientwire.Source{Key: source.Key, Version: q.overlay.translateVersion(source.Key, source.Version)}
			}
		}
		transaction.Mutations[index] = transaction.Mutations[index].WithWireMutation(mutation)
	}
	return transaction
}

// noteApplied follows the commit or the acceptance of transaction. It requires q.mutex.
func (q *Queue) noteApplied(transaction *clientcore.Transaction) {
	if q.losses.hasLoss() {
		q.losses.followMoves(transaction.Mutations)
	}
	for index := range transaction.Mutations {
		switch mutation := transaction.Mutations[index].GetWireMutation(); {
		case mutation.Kind == object.Delete:
			q.reservations.forgetDirectory(mutation.Key)
		case mutation.Kind == object.Put && mutation.Overwrite == object.KeepAttributes && q.losses.hasLoss():
			for _, condition := range transaction.Conditions {
				if condition.Key == mutation.Key && isIdentityCondition(condition.Kind) {
					q.losses.forgetFile(uint64(condition.Number))
				}
			}
		}
	}
}
