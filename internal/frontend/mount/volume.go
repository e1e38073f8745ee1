package mount

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/unfair"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/filelock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/frontend/sharedcache"
)

// volume is the tree of committed objects under a prefix, with the files that
// are open on this mount.
type volume struct {
	// ctx ends when the mount does.
	ctx    context.Context
	client *clientcore.Client
	logger *slog.Logger
	// prefix confines the volume; accessPrefix confines the credential.
	prefix, accessPrefix string
	// hasSeenRoot says that the directory of prefix has existed since the mount started, and last met isLastingRoot.
	hasSeenRoot atomic.Bool
	lastRoot    rootObservation
	// holderID names this mount in the files that it holds.
	holderID    uint64
	timeout     time.Duration
	locks       *filelock.Manager
	sharedReads sharedReadTable
	limits      memoryLimits
	dirtyMemory atomic.Int64
	readMemory  readpass.Memory
	// repliedGrantAt is the latest clock time of a grant whose lock call has returned.
	repliedGrantAt atomic.Int64
	// viewContentMemory is the size of each viewObject.content that this worker has read.
	viewContentMemory atomic.Int64
	// unbufferedUploads is a semaphore.
	unbufferedUploads fstree.WaitMutex
	// readCount counts the round trips of lookups and small reads.
	readCount, commitCount atomic.Uint64
	// moveCount counts the move records since the last deletion of expired ones.
	moveCount           atomic.Int64
	commitHistory       openfile.CommitHistory
	writeBufferEndTimes writeBufferEndTimes
	undecided           undecidedCommits
	// overload says that a request has just been slow.
	overload expiringFlag
	// pause says that a handover may be deferring requests.
	pause expiringFlag
	// segments takes mutex under its own.
	segments *sharedcache.Publisher
	// Background tasks hold backgroundMutex for reading. A handover only tries to lock it, so they may nest.
	backgroundMutex sync.RWMutex

	mutex unfair.Mutex
	// files holds the open files by FileID. Each pending file is separate, and so are the
	// copies of a file that an earlier release restored from a backup.
	files map[uint64][]*file
	// holds has this mount's holds on removed files, by FileID.
	holds map[uint64]*openFileReference
	// pendingFiles holds, by key and in order of opening, the files that were
	// created or truncated at open and have not been committed since.
	pendingFiles map[string][]*file
	// unseenLosses has, by FileID, the latest loss if no fsync has reported it.
	unseenLosses map[uint64]*dataLoss
	unsynced     unsyncedFiles
	// removalVersions holds, by age in check intervals, the latest commit that
	// left a file in the removed area without a hold.
	removalVersions [graceCheckCount + 1]clientcore.Version
	records         descriptorRecords
}

func (v *volume) getInternalKey(area, name string) string {
	return clientcore.ReservedPrefix + area + "/" + v.accessPrefix + name
}

// runInBackground calls task under the mount's timeout and logs its failure.
func (v *volume) runInBackground(operation string, task func(waiter) error) {
	v.backgroundMutex.RLock()
	defer v.backgroundMutex.RUnlock()
	ctx, cancel := context.WithTimeout(v.ctx, v.timeout)
	defer cancel()
	if err := task(fstree.BackgroundTask{Ctx: ctx}); err != nil && v.ctx.Err() == nil {
		v.logger.Warn("background operation failed", "operation", operation, "error", err)
	}
}

func (v *volume) commit(w waiter, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	v.commitCount.Add(1)
	startedAt := clock.Now()
	result, err := v.client.Commit(w.GetContext(), transaction)
	if err == nil && len(transaction.Mutations) > 0 {
		v.commitHistory.RecordCommit(clock.Now() - startedAt)
	}
	return result, err
}

func (v *volume) newEntry(at fstree.Address, info clientcore.Info) fstree.Entry {
	if at.Key == v.prefix && info.FileID == 0 {
		info.FileID = rootNodeID
	} else if at.Key == v.prefix && v.prefix != "" {
		v.observeRoot(&info)
	}
	return fstree.Entry{Tree: v, Key: at.Key, Ancestors: at.Ancestors, Info: info, IsUnlinked: isUnlinkedKey(at.Key)}
}

func (v *volume) Lookup(r *request, at fstree.Address, isProbablyFile bool) (fstree.Entry, error) {
	// A pending file is looked for first, because it may commit during the fetch.
	var pending *file
	if files := v.findUncommittedFiles(at); len(files) > 0 {
		pending = files[len(files)-1]
	}
	pending = keepPendingFile(r, pending)
	result, err := v.fetchPath(r, at.Key, isProbablyFile)
	if errors.Is(err, unix.ENOENT) && pending != nil {
		return v.newEntry(at, pending.getPublishedInfo()), nil
	} else if err != nil {
		return fstree.Entry{}, err
	}
	at.Key = result.Key
	return v.newEntry(at, result.Info), nil
}

func (v *volume) GetDirectory(r *request, at fstree.Address) (fstree.Entry, error) {
	reader := ancestorReader{volume: v}
	result, err := reader.fetchAncestor(r, at.Key)
	if err == nil && result.FileID != at.FileID && at.Key != v.prefix {
		if r.State != nil {
			return fstree.Entry{}, new(missError)
		}
		result, err = fstree.RequireExisting(v.resolve(r, &at, v.fetch))
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	return v.newEntry(at, result.Info), nil
}

// followParent updates at, the address of a name, after a rename of its directory.
func (v *volume) followParent(w waiter, at *fstree.Address) error {
	if at.Ancestors == nil {
		return nil
	}
	parent := at.GetParent()
	_, err := fstree.RequireExisting(v.resolve(w, &parent, v.fetch))
	*at, _ = at.ApplyMove(at.GetParent(), parent)
	return err
}

// findFile returns the committed state of a file and the open file that holds the
// caller's view of it, if any. It updates at.
func (v *volume) findFile(r *request, at *fstree.Address) (*fstree.Record, *file, error) {
	for {
		pending, err := v.findPendingFile(r, *at)
		if err != nil || pending != nil && pending.isVisibleTo(r.Pid) {
			return nil, pending, err
		}
		key := at.Key
		result, err := fstree.RequireExisting(v.resolve(r, at, v.fetch))
		if err != nil {
			return nil, nil, err
		}
		if at.Key == key {
			return result, v.findOpenFile(key, result.FileID), nil
		}
	}
}

func (v *volume) Stat(r *request, at fstree.Address) (fstree.Entry, error) {
	if fstree.IsDirectoryKey(at.Key) {
		return v.GetDirectory(r, at)
	}
	result, open, err := v.findFile(r, &at)
	if err != nil {
		return fstree.Entry{}, err
	}
	if open != nil && (result == nil || open.isDirty.Load()) {
		return open.stat(r)
	}
	return v.newEntry(at, result.Info), nil
}

func (v *volume) List(r *request, at fstree.Address, after string, limit int) (fstree.Listing, error) {
	var result fstree.Listing
	var listedVersion clientcore.Version
	for isFirst := true; ; isFirst = false {
		directory, err := v.GetDirectory(r, at)
		// An unchanged marker shows that the directory stayed at its key during the listing.
		if err != nil || !isFirst && directory.Version == listedVersion {
			return result, err
		}
		v.moveOpenFiles(at, directory.GetAddress())
		at, listedVersion = directory.GetAddress(), directory.Version
		result, err = v.listKeys(r, at, at.Key+after, limit)
		if err != nil || at.Key == v.prefix {
			return result, err
		}
	}
}

func (v *volume) listKeys(r *request, at fstree.Address, after string, limit int) (fstree.Listing, error) {
	var uncommitted []clientcore.ListEntry
	// The writers of all new files share one wait.
	waitDeadline := time.Now().Add(writerWaitCount * writerWaitInterval)
	for _, pending := range v.findUncommittedFiles(at) {
		if pendingKey, _ := pending.getLocation(); object.GetParent(pendingKey) == at.Key {
			var err error
			var isPending bool
			if time.Now().Before(waitDeadline) {
				isPending, err = pending.waitForWriter(r, r.Pid, false)
			} else {
				isPending, err = pending.waitForCommit(r)
			}
			if err != nil {
				return fstree.Listing{}, err
			}
			if isPending {
				uncommitted = append(uncommitted, clientcore.ListEntry{Key: pendingKey, Info: pending.getPublishedInfo()})
			}
		}
	}
	query := clientcore.ListRequest{Prefix: at.Key, After: after, Delimiter: "/", Limit: limit}
	page, err := v.client.List(r.GetContext(), query)
	return fstree.NewListing(at.Key, after, page, uncommitted), err
}

func (v *volume) ReadLink(r *request, at fstree.Address) ([]byte, error) {
	result, err := fstree.RequireExisting(v.resolve(r, &at, v.fetchForReading))
	if err != nil {
		return nil, err
	}
	if fstree.GetMode(at.Key, &result.Info)&unix.S_IFMT != unix.S_IFLNK {
		return nil, unix.ESTALE
	}
	if !result.IsComplete() {
		return nil, unix.ENAMETOOLONG
	}
	return result.Data, nil
}

// requireFreeName returns the conditions for creating the name at, apart from its own
// absence. That of the directory is first, so a conflict names it whenever it fails.
func requireFreeName(at fstree.Address) []clientcore.Condition {
	return append(at.RequireParent(), clientcore.IfAbsent(fstree.GetOtherTypeKey(at.Key)))
}

// commitForCaller commits a change of the namespace under the caller's locks.
func (v *volume) commitForCaller(r *request, transaction clientcore.Transaction) (clientcore.CommitResult, error) {
	return v.commitFenced(r, transaction, v.locks.GetFence(r))
}

func (v *volume) commitFenced(w waiter, transaction clientcore.Transaction, fence *filelock.Fence) (clientcore.CommitResult, error) {
	targets := getCommitTargets(transaction.Mutations)
	if err := v.cancelUndecidedCommits(w, targets...); err != nil {
		return clientcore.CommitResult{}, err
	}
	transaction.Conditions = append(slices.Clip(transaction.Conditions), v.requireRoot(transaction.Mutations)...)
	result, err := v.locks.CommitFenced(w, fence, transaction, func(transaction clientcore.Transaction) (clientcore.CommitResult, error) {
		return v.commit(w, transaction)
	})
	v.undecided.recordCommit(err, targets...)
	return result, v.explainRootConflict(w, err)
}

// getConflictKey returns the key of the condition that failed, or "".
func getConflictKey(err error) string {
	if conflict, isConflict := errors.AsType[*clientcore.ConflictError](err); isConflict {
		return conflict.Key
	}
	return ""
}

func (v *volume) Add(r *request, at fstree.Address, attributes clientcore.Attributes, content []byte) (fstree.Entry, error) {
	info := fstree.NewInfo(attributes)
	for {
		put := clientcore.Put(at.Key, clientcore.Bytes(content)).WithAttributes(attributes, 0).WithFileID(info.FileID)
		result, err := v.commitForCaller(r, clientcore.Transaction{
			Conditions: append(requireFreeName(at), clientcore.IfAbsent(at.Key)),
			Mutations:  []clientcore.Mutation{put},
			WallTime:   info.ChangeTime,
		})
		switch {
		case err == nil:
			info.Version, info.Generation, info.Size = result.Version, result.Version, int64(len(content))
			return v.newEntry(at, info), nil
		case !errors.Is(err, clientcore.ErrConflict):
			return fstree.Entry{}, err
		case getConflictKey(err) != object.GetParent(at.Key):
			return fstree.Entry{}, unix.EEXIST
		}
		err = v.followParent(r, &at)
		if err != nil {
			return fstree.Entry{}, err
		}
	}
}

func (v *volume) Update(r *request, at fstree.Address, edit fstree.Editor) (fstree.Entry, error) {
	for {
		if !fstree.IsDirectoryKey(at.Key) {
			_, open, err := v.findFile(r, &at)
			if err != nil {
				return fstree.Entry{}, err
			}
			if open != nil {
				return open.update(r, edit)
			}
		}
		result, err := v.updateClosed(r, at, edit)
		if !errors.Is(err, clientcore.ErrConflict) {
			return result, err
		}
	}
}

// updateClosed commits a change of an object that is not open on this mount.
func (v *volume) updateClosed(r *request, at fstree.Address, edit fstree.Editor) (fstree.Entry, error) {
	current, err := v.Stat(r, at)
	if err != nil {
		return fstree.Entry{}, err
	}
	update, err := edit(&current)
	if err != nil {
		return fstree.Entry{}, err
	}
	return v.updateCommitted(r, current, update)
}

// updateCommitted returns clientcore.ErrConflict if current is outdated.
func (v *volume) updateCommitted(r *request, current fstree.Entry, update fstree.Change) (fstree.Entry, error) {
	storedKey := v.getStoredKey(current.Key)
	if update.KeepsOwnerAndMode(&current) && !v.undecided.hasKey(storedKey) {
		return current, nil
	}
	changes := newWriteBuffer(v)
	if err := changes.applyChange(r, &update); err != nil {
		return fstree.Entry{}, err
	}
	condition, created := fstree.RequireUnreserved(storedKey, current.FileID), (*clientcore.Info)(nil)
	// A chown that stores the inherited mode must not undo a concurrent chmod.
	storesAccess := current.Mode == 0 && update.Mask&clientcore.SetMode != 0
	if update.IsConditional || storesAccess || current.Version == 0 {
		condition = clientcore.IfVersion(storedKey, current.Version)
	}
	if current.Version == 0 && current.Key == v.prefix {
		info := fstree.NewInfo(clientcore.Attributes{})
		created = &info
	}
	mutations, err := changes.getMutations(r, storedKey, created)
	if err != nil {
		return fstree.Entry{}, err
	}
	err = v.cancelUndecidedCommits(r, commitTarget{fileID: current.FileID})
	if err != nil {
		return fstree.Entry{}, err
	}
	_, err = v.commitForCaller(r, clientcore.Transaction{
		Conditions: []clientcore.Condition{condition}, Mutations: mutations, WallTime: changes.attributes.ChangeTime,
	})
	v.undecided.recordCommit(err, commitTarget{fileID: current.FileID})
	return v.newEntry(current.GetAddress(), changes.getInfo(current.Info)), err
}
