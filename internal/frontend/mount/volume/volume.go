package volume

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/unfair"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
	"tierstore.example/tierstore/internal/frontend/mount/throttle"
	"tierstore.example/tierstore/internal/frontend/sharedcache"
)

// Volume is the tree of committed objects under a prefix, with the files that
// are open on this mount.
type Volume struct {
	Store      *backend.Store
	ReadMemory readpass.Memory
	// RepliedGrantAt is the latest clock time of a grant whose lock call has returned.
	RepliedGrantAt atomic.Int64
	// ViewContentMemory is the size of each viewObject.content that this worker has read.
	ViewContentMemory   atomic.Int64
	writeBufferEndTimes writeBufferEndTimes
	// Overload says that a request has just been slow.
	Overload throttle.ExpiringFlag
	// Pause says that a handover may be deferring requests.
	Pause throttle.ExpiringFlag
	// Segments takes mutex under its own.
	Segments *sharedcache.Publisher

	// The threads that spin on mutex must not slow its holder down.
	_     cpu.CacheLinePad
	mutex unfair.Mutex
	_     cpu.CacheLinePad
	// files holds the open files by FileID. Each pending file is separate, and so are the
	// copies of a file that an earlier release restored from a backup.
	files map[uint64][]*File
	// pendingFiles holds, by key and in order of opening, the files that were
	// created or truncated at open and have not been committed since.
	pendingFiles map[string][]*File
	// pendingCounts lets most lookups skip mutex. See getPendingCount.
	pendingCounts [1 << 12]atomic.Int32
	records       descriptorRecords
	Removed       holdTable
	losses        lossTable
}

// New returns a volume without open files.
func New(store *backend.Store) *Volume {
	v := &Volume{Store: store, files: make(map[uint64][]*File), pendingFiles: make(map[string][]*File)}
	v.Removed = holdTable{volume: v, holds: make(map[uint64]*openFileReference)}
	v.losses.logger, v.ReadMemory.Limit = store.Logger, store.Limits.Read
	v.RepliedGrantAt.Store(int64(clock.Now()))
	return v
}

// NewEntry returns the entry of the object info at an address.
func (v *Volume) NewEntry(at fstree.Address, info clientcore.Info) fstree.Entry {
	if at.Key == v.Store.Prefix && info.FileID == 0 {
		info.FileID = kernelcache.RootNodeID
	} else if at.Key == v.Store.Prefix && v.Store.Prefix != "" {
		v.Store.ObserveRoot(&info)
	}
	return fstree.Entry{Tree: v, Key: at.Key, Ancestors: at.Ancestors, Info: info, IsUnlinked: backend.IsUnlinkedKey(at.Key)}
}

// Lookup implements fstree.Tree.
func (v *Volume) Lookup(r *request, at fstree.Address, isProbablyFile bool) (fstree.Entry, error) {
	// A pending file is looked for first, because it may commit during the fetch.
	var pending *File
	if files := v.FindUncommittedFiles(at); len(files) > 0 {
		pending = files[len(files)-1]
	}
	pending = keepPendingFile(r, pending)
	result, err := v.Store.FetchPath(r, at.Key, isProbablyFile)
	if errors.Is(err, unix.ENOENT) && pending != nil {
		return v.NewEntry(at, pending.GetPublishedInfo()), nil
	} else if err != nil {
		return fstree.Entry{}, err
	}
	at.Key = result.Key
	return v.NewEntry(at, result.Info), nil
}

// GetDirectory implements fstree.Tree.
func (v *Volume) GetDirectory(r *request, at fstree.Address) (fstree.Entry, error) {
	reader := backend.AncestorReader{Store: v.Store}
	result, err := reader.FetchAncestor(r, at.Key)
	if err == nil && result.FileID != at.FileID && at.Key != v.Store.Prefix {
		if r.State != nil {
			return fstree.Entry{}, new(backend.MissError)
		}
		result, err = fstree.RequireExisting(v.Store.Resolve(r, &at, v.Store.Fetch))
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	return v.NewEntry(at, result.Info), nil
}

// findFile returns the committed state of a file and the open file that holds the
// caller's view of it, if any. It updates at.
func (v *Volume) findFile(r *request, at *fstree.Address) (*fstree.Record, *File, error) {
	for {
		pending, err := v.findPendingFile(r, *at)
		if err != nil || pending != nil && pending.IsVisibleTo(r.Pid) {
			return nil, pending, err
		}
		key := at.Key
		result, err := fstree.RequireExisting(v.Store.Resolve(r, at, v.Store.Fetch))
		if err != nil {
			return nil, nil, err
		}
		if at.Key == key {
			return result, v.findOpenFile(key, result.FileID), nil
		}
	}
}

// Stat implements fstree.Tree.
func (v *Volume) Stat(r *request, at fstree.Address) (fstree.Entry, error) {
	if fstree.IsDirectoryKey(at.Key) {
		return v.GetDirectory(r, at)
	}
	startedAt := clock.Now()
	for isFirst := true; ; isFirst = false {
		result, open, err := v.findFile(r, &at)
		if err != nil {
			return fstree.Entry{}, err
		}
		if open != nil && (result == nil || open.isDirty.Load()) {
			return open.Stat(r)
		}
		// The fetch may have preceded a commit of earlier writes. The second one follows it.
		if !isFirst || !v.hasWriteBufferEnded(at.FileID, startedAt) {
			return v.NewEntry(at, result.Info), nil
		}
	}
}

// List implements fstree.Tree.
func (v *Volume) List(r *request, at fstree.Address, after string, limit int) (fstree.Listing, error) {
	var result fstree.Listing
	var listedVersion clientcore.Version
	for isFirst := true; ; isFirst = false {
		directory, err := v.GetDirectory(r, at)
		// An unchanged marker shows that the directory stayed at its key during the listing.
		if err != nil || !isFirst && directory.Version == listedVersion {
			return result, err
		}
		v.MoveOpenFiles(at, directory.GetAddress())
		at, listedVersion = directory.GetAddress(), directory.Version
		result, err = v.listKeys(r, at, at.Key+after, limit)
		if err != nil || at.Key == v.Store.Prefix {
			return result, err
		}
	}
}

// listKeys holds the kernel's lock on the directory, so it waits only for the new files that belong in its page.
func (v *Volume) listKeys(r *request, at fstree.Address, after string, limit int) (fstree.Listing, error) {
	var uncommitted []clientcore.ListEntry
	newFiles := v.FindUncommittedFiles(at)
	// The writers of all new files share one wait.
	waitDeadline := time.Now().Add(WriterWaitCount * WriterWaitInterval)
	for {
		page, err := v.Store.Client.List(r.GetContext(), clientcore.ListRequest{Prefix: at.Key, After: after, Delimiter: "/", Limit: limit})
		if err != nil {
			return fstree.Listing{}, err
		}
		var laterFiles []*File
		isOutdated := false
		for _, pending := range newFiles {
			key, _ := pending.GetLocation()
			if object.GetParent(key) != at.Key || key <= after {
				continue
			} else if page.HasMore && len(page.Entries) > 0 && key > page.Entries[len(page.Entries)-1].Key {
				laterFiles = append(laterFiles, pending)
				continue
			}
			isPending, err := pending.waitForListing(r, waitDeadline)
			if err != nil {
				return fstree.Listing{}, err
			}
			if isPending {
				uncommitted = append(uncommitted, clientcore.ListEntry{Key: key, Info: pending.GetPublishedInfo()})
			}
			isOutdated = isOutdated || !isPending
		}
		if !isOutdated {
			return fstree.NewListing(at.Key, after, page, uncommitted), nil
		}
		// The next page may end later.
		newFiles = laterFiles
	}
}

// ReadLink implements fstree.Tree.
func (v *Volume) ReadLink(r *request, at fstree.Address) ([]byte, error) {
	result, err := fstree.RequireExisting(v.Store.Resolve(r, &at, v.Store.FetchForReading))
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

// Add implements fstree.Tree.
func (v *Volume) Add(r *request, at fstree.Address, attributes clientcore.Attributes, content []byte) (fstree.Entry, error) {
	info := fstree.NewInfo(attributes)
	for {
		put := clientcore.Put(at.Key, clientcore.Bytes(content)).WithAttributes(attributes, 0).WithFileID(info.FileID)
		result, err := v.Store.CommitForCaller(r, clientcore.Transaction{
			Conditions: append(backend.RequireFreeName(at), clientcore.IfAbsent(at.Key)),
			Mutations:  []clientcore.Mutation{put},
			WallTime:   info.ChangeTime,
		})
		switch {
		case err == nil:
			info.Version, info.Generation, info.Size = result.Version, result.Version, int64(len(content))
			return v.NewEntry(at, info), nil
		case !errors.Is(err, clientcore.ErrConflict):
			return fstree.Entry{}, err
		case backend.GetConflictKey(err) != object.GetParent(at.Key):
			return fstree.Entry{}, unix.EEXIST
		}
		err = v.Store.FollowParent(r, &at)
		if err != nil {
			return fstree.Entry{}, err
		}
	}
}

// Update implements fstree.Tree.
func (v *Volume) Update(r *request, at fstree.Address, edit fstree.Editor) (fstree.Entry, error) {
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
func (v *Volume) updateClosed(r *request, at fstree.Address, edit fstree.Editor) (fstree.Entry, error) {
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
func (v *Volume) updateCommitted(r *request, current fstree.Entry, update fstree.Change) (fstree.Entry, error) {
	storedKey := v.Store.GetStoredKey(current.Key)
	if update.KeepsOwnerAndMode(&current) && !v.Store.Undecided.HasKey(storedKey) {
		return current, nil
	}
	changes := backend.NewWriteBuffer(v.Store)
	if err := changes.ApplyChange(r, &update); err != nil {
		return fstree.Entry{}, err
	}
	condition, created := fstree.RequireUnreserved(storedKey, current.FileID), (*clientcore.Info)(nil)
	// A chown that stores the inherited mode must not undo a concurrent chmod.
	storesAccess := current.Mode == 0 && update.Mask&clientcore.SetMode != 0
	if update.IsConditional || storesAccess || current.Version == 0 {
		condition = clientcore.IfVersion(storedKey, current.Version)
	}
	if current.Version == 0 && current.Key == v.Store.Prefix {
		info := fstree.NewInfo(clientcore.Attributes{})
		created = &info
	}
	mutations, err := changes.GetMutations(r, storedKey, created)
	if err != nil {
		return fstree.Entry{}, err
	}
	err = v.Store.CancelUndecidedCommits(r, backend.CommitTarget{FileID: current.FileID})
	if err != nil {
		return fstree.Entry{}, err
	}
	_, err = v.Store.CommitForCaller(r, clientcore.Transaction{
		Conditions: []clientcore.Condition{condition}, Mutations: mutations, WallTime: changes.Attributes.ChangeTime,
	})
	v.Store.Undecided.RecordCommit(err, backend.CommitTarget{FileID: current.FileID})
	return v.NewEntry(current.GetAddress(), changes.GetInfo(current.Info)), err
}

// keepPendingFile returns the pending file that any run of a lookup has found. It
// may commit after the lookup's read.
func keepPendingFile(r *request, pending *File) *File {
	state, isSuspendable := r.State.(*backend.Suspension)
	if !isSuspendable || state == backend.NotSuspended && pending == nil {
		return pending
	} else if state == backend.NotSuspended {
		state = &backend.Suspension{StartedAt: clock.Now()}
		r.State = state
	}
	if pending != nil {
		state.Pending = pending
	}
	kept, _ := state.Pending.(*File)
	return kept
}

// ShutDown commits buffered in-place writes and frees the locks and unlinked
// files. A pending file that was never closed is dropped.
func (v *Volume) ShutDown(w waiter) (err error) {
	for _, open := range v.GetOpenFiles() {
		key, _ := open.GetLocation()
		if open.IsUnlinked() && open.GetPublishedInfo().Version != 0 {
			v.Store.DeleteTemporary(key)
		} else if open.isDirty.Load() && open.mutex.Lock(w) == nil {
			if open.WriteBuffer != nil && !open.isPending() && !open.WriteBuffer.IsReplacement() {
				err = errors.Join(err, open.commit(w))
			}
			open.mutex.Unlock()
		}
	}
	return errors.Join(err, v.Removed.releaseAllHolds(w), v.Store.Locks.EndSession(w))
}

// CompleteAccess implements fstree.Tree.
func (v *Volume) CompleteAccess(r *request, at fstree.Address, attributes clientcore.Attributes) (clientcore.Attributes, error) {
	err := v.Store.InheritAccess(r, at, &attributes)
	return attributes, err
}
