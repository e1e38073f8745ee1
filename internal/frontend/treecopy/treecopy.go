// Package treecopy copies files and directory trees into, out of and within a store.
package treecopy

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
)

// Scheme marks an argument as a key rather than a local path.
const Scheme = "ts://"

// maxParallelFiles hides the commit latency of small files.
const maxParallelFiles = 128

// maxStartedWrites also counts the writes that wait for their directory.
const maxStartedWrites = 16 * maxParallelFiles

// Job is one copy.
type Job struct {
	Client              *clientcore.Client
	Source, Destination string
	// Snapshot, unless it is nil, is the state that a download reads.
	Snapshot *clientcore.Snapshot
	// IsRecursive copies the entries of the directory Source into the directory Destination.
	IsRecursive bool
	// AddCopied receives the bytes as they are copied, from several goroutines.
	AddCopied func(size int64)

	group *errgroup.Group
	// writeSlots is a semaphore.
	writeSlots chan struct{}
	// directories has the writes of the directories above the latest key, outermost first.
	directories []startedWrite
	// mutex guards storedDirectories, which have been copied into the store.
	mutex             sync.Mutex
	storedDirectories []copiedDirectory
}

type startedWrite struct {
	key string
	// committed is closed if the write succeeds.
	committed chan struct{}
}

// Run performs the copy and stops at the first error.
func (j *Job) Run(ctx context.Context) error {
	if err := j.copyEntries(ctx); err != nil {
		return err
	}
	return j.commitDirectoryTimes(ctx)
}

func (j *Job) copyEntries(ctx context.Context) error {
	source, isSourceKey := strings.CutPrefix(j.Source, Scheme)
	destination, isDestinationKey := strings.CutPrefix(j.Destination, Scheme)
	j.group, ctx = errgroup.WithContext(ctx)
	j.group.SetLimit(maxStartedWrites)
	j.writeSlots = make(chan struct{}, maxParallelFiles)
	var err error
	switch {
	case j.Snapshot != nil && (!isSourceKey || isDestinationKey):
		err = fmt.Errorf("a snapshot can be copied only from %s to a local path; `snapshot restore` writes it into the store: %w", Scheme, clientcore.ErrInvalid)
	case isSourceKey && !j.IsRecursive && source == object.GetDirectoryPrefix(source):
		err = newDirectoryError(j.Source)
	case isSourceKey && j.IsRecursive && strings.HasPrefix(object.GetDirectoryPrefix(source), clientcore.ReservedPrefix):
		err = fmt.Errorf("%q holds internal objects, which are not copied: %w", j.Source, clientcore.ErrInvalid)
	case isSourceKey && isDestinationKey:
		err = j.copyKeys(ctx, source, destination)
	case isSourceKey:
		j.group.SetLimit(maxParallelFiles)
		err = j.download(ctx, source, destination)
	case isDestinationKey:
		err = j.upload(ctx, source, destination)
	default:
		err = fmt.Errorf("neither %q nor %q starts with %s: %w", j.Source, j.Destination, Scheme, clientcore.ErrInvalid)
	}
	return cmp.Or(j.group.Wait(), err)
}

func (j *Job) getSourceState() *clientcore.Snapshot {
	return cmp.Or(j.Snapshot, j.Client.GetCurrentState())
}

func newDirectoryError(source string) error {
	return fmt.Errorf("%q is a directory; pass -r to copy it: %w", source, clientcore.ErrInvalid)
}

// MeasureSource returns the bytes that Run would copy now.
func (j *Job) MeasureSource(ctx context.Context) (size int64, err error) {
	source, isKey := strings.CutPrefix(j.Source, Scheme)
	switch {
	case isKey && j.IsRecursive:
		err = j.visitKeys(ctx, object.GetDirectoryPrefix(source), func(_ string, entry clientcore.ListEntry) error {
			size += entry.Size
			return nil
		})
	case isKey:
		info, err := j.getSourceState().Stat(ctx, source)
		return info.Size, err
	default:
		err = j.visitFiles(ctx, source, "", func(_, _ string, info fs.FileInfo) {
			if !info.IsDir() {
				size += info.Size()
			}
		})
	}
	return size, err
}

// startWrite runs write, which creates key, once the directory of key has been written.
// Otherwise that directory would exist without its mode. Keys must come depth first.
func (j *Job) startWrite(ctx context.Context, key string, write func(*CollisionGuard) error) {
	j.directories = slices.DeleteFunc(j.directories, func(directory startedWrite) bool {
		return !strings.HasPrefix(key, directory.key)
	})
	var parent startedWrite
	if len(j.directories) > 0 {
		parent = j.directories[len(j.directories)-1]
	}
	started := startedWrite{key, make(chan struct{})}
	if object.IsDirectory(key) {
		j.directories = append(j.directories, started)
	}
	j.group.Go(func() error {
		if parent.committed != nil {
			select {
			case <-parent.committed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		j.writeSlots <- struct{}{}
		defer func() { <-j.writeSlots }()
		guard := &CollisionGuard{
			store: j.Client, key: key, checksAncestors: parent.committed == nil,
			allowsCollision: func() bool { return j.isCollisionInSource(ctx, key) },
		}
		err := guard.checkKeys(ctx)
		if err == nil && !guard.exists && parent.committed == nil {
			err = j.createParents(ctx, guard)
		}
		// A destination directory that exists only receives entries, and keeps its attributes.
		if err == nil && (!guard.exists || key != j.getDestinationPrefix()) {
			err = write(guard)
		}
		if err == nil {
			close(started.committed)
		}
		return err
	})
}

// createParents keeps the missing directories above the key of guard from getting its owner. If a condition
// of guard has failed, it creates nothing, and the write of that key finds the cause.
func (j *Job) createParents(ctx context.Context, guard *CollisionGuard) error {
	parent := object.GetParent(guard.key)
	if parent == "" {
		return nil
	}
	// CreateDirectory reports a failure of the store.
	if exists, _ := hasKey(ctx, j.Client, parent); exists {
		return nil
	}
	return clientcore.RetryOverloaded(ctx, func() error {
		return j.Client.CreateDirectory(ctx, parent, clientcore.Attributes{}, guard.conditions...)
	})
}

// getFileKey resolves a destination that names a directory.
func getFileKey(destination, sourceName string) string {
	if destination == object.GetDirectoryPrefix(destination) {
		return destination + path.Base(sourceName)
	}
	return destination
}

// visitKeys calls visit for each object under prefix, with its relative name.
func (j *Job) visitKeys(ctx context.Context, prefix string, visit func(name string, entry clientcore.ListEntry) error) error {
	count := 0
	for entry, err := range j.getSourceState().ListAll(ctx, clientcore.ListRequest{Prefix: prefix}) {
		count++
		if err == nil && !strings.HasPrefix(entry.Key, clientcore.ReservedPrefix) {
			err = visit(entry.Key[len(prefix):], entry)
		}
		if err != nil {
			return err
		}
	}
	if count == 0 && prefix != "" {
		return fmt.Errorf("directory %q: %w", prefix, clientcore.ErrNotFound)
	}
	return nil
}

func (j *Job) copyKeys(ctx context.Context, source, destination string) error {
	if !j.IsRecursive {
		key := getFileKey(destination, source)
		guard, err := NewCollisionGuard(ctx, j.Client, key)
		if err == nil {
			_, err = j.Client.Stat(ctx, source)
		}
		if err == nil {
			err = j.createParents(ctx, guard)
		}
		if err == nil {
			_, err = j.Client.CopyIf(ctx, source, key, guard.newConditionSource(ctx))
		}
		return err
	}
	source, destination = object.GetDirectoryPrefix(source), object.GetDirectoryPrefix(destination)
	if strings.HasPrefix(destination, source) {
		return fmt.Errorf("destination %q is inside the source %q: %w", destination, source, clientcore.ErrInvalid)
	}
	if relative, isAncestor := strings.CutPrefix(source, destination); isAncestor {
		page, err := j.Client.List(ctx, clientcore.ListRequest{Prefix: source + relative, Limit: 1})
		if err != nil || len(page.Entries) > 0 {
			return cmp.Or(err, fmt.Errorf("directory %q would be copied onto the source %q: %w", source+relative, source, clientcore.ErrInvalid))
		}
	}
	return j.visitKeys(ctx, source, func(name string, entry clientcore.ListEntry) error {
		if destination+name == "" {
			return nil
		}
		if strings.HasPrefix(destination+name, source) {
			return fmt.Errorf("key %q would be copied to %q, inside the source %q: %w", entry.Key, destination+name, source, clientcore.ErrInvalid)
		}
		j.startWrite(ctx, destination+name, func(guard *CollisionGuard) error {
			defer j.AddCopied(entry.Size)
			if object.IsDirectory(entry.Key) {
				j.recordDirectoryTime(newCopiedDirectory(destination+name, &entry))
			}
			return clientcore.RetryOverloaded(ctx, func() error {
				if guard.exists && object.IsDirectory(entry.Key) {
					return j.mergeDirectory(ctx, entry.Key, guard)
				}
				_, err := j.Client.CopyIf(ctx, entry.Key, guard.key, guard.newConditionSource(ctx))
				return err
			})
		})
		return nil
	})
}

// mergeDirectory is Client.Copy onto a directory that keeps its FileID and its other extended attributes.
func (j *Job) mergeDirectory(ctx context.Context, source string, guard *CollisionGuard) error {
	getConditions := guard.newConditionSource(ctx)
	_, err := j.Client.Update(ctx, func(tx *clientcore.Tx) error {
		conditions, err := getConditions()
		if err != nil {
			return err
		}
		tx.Require(conditions...)
		info, err := tx.Stat(ctx, source)
		if err != nil {
			return err
		}
		mask := info.GetCopyMask()
		if info.Mode == 0 {
			mask &^= object.SetAccess
		}
		tx.Apply(newDirectoryMerge(guard.key, clientcore.CopyOf(source, info), info.Attributes, mask))
		return nil
	})
	return err
}

// progressWriter counts the bytes written to it.
type progressWriter func(size int64)

func (w progressWriter) Write(data []byte) (int, error) {
	w(int64(len(data)))
	return len(data), nil
}
