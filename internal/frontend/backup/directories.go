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

// directoryChunkLength of the longest keys with the largest attributes fit a read and its reply.
const directoryChunkLength = 250

// restoreAncestors creates the missing directories above the destination, so that none gets the owner of an entry.
// An existing directory holds other objects, and is not changed.
func (r *restorer) restoreAncestors(ctx context.Context, ancestors []ancestor) error {
	if r.isMove() {
		ancestors = nil
	}
	if parent := r.getParent(); parent != "" && (len(ancestors) == 0 || ancestors[len(ancestors)-1].key != parent) {
		ancestors = append(slices.Clip(ancestors), ancestor{key: parent})
	}
	for _, directory := range ancestors {
		err := retryTransient(ctx, r.client, directory.key, func() error { return r.restoreAncestor(ctx, &directory) })
		if err != nil && !errors.Is(err, clientcore.ErrConflict) && !errors.Is(err, clientcore.ErrPermission) {
			return fmt.Errorf("restore directory %q: %w", directory.key, err)
		}
	}
	return nil
}

// restoreAncestor counts the root as missing only in an empty store, and otherwise returns clientcore.ErrConflict for it.
func (r *restorer) restoreAncestor(ctx context.Context, directory *ancestor) error {
	if directory.key == clientcore.RootKey {
		if err := checkEmpty(ctx, r.client, ""); err != nil {
			return err
		}
	}
	return r.client.CreateDirectory(ctx, directory.key, directory.attributes)
}

// createPlaceholders creates the missing directories that entries are or lie in, and returns those that are placeholders.
func (r *restorer) createPlaceholders(ctx context.Context, entries []pendingEntry) (isPlaceholder map[string]bool, _ error) {
	isPlaceholder = make(map[string]bool)
	for _, entry := range entries {
		for key := entry.key; key != r.getParent(); key = object.GetParent(key) {
			if object.IsDirectory(key) {
				isPlaceholder[key] = false
			}
		}
	}
	// Sorting puts parents first.
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(isPlaceholder)), directoryChunkLength) {
		err := clientcore.SplitOnTooLarge(keys, func(keys []string) error {
			return conflict.Retry(ctx, func() error { return r.tryCreatePlaceholders(ctx, keys, isPlaceholder) })
		})
		if conflict.IsConflict(err) {
			// The other batches create directories too, so retryTransient may continue later.
			err = fmt.Errorf("create directory %q: %s: %w", keys[0], err.Error(), clientcore.ErrOverloaded)
		}
		if err != nil {
			return nil, err
		}
	}
	for key := range isPlaceholder {
		if isPlaceholder[key] {
			r.placeholders.Store(key, nil)
		}
	}
	return isPlaceholder, nil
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
	return r.commitEntries(ctx, entries)
}

func (r *restorer) readDirectories(ctx context.Context, keys []string) ([]clientcore.Object, error) {
	reads := make([]clientcore.ReadRequest, len(keys))
	for index, key := range keys {
		reads[index].Key = key
	}
	return r.client.ReadMany(ctx, reads...)
}

func (r *restorer) tryCreatePlaceholders(ctx context.Context, keys []string, isPlaceholder map[string]bool) error {
	directories, err := r.readDirectories(ctx, keys)
	if err != nil {
		return err
	}
	var transaction clientcore.Transaction
	for _, directory := range directories {
		_, isPlaceholder[directory.Key] = directory.GetExtended(placeholderAttribute)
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
	key  string
	info object.Info
}

// restoreDirectoryTimes runs last, because each restored entry changes the time of its directory.
func (r *restorer) restoreDirectoryTimes(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCommits)
	for chunk := range slices.Chunk(r.directories, maxBatchCount) {
		group.Go(func() error {
			getKey := func(directory *restoredDirectory) string { return directory.key }
			return commitChunks(ctx, r.client, chunk, getKey, func(directories []restoredDirectory) error {
				mutations, wallTime := make([]clientcore.Mutation, len(directories)), time.Now().UnixNano()
				for index, directory := range directories {
					mutations[index] = s3record.NewModifyTimeMutation(directory.key, &directory.info.Attributes, directory.info.ModifyTime, wallTime)
				}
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
