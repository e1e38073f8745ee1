package mount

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
func (v *volume) removeFile(r *request, target *fstree.Entry, rest clientcore.Transaction) error {
	v.mutex.Lock()
	isOpen := len(v.files[target.FileID]) > 0
	v.mutex.Unlock()
	for attempt := 1; ; attempt++ {
		result, err := v.store.CommitForCaller(r, backend.JoinTransactions(v.store.MoveToRemovedArea(target, isOpen), rest))
		if err == nil {
			v.store.ScheduleDeletion(result.Version)
			v.moveOpenFiles(target.GetAddress(), v.store.GetRemovedAddress(target.FileID))
		}
		if err == nil && isOpen {
			v.noteHold(v.store.GetRemovedAddress(target.FileID))
		}
		if errors.Is(err, clientcore.ErrTooLarge) || errors.Is(err, clientcore.ErrNoSpace) {
			break
		} else if backend.GetConflictKey(err) != target.Key {
			return err
		}
		if attempt < backend.UnreservedAttemptCount {
			err = v.store.RefreshEntry(r, target)
		} else {
			err = v.store.ReserveFile(r, target)
		}
		if err != nil {
			return err
		}
	}
	_, err := v.store.CommitForCaller(r, backend.JoinTransactions(clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfFileID(target.Key, target.FileID)},
		Mutations:  []clientcore.Mutation{clientcore.Delete(target.Key)},
	}, rest))
	return err
}

// openFileReference is a committed hold of this mount. addedAt is a clock time.
type openFileReference struct {
	file    fstree.Address
	addedAt time.Duration
}

func (v *volume) noteHold(at fstree.Address) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.holds[at.FileID] = &openFileReference{at, clock.Now()}
	v.releaseUnusedHold(at.FileID)
}

// releaseUnusedHold requires v.mutex.
func (v *volume) releaseUnusedHold(fileID uint64) {
	if held := v.holds[fileID]; held != nil && len(v.files[fileID]) == 0 {
		delete(v.holds, fileID)
		go v.store.ReleaseHold(held.file)
	}
}

// holdRemovedFiles locates the open files, and adds a hold to each that has been removed elsewhere.
func (v *volume) holdRemovedFiles(w waiter) error {
	var reads []clientcore.ReadRequest
	var files []*file
	v.mutex.Lock()
	for fileID, sameFiles := range v.files {
		for _, open := range sameFiles {
			if v.holds[fileID] == nil && !open.isUncommitted() && open.state.GetState().Link == openfile.Linked {
				files, reads = append(files, open), append(reads, clientcore.ReadRequest{Key: open.Key})
			}
		}
	}
	v.mutex.Unlock()
	results, err := v.store.Client.ReadMany(w.GetContext(), reads...)
	// Each hold takes a commit, and all must fit in the grace period.
	const maxParallelHolds = 64
	failures := make([]error, len(results))
	holdErr := workerpool.ForEach(w.GetContext(), len(results), maxParallelHolds, func(ctx context.Context, index int) error {
		_, fileID := files[index].getLocation()
		if results[index].FileID != fileID || object.IsRemovedKey(reads[index].Key) {
			failures[index] = v.holdIfRemoved(fstree.BackgroundTask{Ctx: ctx}, files[index])
		}
		return nil
	})
	return cmp.Or(err, holdErr, cmp.Or(failures...))
}

func (v *volume) holdIfRemoved(w waiter, open *file) error {
	current, err := open.resolve(w, v.store.Fetch)
	if err != nil || current.Exists() && !object.IsRemovedKey(current.Key) {
		return err
	}
	if !current.Exists() {
		open.handleEvent(openfile.LoseFile)
		return nil
	}
	at := fstree.Address{Key: current.Key, FileID: current.FileID}
	err = v.store.CommitHold(w, at, false)
	if err == nil {
		v.noteHold(at)
	}
	return err
}

// releaseAllHolds is for an unmount. It deletes a file only if the other mounts have had
// the time to hold it. The nodes delete the rest.
func (v *volume) releaseAllHolds(w waiter) error {
	v.mutex.Lock()
	holds := maps.Clone(v.holds)
	v.mutex.Unlock()
	if len(holds) == 0 {
		return nil
	}
	for _, held := range holds {
		v.store.ReleaseHold(held.file)
	}
	err := v.store.DeleteInternalObjects(w, object.RemovedPrefix, func(info *clientcore.Info, _ time.Duration) bool {
		held := holds[info.FileID]
		return held != nil && !clientwire.IsHeld(info) && clock.Now()-held.addedAt > backend.OpenFileCheckInterval*3/2
	})
	if errors.Is(err, clientcore.ErrPermission) {
		return nil
	}
	return err
}
