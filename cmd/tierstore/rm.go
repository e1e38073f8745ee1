package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/namespace"
)

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm KEY...",
		Short: "Delete objects",
		Example: `  tierstore rm carts/42 carts/43
  tierstore rm -r carts/`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeKey,
	}
	isRecursive := command.Flags().BoolP("recursive", "r", false, "delete directories with their entries; not atomic")
	isForced := command.Flags().BoolP("force", "f", false, "ignore absent keys")
	return attachClient(command, func(command *cobra.Command, store *clientcore.Client, keys []string) (failures error) {
		for _, key := range keys {
			if err := removeKey(command.Context(), store, key, *isRecursive); !*isForced || !errors.Is(err, clientcore.ErrNotFound) {
				failures = errors.Join(failures, err)
			}
		}
		return failures
	})
}

// removeKey deletes the object key or, if there is none, the directory of that name.
func removeKey(ctx context.Context, store *clientcore.Client, key string, isRecursive bool) error {
	if isRecursive && strings.HasPrefix(key+"/", clientcore.ReservedPrefix) {
		return fmt.Errorf("key %q is internal; %s holds the S3 keys, locks and unfinished uploads: %w", key, clientcore.ReservedPrefix, clientcore.ErrInvalid)
	}
	if !strings.HasSuffix(key, "/") {
		transaction := clientcore.Transaction{
			Conditions: []clientcore.Condition{clientcore.IfExists(key)}, Mutations: []clientcore.Mutation{clientcore.Delete(key).WithDirectoryCheck()},
		}
		if _, err := store.CommitInNamespace(ctx, transaction); !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
	directory := strings.TrimSuffix(key, "/") + "/"
	if isRecursive {
		if err := removeEntries(ctx, store, directory); err != nil {
			return err
		}
	}
	_, err := store.Update(ctx, func(tx *clientcore.Tx) error {
		state, err := namespace.ReadDirectory(ctx, tx, directory, nil)
		switch {
		case err != nil:
			return err
		case state.IsEmpty() && state.Marker.Version == 0:
			return fmt.Errorf("key %q: %w", key, clientcore.ErrNotFound)
		case !state.IsEmpty():
			return fmt.Errorf("directory %q is not empty; -r deletes its entries: %w", directory, clientcore.ErrInvalid)
		}
		tx.Delete(directory)
		return nil
	})
	return err
}

// removeEntries deletes each directory after its entries. A mount cannot reach the entries
// of a deleted directory, which a failure would otherwise leave behind.
func removeEntries(ctx context.Context, store *clientcore.Client, directory string) error {
	markers, err := removeFiles(ctx, store, directory)
	for _, batch := range slices.Backward(markers) {
		if err == nil && len(batch) > 0 {
			err = clientcore.RetryOverloaded(ctx, func() error { return removeMarkers(ctx, store, directory, batch) })
		}
	}
	return err
}

// removeMarkers applies deletions, which are in key order, if no other key of directory follows the first.
func removeMarkers(ctx context.Context, store *clientcore.Client, directory string, deletions []clientcore.Mutation) error {
	_, err := store.Update(ctx, func(tx *clientcore.Tx) error {
		for request, hasMore := (clientcore.ListRequest{Prefix: directory, After: deletions[0].GetKey()}), true; hasMore; {
			page, err := tx.List(ctx, request)
			if err != nil {
				return err
			}
			for _, entry := range page.Entries {
				_, isDeleted := slices.BinarySearchFunc(deletions, entry.Key, func(deletion clientcore.Mutation, key string) int {
					return cmp.Compare(deletion.GetKey(), key)
				})
				if !isDeleted {
					return fmt.Errorf("directory %q is not empty: key %q was created during the removal: %w", directory, entry.Key, clientcore.ErrInvalid)
				}
				request.After = entry.Key
			}
			hasMore = page.HasMore
		}
		tx.Apply(deletions...)
		return nil
	})
	return err
}

// removeFiles returns the deletions of the directories that remain, in key order and in batches.
func removeFiles(ctx context.Context, store *clientcore.Client, directory string) (markers [][]clientcore.Mutation, _ error) {
	const maxParallelCommits = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCommits)
	for request, hasMore := (clientcore.ListRequest{Prefix: directory, After: directory}), true; hasMore; {
		page, err := store.List(ctx, request)
		if err != nil || len(page.Entries) == 0 {
			return markers, cmp.Or(group.Wait(), err)
		}
		var files, directories []clientcore.Mutation
		for _, entry := range page.Entries {
			request.After, hasMore = entry.Key, page.HasMore
			if strings.HasSuffix(entry.Key, "/") {
				directories = append(directories, clientcore.Delete(entry.Key))
			} else {
				files = append(files, clientcore.Delete(entry.Key))
			}
		}
		markers = append(markers, directories)
		group.Go(func() error { return applyDeletions(ctx, store, files) })
	}
	return markers, group.Wait()
}

func applyDeletions(ctx context.Context, store *clientcore.Client, deletions []clientcore.Mutation) error {
	if len(deletions) == 0 {
		return nil
	}
	return clientcore.RetryOverloaded(ctx, func() error {
		_, err := store.Apply(ctx, deletions...)
		return err
	})
}
