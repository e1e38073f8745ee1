package volume

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// removeFile unlinks a committed file, and applies rest in the same commit.
func (v *Volume) removeFile(r *request, target *fstree.Entry, rest clientcore.Transaction) error {
	v.mutex.Lock()
	isOpen := len(v.files[target.FileID]) > 0
	v.mutex.Unlock()
	// A queued move would be dropped after a concurrent write of the file, and the nodes keep a deleted file for the descriptors
	// of other mounts too. But that is only its committed state.
	for attempt := 1; isOpen || !v.Store.HasWriteBehind() || target.IsProvisional(); attempt++ {
		result, err := v.Store.CommitForCaller(r, backend.JoinTransactions(v.Store.MoveToRemovedArea(target, isOpen), rest))
		if err == nil {
			v.Store.ScheduleDeletion(result.Version)
			v.MoveOpenFiles(target.GetAddress(), v.Store.GetRemovedAddress(target.FileID))
		}
		if err == nil && isOpen {
			v.Removed.noteHold(v.Store.GetRemovedAddress(target.FileID))
		}
		if errors.Is(err, clientcore.ErrTooLarge) || errors.Is(err, clientcore.ErrNoSpace) {
			break
		} else if backend.GetConflictKey(err) != target.Key {
			return err
		}
		if attempt < backend.UnreservedAttemptCount {
			err = v.Store.RefreshEntry(r, target)
		} else {
			err = v.Store.ReserveFile(r, target)
		}
		if err != nil {
			return err
		}
	}
	_, err := v.Store.CommitForCaller(r, backend.JoinTransactions(clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfFileID(target.Key, target.FileID)},
		Mutations:  []clientcore.Mutation{clientcore.Delete(target.Key)},
	}, rest))
	return err
}

// Each hold or renewal takes a commit.
const maxParallelHolds = 64

// holdTable keeps the removed files that the volume has open. Volume.mutex guards it.
type holdTable struct {
	volume *Volume
	// holds is indexed by the FileID.
	holds map[uint64]*openFileReference
	// renewals is the queue of RenewUnlinkedFiles. Only the mount's periodic check uses it, without the mutex.
	renewals []*File
}

// openFileReference is a committed hold of this mount. addedAt is a clock time.
type openFileReference struct {
	file    fstree.Address
	addedAt time.Duration
}

func (t *holdTable) noteHold(at fstree.Address) {
	t.volume.mutex.Lock()
	defer t.volume.mutex.Unlock()
	t.holds[at.FileID] = &openFileReference{at, clock.Now()}
	t.releaseUnusedHold(at.FileID)
}

// releaseUnusedHold requires v.mutex.
func (t *holdTable) releaseUnusedHold(fileID uint64) {
	if held := t.holds[fileID]; held != nil && len(t.volume.files[fileID]) == 0 {
		delete(t.holds, fileID)
		go t.volume.Store.ReleaseHold(held.file)
	}
}

// HoldRemovedFiles locates the open files, and adds a hold to each that has been removed elsewhere.
func (t *holdTable) HoldRemovedFiles(w waiter) error {
	var reads []clientcore.ReadRequest
	var files []*File
	t.volume.mutex.Lock()
	for fileID, sameFiles := range t.volume.files {
		for _, open := range sameFiles {
			if t.holds[fileID] == nil && !open.isUncommitted() && open.state.GetState().Link == openfile.Linked {
				files, reads = append(files, open), append(reads, clientcore.ReadRequest{Key: open.Key})
			}
		}
	}
	t.volume.mutex.Unlock()
	results, err := t.volume.Store.Client.ReadMany(w.GetContext(), reads...)
	failures := make([]error, len(results))
	holdErr := workerpool.ForEach(w.GetContext(), len(results), maxParallelHolds, func(ctx context.Context, index int) error {
		_, fileID := files[index].GetLocation()
		if results[index].FileID != fileID || object.IsRemovedKey(reads[index].Key) {
			failures[index] = t.holdIfRemoved(fstree.BackgroundTask{Ctx: ctx}, files[index])
		}
		return nil
	})
	return cmp.Or(err, holdErr, cmp.Or(failures...))
}

func (t *holdTable) holdIfRemoved(w waiter, open *File) error {
	current, err := open.resolve(w, t.volume.Store.Fetch)
	if err != nil || current.Exists() && !object.IsRemovedKey(current.Key) {
		return err
	}
	if !current.Exists() {
		open.handleEvent(openfile.LoseFile)
		return nil
	}
	at := fstree.Address{Key: current.Key, FileID: current.FileID}
	err = t.volume.Store.CommitHold(w, at, false)
	if err == nil {
		t.noteHold(at)
	}
	return err
}

// releaseAllHolds is for an unmount. It deletes a file only if the other mounts have had
// the time to hold it. The nodes delete the rest.
func (t *holdTable) releaseAllHolds(w waiter) error {
	t.volume.mutex.Lock()
	holds := maps.Clone(t.holds)
	t.volume.mutex.Unlock()
	if len(holds) == 0 {
		return nil
	}
	for _, held := range holds {
		t.volume.Store.ReleaseHold(held.file)
	}
	err := t.volume.Store.DeleteInternalObjects(w, object.RemovedPrefix, func(info *clientcore.Info) bool {
		held := holds[info.FileID]
		return held != nil && !clientwire.IsHeld(info) && clock.Now()-held.addedAt > backend.OpenFileCheckInterval*3/2
	})
	if errors.Is(err, clientcore.ErrPermission) {
		return nil
	}
	return err
}
