package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// placeholderAttribute marks a directory whose entry in the backup has not been restored yet.
const placeholderAttribute = "tierstore.restoring"

// placeholder admits only the superuser. A backup has no order, so a file can precede the
// directory that protects it, and a restore can fail between the two.
var placeholder = clientcore.Attributes{
	Mode: syscall.S_IFDIR | 0o700, Extended: []clientcore.ExtendedAttribute{{Name: placeholderAttribute}},
}

// restoreAncestors creates the missing directories above the prefix.
// An existing directory holds other objects, and is not changed.
func (r *restorer) restoreAncestors(ctx context.Context, ancestors []ancestor) error {
	for _, directory := range ancestors {
		err := retryTransient(ctx, r.client, directory.key, func() error { return r.restoreAncestor(ctx, &directory) })
		if err != nil && !errors.Is(err, clientcore.ErrConflict) && !errors.Is(err, clientcore.ErrPermission) {
			return fmt.Errorf("restore directory %q: %w", directory.key, err)
		}
	}
	return nil
}

// restoreAncestor returns clientcore.ErrConflict if directory exists. The root counts as
// missing in an empty store, and belongs to a backup of the whole store.
func (r *restorer) restoreAncestor(ctx context.Context, directory *ancestor) error {
	put := clientcore.Put(directory.key, clientcore.Value{}).WithAttributes(directory.attributes, object.SetAccess)
	transaction := clientcore.Transaction{Mutations: []clientcore.Mutation{put.WithSameIdentity()}}
	if r.Prefix != "" {
		transaction.Conditions = []clientcore.Condition{clientcore.IfAbsent(directory.key)}
	}
	if r.Prefix != "" && directory.key == clientcore.RootKey {
		err := checkEmpty(ctx, r.client, "")
		if err != nil {
			return err
		}
	}
	_, err := r.client.Commit(ctx, transaction)
	return err
}

// createPlaceholders creates the missing directories that entries are or lie in. It returns
// those that are placeholders, and those whose mode may protect objects that the backup lacks.
func (r *restorer) createPlaceholders(ctx context.Context, entries []pendingEntry) (isPlaceholder, isRestricted map[string]bool, _ error) {
	isPlaceholder, isRestricted = make(map[string]bool), make(map[string]bool)
	for _, entry := range entries {
		for key := entry.key; key != r.getParent(); key = object.GetParent(key) {
			if object.IsDirectory(key) {
				isPlaceholder[key] = false
			}
		}
	}
	// A chunk of the longest keys fits a transaction. Sorting puts parents first.
	const chunkLength = 250
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(isPlaceholder)), chunkLength) {
		err := conflict.Retry(ctx, func() error { return r.tryCreatePlaceholders(ctx, keys, isPlaceholder, isRestricted) })
		if conflict.IsConflict(err) {
			// The other batches create directories too, so retryTransient may continue later.
			err = fmt.Errorf("create directory %q: %s: %w", keys[0], err.Error(), clientcore.ErrOverloaded)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	for key := range isPlaceholder {
		if isPlaceholder[key] {
			r.placeholders.Store(key, nil)
		}
	}
	return isPlaceholder, isRestricted, nil
}

// replacePlaceholders turns the placeholders that have no entry in the backup into directories without
// a mode. Earlier releases could delete a directory's marker and keep its keys.
func (r *restorer) replacePlaceholders(ctx context.Context) error {
	for _, directory := range r.directories {
		r.placeholders.Delete(directory.key)
	}
	var entries []pendingEntry
	now := time.Now().UnixNano()
	for key := range r.placeholders.Range {
		entry := record{info: object.Info{Attributes: object.Attributes{AccessTime: now, ModifyTime: now}}}
		entry.key, _ = key.(string)
		entries = append(entries, pendingEntry{record: &entry})
	}
	for chunk := range slices.Chunk(entries, maxBatchCount) {
		if err := retryTransient(ctx, r.client, chunk[0].key, func() error { return r.commitEntries(ctx, chunk) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) tryCreatePlaceholders(ctx context.Context, keys []string, isPlaceholder, isRestricted map[string]bool) error {
	reads := make([]clientcore.ReadRequest, len(keys))
	for index, key := range keys {
		reads[index].Key = key
	}
	directories, err := r.client.ReadMany(ctx, reads...)
	if err != nil {
		return err
	}
	var transaction clientcore.Transaction
	for _, directory := range directories {
		_, isPlaceholder[directory.Key] = directory.GetExtended(placeholderAttribute)
		isRestricted[directory.Key] = directory.Mode&0o7777 != 0o777 || directory.Key == r.destination
		if !directory.Exists() {
			isPlaceholder[directory.Key] = true
			put := clientcore.Put(directory.Key, clientcore.Value{}).WithAttributes(placeholder, 0)
			transaction.Conditions = append(transaction.Conditions, clientcore.IfAbsent(directory.Key))
			transaction.Mutations = append(transaction.Mutations, put)
		}
	}
	if len(transaction.Mutations) > 0 {
		_, err = r.client.Commit(ctx, transaction)
	}
	return err
}

// restoredDirectory is a directory with the attributes that the backup has for it.
type restoredDirectory struct {
	key        string
	attributes object.Attributes
}

// restoreDirectoryTimes runs last, because each restored entry changes the time of its directory.
func (r *restorer) restoreDirectoryTimes(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCommits)
	for chunk := range slices.Chunk(r.directories, maxBatchCount) {
		group.Go(func() error {
			mutations, wallTime := make([]clientcore.Mutation, len(chunk)), time.Now().UnixNano()
			for index, directory := range chunk {
				mutations[index] = s3record.NewModifyTimeMutation(directory.key, &directory.attributes, directory.attributes.ModifyTime, wallTime)
			}
			return retryTransient(ctx, r.client, chunk[0].key, func() error {
				_, err := r.client.Commit(ctx, clientcore.Transaction{Mutations: mutations, WallTime: wallTime})
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("restore the modification times of directories: %w", err)
	}
	return nil
}
