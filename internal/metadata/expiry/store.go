package expiry

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// transactionLifetime is the log time within which a transaction of this package may apply.
const transactionLifetime = 10 * time.Second

// store implements namespace.Store for a node.
type store struct{ object.Metadata }

func (store) GetAccessPrefix() string { return "" }

func (s store) ReadInfos(ctx context.Context, keys []string) ([]object.Info, error) {
	infos := make([]object.Info, len(keys))
	for index, key := range keys {
		record, _, err := object.Lookup(ctx, s.Metadata, key, 0)
		if err != nil {
			return nil, err
		}
		if record != nil {
			infos[index] = record.Info
		}
	}
	return infos, nil
}

// Commit takes only mutations without a value.
func (s store) Commit(ctx context.Context, conditions []object.Condition, mutations []clientwire.Mutation) error {
	resolved := make([]object.Mutation, len(mutations))
	for index := range mutations {
		resolved[index] = mutations[index].Resolve(nil)
	}
	return s.commitMutations(ctx, conditions, resolved...)
}

func (s store) commitMutations(ctx context.Context, conditions []object.Condition, mutations ...object.Mutation) error {
	_, err := s.submitMutations(ctx, conditions, mutations...)
	return err
}

// submitMutations is commitMutations that also returns the version.
func (s store) submitMutations(ctx context.Context, conditions []object.Condition, mutations ...object.Mutation) (object.Timestamp, error) {
	transaction := &object.Transaction{
		ID: object.NewTransactionID(), Deadline: s.GetLogTime().Add(transactionLifetime), WallTime: time.Now().UnixNano(),
		Conditions: conditions, Mutations: mutations,
	}
	outcome, err := s.Submit(ctx, transaction)
	if err != nil {
		return 0, err
	}
	return outcome.Version, outcome.GetError(transaction)
}
