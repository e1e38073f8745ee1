package snapshotrestore

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// A node looks up each source and copies its inline bytes, so the transactions of a clone are smaller than those of a restore.
const maxCloneBatchLength, maxCloneBatchSize = 250, 4 << 20

// Clone makes the keys below the directory destination equal to those that snapshot has below source. No blocks
// are copied. Each commit has the condition guard. The marker of destination stays as it is.
func Clone(ctx context.Context, snapshot *clientcore.Snapshot, source, destination string, guard clientcore.Condition) error {
	client := snapshot.GetClient()
	// An interrupted clone may have been of another state.
	err := forEachBatch(ctx, client.GetCurrentState(), destination, func(ctx context.Context, entries []clientcore.ListEntry) error {
		transaction := clientcore.Transaction{Conditions: []clientcore.Condition{guard}}
		for index := range entries {
			transaction.Mutations = append(transaction.Mutations, clientcore.Delete(entries[index].Key))
		}
		_, err := client.Commit(ctx, transaction)
		return err
	})
	newPut := func(entry *clientcore.ListEntry, content clientcore.Value) clientcore.Mutation {
		return clientcore.Put(destination+entry.Key[len(source):], content).WithAttributes(entry.Attributes, entry.GetCopyMask())
	}
	copyEntries := func(ctx context.Context, entries []clientcore.ListEntry) error {
		return clientcore.SplitOnTooLarge(entries, func(part []clientcore.ListEntry) error { return snapshot.CommitCopies(ctx, guard, part, newPut) })
	}
	if err == nil {
		err = forEachBatch(ctx, snapshot, source, copyEntries)
	}
	if err != nil {
		return fmt.Errorf("clone %q to %q: %w", source, destination, err)
	}
	return nil
}

// forEachBatch passes the entries below directory in state to commit, several batches at once.
func forEachBatch(ctx context.Context, state *clientcore.Snapshot, directory string, commit func(context.Context, []clientcore.ListEntry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCommits)
	var batch []clientcore.ListEntry
	var size int64
	commitBatch := func() {
		if entries := batch; len(entries) > 0 {
			group.Go(func() error { return clientcore.RetryOverloaded(ctx, func() error { return commit(ctx, entries) }) })
		}
		batch, size = nil, 0
	}
	for pair, err := range clientcore.CompareListings(ctx, state, nil, directory) {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		if entry := (clientcore.ListEntry{Key: pair.Key, Info: pair.First}); pair.Key != directory {
			batch, size = append(batch, entry), size+int64(entry.GetMemorySize())+min(entry.Size, object.MaxInlineSize)
		}
		if len(batch) == maxCloneBatchLength || size >= maxCloneBatchSize {
			commitBatch()
		}
	}
	commitBatch()
	return group.Wait()
}
