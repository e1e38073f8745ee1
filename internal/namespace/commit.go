package namespace

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// Transaction is a transaction in which some mutations remove or move names.
type Transaction struct {
	Conditions []object.Condition
	Mutations  []clientwire.Mutation
	// RemovalIndexes are the mutations of kind Delete that must not leave a key without its marker.
	RemovalIndexes []int
	// MoveIndexes are the mutations that put a moved object, for which it needs a move record.
	MoveIndexes []int
}

// maxEmptinessAttemptCount bounds the attempts that delete a directory, which keeps changing while it
// is found empty. Later ones mark it instead, and that needs no condition on its keys.
const maxEmptinessAttemptCount = 3

// Commit passes transaction to submit with the operations that its removals and moves need. It
// does so again if only a condition of its own has failed. It never omits an operation that does
// not fit, so submit then returns object.ErrTooLarge. Prune must follow a removal.
func (n *Namespace) Commit(ctx context.Context, transaction *Transaction, submit func([]object.Condition, []clientwire.Mutation) error) error {
	var result error
	attemptCount := 0
	ownConflict := conflict.Retry(ctx, func() error {
		attemptCount++
		var guards []object.Condition
		guards, result = n.attemptCommit(ctx, transaction, attemptCount > maxEmptinessAttemptCount, submit)
		if failed, isConflict := errors.AsType[*object.ConflictError](result); isConflict {
			if index := failed.ConditionIndex - len(transaction.Conditions); index >= 0 && index < len(guards) {
				return failed
			}
		}
		return nil
	})
	if failed, isConflict := errors.AsType[*object.ConflictError](ownConflict); isConflict {
		return fmt.Errorf("commit: the directory %q of a move or deletion keeps changing: %w", failed.Key, object.ErrOverloaded)
	}
	return result
}

// attemptCommit returns the conditions that it has added, with the result of submit.
func (n *Namespace) attemptCommit(
	ctx context.Context, transaction *Transaction, marksAll bool, submit func([]object.Condition, []clientwire.Mutation) error,
) (guards []object.Condition, _ error) {
	removals, err := readRemovals(ctx, n.store, transaction)
	if err != nil {
		return nil, fmt.Errorf("commit: %w", err)
	}
	records, moveGuards, err := n.planMoveRecords(ctx, transaction)
	if err != nil {
		return nil, fmt.Errorf("commit: %w", err)
	}
	mutations := slices.Concat(transaction.Mutations, records)
	guards = slices.Clone(moveGuards)
	for index := range removals {
		var guard object.Condition
		mutations, guard = removals[index].plan(mutations, marksAll)
		guards = append(guards, guard)
	}
	// submit may change its mutations.
	err = submit(slices.Concat(transaction.Conditions, guards), slices.Clone(mutations))
	if len(removals) < 2 || !errors.Is(err, object.ErrTooLarge) || errors.Is(err, object.ErrUnknownOutcome) {
		return guards, err
	}
	// A node adds two conditions for the source of each move.
	freeCount := object.MaxOperationCount - len(transaction.Conditions) - len(moveGuards) - len(mutations) - 2*len(transaction.MoveIndexes)
	guards = slices.Concat(moveGuards, mergeGuards(removals, freeCount, len(n.store.GetAccessPrefix())))
	return guards, submit(slices.Concat(transaction.Conditions, guards), mutations)
}

// maxMergedGuardSize bounds the keys of the result of mergeGuards in bytes.
const maxMergedGuardSize = 64 << 10

// mergeGuards returns conditions on short prefixes, which imply the guard of each of removals. It halves their
// length until at most maxCount of them remain, but not below minLength. More writes conflict with them.
func mergeGuards(removals []removal, maxCount, minLength int) (guards []object.Condition) {
	directories, since := make([]string, len(removals)), removals[0].Timestamp
	for index := range removals {
		directories[index], since = removals[index].Marker.Key, min(since, removals[index].Timestamp)
	}
	slices.Sort(directories)
	// The prefix that all directories share is as short as any needs to be.
	first, last := directories[0], directories[len(directories)-1]
	for minLength < min(len(first), len(last)) && first[minLength] == last[minLength] {
		minLength++
	}
	for extraLength := object.MaxKeyLength; ; extraLength /= 2 {
		guards = guards[:0]
		size := 0
		for _, directory := range directories {
			if len(guards) == 0 || !strings.HasPrefix(directory, guards[len(guards)-1].Key) {
				prefix := directory[:min(len(directory), minLength+extraLength)]
				guards, size = append(guards, object.Condition{Kind: object.IfPrefixUnchanged, Key: prefix, Version: since}), size+len(prefix)
			}
		}
		if len(guards) <= maxCount && size <= maxMergedGuardSize || extraLength == 0 {
			return guards
		}
	}
}
