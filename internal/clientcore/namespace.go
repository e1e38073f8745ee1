package clientcore

import (
	"cmp"
	"context"
	"iter"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/namespace"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// WithDirectoryCheck makes a Delete a removal, to which CommitInNamespace applies the rules of package namespace.
func (m Mutation) WithDirectoryCheck() Mutation {
	m.checksDirectory = m.wire.Kind == object.Delete && !strings.HasPrefix(m.wire.Key, ReservedPrefix)
	return m
}

// CommitInNamespace is CommitGuarded, and then prunes the deleted directories whose last key it has removed.
func (c *Client) CommitInNamespace(ctx context.Context, transaction Transaction) (CommitResult, error) {
	result, err := c.CommitGuarded(ctx, transaction)
	if err == nil {
		// A failure leaves only an empty directory, and does not concern the commit.
		_ = c.PruneDirectories(ctx, transaction.Mutations, namespace.PruneRule{})
	}
	return result, err
}

// CommitGuarded is Commit with the operations that removals and moves need. It adds
// no move record to a transaction that has any.
func (c *Client) CommitGuarded(ctx context.Context, transaction Transaction) (result CommitResult, _ error) {
	guarded := namespace.Transaction{Conditions: transaction.Conditions}
	hasMoveRecord := false
	for index := range transaction.Mutations {
		switch mutation := &transaction.Mutations[index]; {
		case mutation.checksDirectory && object.IsDirectory(mutation.wire.Key):
			guarded.RemovalIndexes = append(guarded.RemovalIndexes, index)
		case mutation.isMoveTarget:
			guarded.MoveIndexes = append(guarded.MoveIndexes, index)
		case mutation.isMoveRecord:
			hasMoveRecord = true
		}
	}
	if hasMoveRecord {
		guarded.MoveIndexes = nil
	}
	if len(guarded.RemovalIndexes)+len(guarded.MoveIndexes) == 0 {
		return c.Commit(ctx, transaction)
	}
	guarded.Mutations = getWireMutations(transaction.Mutations)
	err := c.namespace.Commit(ctx, &guarded, func(conditions []Condition, mutations []clientwire.Mutation) (err error) {
		result, err = c.commitRequest(ctx, clientwire.CommitRequest{WallTime: transaction.WallTime, Conditions: conditions, Mutations: mutations})
		return err
	})
	return result, err
}

// PruneDirectories follows the commit of mutations, and deletes the directories of rule that their removals have left empty.
func (c *Client) PruneDirectories(ctx context.Context, mutations []Mutation, rule namespace.PruneRule) error {
	var removedKeys []string
	for index := range mutations {
		if mutations[index].checksDirectory {
			removedKeys = append(removedKeys, mutations[index].wire.Key)
		}
	}
	if len(removedKeys) == 0 {
		return nil
	}
	rule.Deadline = c.pool.getDeadline(ctx)
	return c.namespace.Prune(ctx, removedKeys, rule)
}

// ListNames is List without the deleted directories that still have keys.
func (v *readScope) ListNames(ctx context.Context, request ListRequest) (ListPage, error) {
	return listNames(ctx, v, request)
}

// ListAllNames is ListAll without the deleted directories that still have keys.
func (v *readScope) ListAllNames(ctx context.Context, request ListRequest) iter.Seq2[ListEntry, error] {
	return iteratePages(ctx, request, v.ListNames)
}

// ListNames is Client.ListNames, conditioned on the prefix.
func (t *Tx) ListNames(ctx context.Context, request ListRequest) (ListPage, error) {
	return listNames(ctx, t, request)
}

func listNames(ctx context.Context, lister namespace.Lister, request ListRequest) (ListPage, error) {
	request.Limit = cmp.Or(request.Limit, DefaultListLimit)
	return namespace.List(ctx, lister, request)
}

// namespaceStore implements namespace.Store.
type namespaceStore struct{ *Client }

func (s namespaceStore) ReadInfos(ctx context.Context, keys []string) ([]Info, error) {
	reads := make([]ReadRequest, len(keys))
	for index, key := range keys {
		reads[index].Key = key
	}
	objects, err := s.ReadMany(ctx, reads...)
	infos := make([]Info, len(objects))
	for index := range objects {
		infos[index] = objects[index].Info
	}
	return infos, err
}

func (s namespaceStore) Commit(ctx context.Context, conditions []Condition, mutations []clientwire.Mutation) error {
	_, err := s.commitRequest(ctx, clientwire.CommitRequest{Conditions: conditions, Mutations: mutations})
	return err
}

func (s namespaceStore) GetAccessPrefix() string { return s.identity.GetCredential().Prefix }
