package mount

import (
	"errors"
	"maps"
	"slices"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/object"
)

// commit requires t.mutex. A repeated call returns the first outcome.
func (t *view) commit(r *request) error {
	if t.isFinished {
		return t.outcome
	}
	transaction, err := t.buildTransaction(r)
	if err == nil {
		var result client.CommitResult
		result, err = t.volume.locks.getFence(r.Pid).commit(transaction, func(transaction client.Transaction) (client.CommitResult, error) {
			t.tx.Require(transaction.Conditions...)
			t.tx.Apply(transaction.Mutations...)
			t.volume.commitCount.Add(1)
			return t.tx.Commit(r.GetContext())
		})
		t.version = result.Version
	}
	if errors.Is(err, client.ErrNotFound) {
		err = client.ErrConflict
	}
	t.finish(err)
	return err
}

func (t *view) buildTransaction(r *request) (transaction client.Transaction, err error) {
	// A directory needs no condition if a descendant exists or recreates it. That
	// keeps its partition out of most transactions.
	isImplied := make(map[string]bool)
	for key, observed := range t.objects {
		if observed.base.Version != 0 || observed.created != nil {
			for parent := range object.IterateParents(key) {
				isImplied[parent] = true
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(t.objects)) {
		observed := t.objects[key]
		switch {
		case observed.content != nil:
			// The client's transaction has the version condition.
		case observed.isVersionObserved || observed.base.Version == 0:
			transaction.Conditions = append(transaction.Conditions, client.IfVersion(key, observed.base.Version))
		case observed.isSizeObserved:
			transaction.Conditions = append(transaction.Conditions, client.IfSize(key, observed.base.Size))
		case !isImplied[key]:
			transaction.Conditions = append(transaction.Conditions, client.IfExists(key))
		}
		if observed.draft != nil {
			mutations, err := observed.draft.getMutations(r, key, observed.created)
			if err != nil {
				return transaction, err
			}
			transaction.Mutations = append(transaction.Mutations, mutations...)
		} else if observed.isDeleted && observed.base.Version != 0 {
			transaction.Mutations = append(transaction.Mutations, client.Delete(key))
		}
	}
	return transaction, nil
}
