package view

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// commit requires t.mutex. A repeated call returns the first outcome.
func (t *Transaction) commit(r *request) error {
	if t.isFinished {
		return t.outcome
	}
	transaction, err := t.buildTransaction(r)
	targets := backend.GetCommitTargets(transaction.Mutations)
	if err == nil {
		err = t.renewListings(r)
	}
	if err == nil {
		err = t.volume.Store.CancelUndecidedCommits(r, targets...)
	}
	if err == nil {
		err = t.recordOutcome(clientcore.ErrUnknownOutcome)
	}
	if err == nil {
		var result clientcore.CommitResult
		result, err = t.commitBesideReservations(r, transaction)
		t.volume.Store.Undecided.RecordCommit(err, targets...)
		t.version, err = result.Version, t.volume.Store.ExplainRootConflict(r, err)
	}
	if errors.Is(err, clientcore.ErrNotFound) {
		err = clientcore.ErrConflict
	}
	if err == nil {
		t.recordChangedFiles()
		t.volume.NoteTransaction(transaction.Mutations, func(key string) uint64 {
			if observed := t.objects[key]; observed != nil {
				return observed.base.FileID
			}
			return 0
		})
	}
	t.finish(err)
	return err
}

// commitFenced ends t.tx. If that fails by a condition of kind object.IfUnreserved, it also returns that condition.
func (t *Transaction) commitFenced(
	r *request, transaction clientcore.Transaction,
) (result clientcore.CommitResult, unreserved *clientcore.Condition, err error) {
	locks, isSubmitted, readCount := t.volume.Store.Locks, false, t.tx.GetConditionCount()
	submit := func(ctx context.Context, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
		result, err := t.submit(ctx, transaction)
		if conflict, isConflict := errors.AsType[*clientcore.ConflictError](err); isConflict {
			index := conflict.ConditionIndex - readCount
			if index >= 0 && index < len(transaction.Conditions) && transaction.Conditions[index].Kind == object.IfUnreserved {
				unreserved = &transaction.Conditions[index]
			}
		}
		return result, err
	}
	result, err = locks.CommitFenced(r, locks.GetFence(r), transaction, func(transaction clientcore.Transaction) (clientcore.CommitResult, error) {
		if isSubmitted {
			// The client's transaction has ended with the condition on a session that has been replaced.
			return clientcore.CommitResult{}, clientcore.ErrConflict
		}
		isSubmitted = true
		ctx, end := t.volume.Store.BeginChange(r, transaction, 0)
		defer end()
		return t.volume.Store.Client.CommitChange(ctx, transaction, submit)
	})
	return result, unreserved, err
}

// submit adds transaction to the reads of t.tx, and commits them.
func (t *Transaction) submit(ctx context.Context, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	t.tx.Require(transaction.Conditions...)
	t.tx.Require(t.volume.Store.RequireRoot(transaction.Mutations)...)
	t.tx.Apply(transaction.Mutations...)
	t.volume.Store.CommitCount.Add(1)
	return t.tx.Commit(ctx)
}

func (t *Transaction) recordChangedFiles() {
	var changed []fstree.Address
	for key, observed := range t.objects {
		if observed.writeBuffer != nil && observed.base.Version != 0 {
			changed = append(changed, fstree.Address{Key: key, FileID: observed.base.FileID})
		}
	}
	t.changedFiles.Store(&changed)
}

func (t *Transaction) buildTransaction(r *request) (clientcore.Transaction, error) {
	var unnamed []*viewObject
	for _, observed := range t.objects {
		if observed.isDeleted && observed.base.Version != 0 {
			unnamed = append(unnamed, observed)
		}
	}
	transaction := clientcore.Transaction{Mutations: t.buildRemovals(unnamed)}
	for _, key := range slices.Sorted(maps.Keys(t.objects)) {
		observed := t.objects[key]
		if observed.writeBuffer != nil {
			mutations, err := observed.getMutations(r)
			if err != nil {
				return transaction, err
			}
			transaction.Mutations = append(transaction.Mutations, mutations...)
		}
	}
	var err error
	transaction.Conditions, err = t.buildConditions(r)
	transaction.Conditions = append(transaction.Conditions, t.requireUnreservedParents()...)
	return transaction, err
}

// buildRemovals takes the committed objects of unnamed from their keys, and records the
// moves among them for the descriptors of all mounts.
func (t *Transaction) buildRemovals(unnamed []*viewObject) (mutations []clientcore.Mutation) {
	if len(unnamed) == 0 {
		return nil
	}
	newKeys := make(map[uint64]string)
	for key, observed := range t.objects {
		if observed.created != nil {
			newKeys[observed.created.FileID] = key
		}
	}
	// Each key needs up to three operations of its own.
	freeCount := min(clientcore.MaxOperationCount-3*len(t.objects), clientcore.MaxRecordedMoves)
	for _, observed := range unnamed {
		deletion := clientcore.Delete(observed.key)
		newKey, isRenamed := newKeys[observed.base.FileID]
		if isRenamed {
			deletion = deletion.WithFileID(observed.base.FileID)
		}
		if isRenamed && freeCount > 0 {
			freeCount--
			mutations = append(mutations, t.volume.Store.RecordMove(t.getAddress(newKey)))
		}
		mutations = append(mutations, deletion)
	}
	return mutations
}

// getAddress returns the address that the existing object at key has after the commit.
func (t *Transaction) getAddress(key string) fstree.Address {
	var fileIDs []uint64
	for current := key; len(current) > len(t.volume.Store.Prefix) && t.objects[current] != nil; {
		fileIDs = append(fileIDs, t.objects[current].getBase().FileID)
		current = object.GetParent(current)
	}
	return fstree.Address{Key: key, FileID: fileIDs[0], Ancestors: fstree.NewAncestry(fileIDs[1:], nil)}
}
