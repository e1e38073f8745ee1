// Package snapshotrestore makes the current objects under a prefix equal to those of a snapshot.
//
// It compares the two listings, and commits a small mutation for each key that differs, from which the
// key's executor rebuilds the old record. It keeps no state, so a repeated run does what remains.
package snapshotrestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	maxParallelCommits = 16
	// A transaction ends once its keys and attributes have maxBatchSize bytes, or its
	// objects may have maxBatchInlineSize inline bytes, which the executors store again.
	maxBatchSize, maxBatchInlineSize = 1 << 20, 32 << 20
	// directoryBatchLength directories are checked for entries and deleted together.
	directoryBatchLength = 256
)

// Options selects what Restore changes.
type Options struct {
	// Prefix is a directory inside the snapshot. It defaults to the snapshot's prefix, or to the credential's if that is longer.
	Prefix string
	// Key, instead of Prefix, selects one object.
	Key string
	// KeepsNewObjects spares the objects that the snapshot lacks, which are otherwise deleted.
	KeepsNewObjects bool
	// IsDryRun only counts the changes.
	IsDryRun bool
}

// Summary counts the objects of a restore, directories included.
type Summary struct {
	RestoredCount, DeletedCount, UnchangedCount int64
}

type restorer struct {
	Options
	snapshot *clientcore.Snapshot
	client   *clientcore.Client
	commits  *errgroup.Group
	summary  Summary
	jumps    object.TimeJumps

	batch                 []step
	batchSize, inlineSize int64
	// ancestors holds the directories above the latest key that this run restores. Each transaction
	// repeats them, because it may commit first, and would then create them without their modes.
	ancestors []step
	// newDirectories holds the directories to delete, in key order.
	newDirectories []string
	openingSteps   []step
	// accessRules is nil if the directories above the selection protect it as they did in the snapshot.
	accessRules *clientcore.RestoreRules
	// pendingRestriction applies accessRules to an unchanged selection. It is added before the first object restored in it, if any.
	pendingRestriction *step
}

// Restore gives the selected keys the state that they have in snapshot. No bytes move. It is not
// atomic, and overwrites concurrent writes. After an error it can be repeated.
func Restore(ctx context.Context, snapshot *clientcore.Snapshot, options Options) (Summary, error) {
	r := restorer{Options: options, snapshot: snapshot, client: snapshot.GetClient()}
	err := r.resolveSelection(ctx)
	if err == nil {
		r.jumps, err = r.client.ReadTimeJumps(ctx)
	}
	if err != nil {
		return Summary{}, err
	}
	var commitCtx context.Context
	r.commits, commitCtx = errgroup.WithContext(ctx)
	r.commits.SetLimit(maxParallelCommits)
	err = r.compareSelection(commitCtx)
	if err == nil {
		r.commitBatch(commitCtx)
	}
	if err = cmp.Or(r.commits.Wait(), err); err == nil {
		err = r.deleteNewDirectories(ctx)
	}
	if err == nil {
		err = r.openDirectories(ctx)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("restore %q: %w", cmp.Or(r.Key, r.Prefix), err)
	}
	return r.summary, nil
}

func (r *restorer) resolveSelection(ctx context.Context) error {
	if r.snapshot.GetInfo().Version == 0 {
		return fmt.Errorf("only a named snapshot or a history window can be restored: %w", clientcore.ErrInvalid)
	}
	if r.Key == "" && r.Prefix == "" {
		access, err := r.client.GetAccess(ctx)
		if err != nil {
			return err
		}
		r.Prefix = max(r.snapshot.GetInfo().Prefix, access.Prefix)
	}
	switch selected := cmp.Or(r.Key, r.Prefix); {
	case r.Key != "" && r.Prefix != "":
		return fmt.Errorf("both key %q and prefix %q are set: %w", r.Key, r.Prefix, clientcore.ErrInvalid)
	case r.Prefix != "" && !object.IsDirectory(r.Prefix):
		return fmt.Errorf("prefix %q does not end in a slash: %w", r.Prefix, clientcore.ErrInvalid)
	case strings.HasPrefix(selected, clientcore.ReservedPrefix):
		return fmt.Errorf("%q holds locks, uploads and access keys, which are never restored: %w", selected, clientcore.ErrInvalid)
	}
	return nil
}

func (r *restorer) compareSelection(ctx context.Context) error {
	if r.Key == "" {
		return r.comparePrefix(ctx)
	}
	saved, err := r.snapshot.Stat(ctx, r.Key)
	if err != nil {
		return err
	}
	current, err := r.client.ReadMany(ctx, clientcore.ReadRequest{Key: r.Key})
	if err == nil {
		err = r.addAncestors(ctx, r.Key)
	}
	if err == nil {
		r.compareObject(ctx, newStep(r.Key, &saved), &current[0].Info)
	}
	return err
}

// addAncestors restores the missing directories above key. One that exists holds other objects, and is not
// changed. It refuses a key that a mount could not show beside a file or directory that has taken its name.
func (r *restorer) addAncestors(ctx context.Context, key string) error {
	if err := checkCollisions(ctx, r.client, key); err != nil {
		return err
	}
	saved, err := r.snapshot.ReadAncestors(ctx, key)
	if err != nil {
		return err
	}
	current, err := r.client.ReadAncestors(ctx, key)
	if err != nil {
		return err
	}
	if key == "" {
		// The root's attributes belong to the whole store.
		if len(saved) > 0 {
			r.compareObject(ctx, newStep(saved[0].Key, &saved[0].Info), &append(current, clientcore.Object{})[0].Info)
		} else if len(current) > 0 {
			r.openingSteps = append(r.openingSteps, *newStep(clientcore.RootKey, new(clientcore.Info)))
		}
		return nil
	}
	access, err := r.client.GetAccess(ctx)
	var restored []clientcore.Object
	for _, directory := range saved {
		isMissing := !slices.ContainsFunc(current, func(other clientcore.Object) bool { return other.Key == directory.Key })
		if isMissing && directory.Key != clientcore.RootKey && strings.HasPrefix(directory.Key, access.Prefix) {
			r.compareObject(ctx, newStep(directory.Key, &directory.Info), new(clientcore.Info))
			restored = append(restored, directory)
		}
	}
	r.loadAccessRules(saved, current, restored)
	return err
}

// checkCollisions returns an error if a missing key on the path to key has the name of an existing one of the other type.
func checkCollisions(ctx context.Context, client *clientcore.Client, key string) error {
	for ; key != ""; key = object.GetParent(key) {
		other, isDirectory := strings.CutSuffix(key, "/")
		if !isDirectory {
			other += "/"
		}
		if object.IsDirectory(other) == isDirectory || object.ValidateKey(other) != nil {
			continue
		}
		pair, err := client.ReadMany(ctx, clientcore.ReadRequest{Key: key}, clientcore.ReadRequest{Key: other})
		switch {
		case errors.Is(err, clientcore.ErrPermission):
			return nil
		case err != nil || pair[0].Exists():
			return err
		case pair[1].Exists():
			return fmt.Errorf("key %q exists, and a mount cannot show %q beside it; move it away first: %w", other, key, clientcore.ErrConflict)
		}
	}
	return nil
}

func (r *restorer) comparePrefix(ctx context.Context) error {
	page, err := r.snapshot.List(ctx, clientcore.ListRequest{Prefix: r.Prefix, Limit: 1})
	if err == nil && len(page.Entries) == 0 && r.Prefix != "" {
		// A mistyped or recent directory must not be emptied.
		err = fmt.Errorf("the snapshot has no key under that prefix: %w", clientcore.ErrNotFound)
	}
	if err == nil && r.KeepsNewObjects {
		err = r.checkKeptObjects(ctx)
	}
	if err == nil {
		err = r.addAncestors(ctx, r.Prefix)
	}
	if err != nil {
		return err
	}
	for pair, err := range clientcore.CompareListings(ctx, r.snapshot, r.client.GetCurrentState(), r.Prefix) {
		switch {
		case err != nil:
			return err
		case pair.First.Version != 0:
			r.compareObject(ctx, newStep(pair.Key, &pair.First), &pair.Second)
		// A directory stays if the snapshot has keys in it, even without its marker.
		case !object.IsDirectory(pair.Key) || !strings.HasPrefix(pair.NextFirstKey, pair.Key):
			r.deleteObject(ctx, pair.Key)
		}
	}
	return nil
}

// checkKeptObjects returns an error if a new file has the name of a missing directory, or a new directory that of a missing file.
func (r *restorer) checkKeptObjects(ctx context.Context) error {
	// files holds the new and the missing files whose keys are prefixes of the latest key, and whether each is new.
	files := make(map[string]bool)
	for pair, err := range clientcore.CompareListings(ctx, r.snapshot, r.client.GetCurrentState(), r.Prefix) {
		if err != nil {
			return err
		}
		maps.DeleteFunc(files, func(key string, _ bool) bool { return !strings.HasPrefix(pair.Key, key) })
		name, isDirectory := strings.CutSuffix(pair.Key, "/")
		isNew := pair.First.Version == 0
		switch isFileNew, hasFile := files[name]; {
		case !isNew && pair.Second.Version != 0:
		case !isDirectory:
			files[name] = isNew
		case hasFile && isFileNew != isNew:
			return fmt.Errorf("a mount cannot show both %q and %q; move the current one away first: %w", name, pair.Key, clientcore.ErrConflict)
		}
	}
	return nil
}

func (r *restorer) compareObject(ctx context.Context, saved *step, current *clientcore.Info) {
	r.applyAccessRules(saved)
	r.jumps.ApplyTo(&saved.Info, r.snapshot.GetInfo().Version)
	saved.setsOnlyAccess = saved.GetOriginalVersion() == current.GetOriginalVersion()
	if saved.setsOnlyAccess {
		// The access rules of an earlier run may have been other ones.
		access := cmp.Or(saved.access, &saved.Attributes).GetAccess()
		if access.HasSameAccess(&current.Attributes) {
			r.summary.UnchangedCount++
			return
		}
		saved.access = &access
		if saved.HasSameAccess(&current.Attributes) {
			r.summary.UnchangedCount++
			r.pendingRestriction = saved
			return
		}
	}
	r.addPendingRestriction(ctx)
	r.summary.RestoredCount++
	r.addChange(ctx, saved, current)
}

func (r *restorer) deleteObject(ctx context.Context, key string) {
	if r.KeepsNewObjects {
		return
	}
	r.summary.DeletedCount++
	if object.IsDirectory(key) {
		r.newDirectories = append(r.newDirectories, key)
	} else {
		r.addStep(ctx, newStep(key, new(clientcore.Info)))
	}
}

func (r *restorer) addStep(ctx context.Context, next *step) {
	r.ancestors = slices.DeleteFunc(r.ancestors, func(ancestor step) bool {
		return ancestor.Key != clientcore.RootKey && !strings.HasPrefix(next.Key, ancestor.Key)
	})
	if len(r.batch) == 0 {
		r.batch = append(make([]step, 0, object.MaxRestoreCount), r.ancestors...)
	}
	if isDirectoryOrRoot(next.Key) {
		r.ancestors = append(r.ancestors, *next)
	}
	r.batch = append(r.batch, *next)
	r.batchSize += int64(next.GetMemorySize())
	r.inlineSize += min(next.Size, object.MaxInlineSize)
	if len(r.batch) == object.MaxRestoreCount || r.batchSize >= maxBatchSize || r.inlineSize >= maxBatchInlineSize {
		r.commitBatch(ctx)
	}
}

func (r *restorer) commitBatch(ctx context.Context) {
	batch := r.batch
	r.batch, r.batchSize, r.inlineSize = nil, 0, 0
	if len(batch) == 0 || r.IsDryRun {
		return
	}
	r.commits.Go(func() error { return r.commitSteps(ctx, batch) })
}

func (r *restorer) commitSteps(ctx context.Context, steps []step) error {
	err := clientcore.SplitOnTooLarge(steps, func(steps []step) error {
		return clientcore.RetryOverloaded(ctx, func() error {
			transaction := clientcore.Transaction{WallTime: time.Now().UnixNano(), Mutations: make([]clientcore.Mutation, 0, len(steps))}
			for index := range steps {
				next := &steps[index]
				if !next.setsOnlyAccess {
					transaction.Mutations = append(transaction.Mutations, newMutation(next, r.snapshot.GetInfo().Version, transaction.WallTime))
				}
				if next.access != nil {
					transaction.Mutations = append(transaction.Mutations, clientcore.SetAttributes(next.Key, *next.access, object.SetAccess))
				}
			}
			_, err := r.client.Commit(ctx, transaction)
			return err
		})
	})
	if errors.Is(err, clientcore.ErrNotFound) {
		return fmt.Errorf("the snapshot has been deleted, or has left its window: %w", clientcore.ErrExpired)
	}
	return err
}

func newMutation(next *step, savedAt clientcore.Version, wallTime int64) clientcore.Mutation {
	if next.Version == 0 {
		return clientcore.Delete(next.Key)
	}
	// The object gets a new ChangeTime, on which its S3 ETag depends.
	changes := clientcore.Attributes{Extended: s3record.GetChangedAttributes(&next.Attributes, s3record.GetRestoredAttributes(&next.Info, wallTime))}
	changes.ResumeExpiry(&next.Info, savedAt)
	return clientcore.RestoreVersion(next.Key, next.Version).WithAttributes(changes, next.GetCopyMask()&object.IgnoreAttributeCount)
}

// deleteNewDirectories follows the deletion of their files, and deletes each before its parent.
func (r *restorer) deleteNewDirectories(ctx context.Context) error {
	if r.IsDryRun {
		return nil
	}
	slices.Reverse(r.newDirectories)
	for keys := range slices.Chunk(r.newDirectories, directoryBatchLength) {
		if err := clientcore.SplitOnTooLarge(keys, func(keys []string) error {
			var transaction clientcore.Transaction
			for _, key := range keys {
				transaction.Mutations = append(transaction.Mutations, clientcore.Delete(key).WithDirectoryCheck())
			}
			return clientcore.RetryOverloaded(ctx, func() error {
				_, err := r.client.CommitGuarded(ctx, transaction)
				return err
			})
		}); err != nil {
			return err
		}
	}
	return nil
}
