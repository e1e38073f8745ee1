package mount

import (
	"context"
	"errors"
	"hash/maphash"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/object"
)

// fileLocation identifies an open file. The FileID alone does not, because a
// restored backup repeats it.
type fileLocation struct {
	key string
	id  uint64
}

// volume is the tree of committed objects under a prefix, with the files that
// are open on this mount.
type volume struct {
	// ctx ends when the mount does.
	ctx    context.Context
	client *client.Client
	logger *slog.Logger
	// prefix confines the volume; accessPrefix confines the credential.
	prefix, accessPrefix string
	// holdAttribute names this mount in the files that it holds.
	holdAttribute string
	timeout       time.Duration
	locks         *lockManager
	hashSeed      maphash.Seed
	snapshots     [snapshotSlotCount]atomic.Pointer[snapshot]
	flights       flightTable
	validity      validityEstimator
	dirtyMemory   atomic.Int64
	// readCount counts the round trips of lookups and small reads.
	readCount, commitCount atomic.Uint64

	mutex sync.Mutex
	// files holds the open files, except those in pendingFiles.
	files map[fileLocation]*file
	// pendingFiles holds, by key and in order of opening, the files that were
	// created or truncated at open and have not been committed since.
	pendingFiles map[string][]*file
	// removalVersions holds, by age in check intervals, the latest commit that
	// left a file in the removed area without a hold.
	removalVersions [graceCheckCount + 1]client.Version
	records         descriptorRecords
}

func (v *volume) getInternalKey(area, name string) string {
	return client.ReservedPrefix + area + "/" + v.accessPrefix + name
}

// runInBackground calls task under the mount's timeout and logs its failure.
func (v *volume) runInBackground(operation string, task func(waiter) error) {
	ctx, cancel := context.WithTimeout(v.ctx, v.timeout)
	defer cancel()
	if err := task(backgroundTask{ctx}); err != nil && v.ctx.Err() == nil {
		v.logger.Warn("background operation failed", "operation", operation, "error", err)
	}
}

func (v *volume) commit(w waiter, transaction client.Transaction) (client.CommitResult, error) {
	v.commitCount.Add(1)
	return v.client.Commit(w.GetContext(), transaction)
}

func (v *volume) newEntry(key string, info client.Info) entry {
	if key == v.prefix && info.FileID == 0 {
		info.FileID = rootNodeID
	}
	return entry{tree: v, key: key, Info: info}
}

func (v *volume) lookup(r *request, path string, isProbablyFile bool) (entry, error) {
	// A pending file is looked for first, because it may commit during the fetch.
	pending := keepPendingFile(r, v.findPendingFile(path))
	result, err := v.fetchPath(r, path, isProbablyFile, 0)
	if errors.Is(err, unix.ENOENT) && pending != nil && pending.isNew {
		return v.newEntry(path, pending.getPublishedInfo()), nil
	} else if err != nil {
		return entry{}, err
	}
	return v.newEntry(result.Key, result.Info), nil
}

func (v *volume) getDirectory(r *request, key string) (entry, error) {
	result, err := v.fetchDirectory(r, key)
	if err != nil {
		return entry{}, err
	}
	if !result.Exists() && key != v.prefix {
		return entry{}, unix.ENOENT
	}
	return v.newEntry(key, result.Info), nil
}

// findFile returns the committed state of key and the open file that holds the
// caller's view of it, if any.
func (v *volume) findFile(r *request, key string) (*snapshot, *file, error) {
	pending := v.findPendingFile(key)
	if pending != nil && pending.isVisibleTo(r.Pid) {
		return nil, pending, nil
	}
	result, err := requireExisting(v.fetch(r, key))
	if err != nil {
		return nil, nil, err
	}
	return result, v.findOpenFile(key, result.FileID), nil
}

func (v *volume) findOpenFile(key string, fileID uint64) *file {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.files[fileLocation{key, fileID}]
}

func (v *volume) stat(r *request, key string) (entry, error) {
	if isDirectoryKey(key) {
		return v.getDirectory(r, key)
	}
	result, open, err := v.findFile(r, key)
	if err != nil {
		return entry{}, err
	}
	if open != nil && (result == nil || open.isDirty.Load()) {
		return open.stat(r)
	}
	return v.newEntry(key, result.Info), nil
}

func (v *volume) list(r *request, key, after string, limit int) (listing, error) {
	var uncommitted []client.ListEntry
	for _, pending := range v.findPendingFilesUnder(key) {
		if pendingKey, _ := pending.getLocation(); pending.isNew && object.GetParent(pendingKey) == key {
			isPending, err := pending.waitForWriter(r, false)
			if err != nil {
				return listing{}, err
			}
			if isPending {
				uncommitted = append(uncommitted, client.ListEntry{Key: pendingKey, Info: pending.getPublishedInfo()})
			}
		}
	}
	page, err := v.client.List(r.GetContext(), client.ListRequest{Prefix: key, After: after, Delimiter: "/", Limit: limit})
	return newListing(key, after, page, uncommitted), err
}

func (v *volume) readLink(r *request, key string) ([]byte, error) {
	result, err := requireExisting(v.fetchContent(r, key, nil))
	if err != nil {
		return nil, err
	}
	if getMode(key, &result.Info)&unix.S_IFMT != unix.S_IFLNK {
		return nil, unix.ESTALE
	}
	if !result.isComplete() {
		return nil, unix.ENAMETOOLONG
	}
	return result.Data, nil
}

// requireFreeName returns the conditions for creating key, apart from its own absence.
func (v *volume) requireFreeName(key string) []client.Condition {
	conditions := []client.Condition{client.IfAbsent(getOtherTypeKey(key))}
	if parent := object.GetParent(key); parent != v.prefix {
		conditions = append(conditions, client.IfExists(parent))
	}
	return conditions
}

// commitForCaller commits a change of the namespace under the caller's locks.
func (v *volume) commitForCaller(r *request, transaction client.Transaction) (client.CommitResult, error) {
	return v.commitFenced(r, transaction, v.locks.getFence(r.Pid))
}

func (v *volume) commitFenced(w waiter, transaction client.Transaction, fence *fence) (client.CommitResult, error) {
	return fence.commit(transaction, func(transaction client.Transaction) (client.CommitResult, error) {
		return v.commit(w, transaction)
	})
}

// getConflictKey returns the key of the condition that failed, or "".
func getConflictKey(err error) string {
	if conflict, isConflict := errors.AsType[*client.ConflictError](err); isConflict {
		return conflict.Key
	}
	return ""
}

func (v *volume) add(r *request, key string, attributes client.Attributes, content []byte) (entry, error) {
	info := newInfo(attributes)
	result, err := v.commitForCaller(r, client.Transaction{
		Conditions: append(v.requireFreeName(key), client.IfAbsent(key)),
		Mutations:  []client.Mutation{client.Put(key, client.Bytes(content)).WithAttributes(attributes, 0).WithFileID(info.FileID)},
		WallTime:   info.ChangeTime,
	})
	switch {
	case errors.Is(err, client.ErrConflict) && getConflictKey(err) == object.GetParent(key):
		return entry{}, unix.ENOENT
	case errors.Is(err, client.ErrConflict):
		return entry{}, unix.EEXIST
	case err != nil:
		return entry{}, err
	}
	info.Version, info.Generation, info.Size = result.Version, result.Version, int64(len(content))
	return v.newEntry(key, info), nil
}

func (v *volume) update(r *request, key string, edit editor) (entry, error) {
	for {
		if !isDirectoryKey(key) {
			_, open, err := v.findFile(r, key)
			if err != nil {
				return entry{}, err
			}
			if open != nil {
				return open.update(r, edit)
			}
		}
		result, err := v.updateClosed(r, key, edit)
		if !errors.Is(err, client.ErrConflict) {
			return result, err
		}
	}
}

// updateClosed commits a change of an object that is not open on this mount.
func (v *volume) updateClosed(r *request, key string, edit editor) (entry, error) {
	current, err := v.stat(r, key)
	if err != nil {
		return entry{}, err
	}
	update, err := edit(&current)
	if err != nil {
		return entry{}, err
	}
	if update.keepsOwnerAndMode(&current) {
		return current, nil
	}
	changes, storedKey := newDraft(v), v.getStoredKey(key)
	if err := changes.applyChange(r, &update); err != nil {
		return entry{}, err
	}
	condition, created := client.IfFileID(storedKey, current.FileID), (*client.Info)(nil)
	if update.isConditional || current.Version == 0 {
		condition = client.IfVersion(storedKey, current.Version)
	}
	if current.Version == 0 && key == v.prefix {
		info := newInfo(client.Attributes{})
		created = &info
	}
	mutations, err := changes.getMutations(r, storedKey, created)
	if err != nil {
		return entry{}, err
	}
	_, err = v.commitForCaller(r, client.Transaction{
		Conditions: []client.Condition{condition}, Mutations: mutations, WallTime: changes.attributes.ChangeTime,
	})
	return v.newEntry(key, changes.getInfo(current.Info)), err
}

func (v *volume) findPendingFile(key string) *file {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if files := v.pendingFiles[key]; len(files) > 0 {
		return files[len(files)-1]
	}
	return nil
}

// isAtOrUnder reports whether key is root or lies in the directory root.
func isAtOrUnder(key, root string) bool {
	return key == root || isDirectoryKey(root) && strings.HasPrefix(key, root)
}

func (v *volume) findPendingFilesUnder(root string) (result []*file) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !isDirectoryKey(root) {
		return append(result, v.pendingFiles[root]...)
	}
	for key, files := range v.pendingFiles {
		if strings.HasPrefix(key, root) {
			result = append(result, files...)
		}
	}
	return result
}
