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
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/openfile"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A mount does not know which files are open elsewhere. So a file that is unlinked or
// replaced by a rename moves to the removed area, where descriptors find it by its FileID. A
// mount that has it open adds a hold, and a file without one is deleted after a grace period.
// A node puts a file there that a transaction or another interface has removed, once a mount looks for it.
const (
	// openFileCheckInterval is how often a mount looks for its open files in the
	// removed area. The grace period is graceCheckCount intervals.
	openFileCheckInterval, graceCheckCount = 5 * time.Second, 3
)

func (v *volume) getRemovedAddress(fileID uint64) fstree.Address {
	return fstree.Address{Key: clientwire.GetFileIDKey(object.RemovedPrefix, v.accessPrefix, fileID), FileID: fileID}
}

func isFrozen(found *fstree.Entry) bool {
	_, hasAttribute := found.GetExtended(clientwire.FrozenAttribute)
	return hasAttribute && found.IsUnlinked
}

// moveToRemovedArea returns the mutations that remove the version of target, and the condition that they need.
func (v *volume) moveToRemovedArea(target *fstree.Entry, isHeld bool) clientcore.Transaction {
	removed := target.Info
	removed.Merge(&clientcore.Attributes{Mode: target.GetMode(), Extended: []clientcore.ExtendedAttribute{
		{Name: clientwire.GetHoldAttribute(v.holderID), Remove: !isHeld},
		{Name: clientwire.OriginAttribute, Value: object.GetParent(target.Key)},
	}}, clientcore.SetMode)
	return clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfVersion(target.Key, target.Version)},
		Mutations:  moveObject(target.Key, v.getRemovedAddress(target.FileID).Key, removed),
	}
}

func joinTransactions(first, second clientcore.Transaction) clientcore.Transaction {
	first.Conditions = append(first.Conditions, second.Conditions...)
	first.Mutations = append(first.Mutations, second.Mutations...)
	return first
}

// removeFile unlinks a committed file, and applies rest in the same commit.
func (v *volume) removeFile(r *request, target *fstree.Entry, rest clientcore.Transaction) error {
	v.mutex.Lock()
	isOpen := len(v.files[target.FileID]) > 0
	v.mutex.Unlock()
	for attempt := 1; ; attempt++ {
		result, err := v.commitForCaller(r, joinTransactions(v.moveToRemovedArea(target, isOpen), rest))
		if err == nil {
			v.scheduleDeletion(result.Version)
			v.moveOpenFiles(target.GetAddress(), v.getRemovedAddress(target.FileID))
		}
		if err == nil && isOpen {
			v.noteHold(v.getRemovedAddress(target.FileID))
		}
		if errors.Is(err, clientcore.ErrTooLarge) || errors.Is(err, clientcore.ErrNoSpace) {
			break
		} else if getConflictKey(err) != target.Key {
			return err
		}
		if attempt < unreservedAttemptCount {
			err = v.refreshEntry(r, target)
		} else {
			err = v.reserveFile(r, target)
		}
		if err != nil {
			return err
		}
	}
	_, err := v.commitForCaller(r, joinTransactions(clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfFileID(target.Key, target.FileID)},
		Mutations:  []clientcore.Mutation{clientcore.Delete(target.Key)},
	}, rest))
	return err
}

// scheduleDeletion deletes the files that lost their name or their last hold at or
// before version, after the grace period.
func (v *volume) scheduleDeletion(version clientcore.Version) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.removalVersions[0] = max(v.removalVersions[0], version)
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
		go v.releaseHold(held.file)
	}
}

// commitHold adds, renews or releases this mount's hold on a removed file.
func (v *volume) commitHold(w waiter, at fstree.Address, isRelease bool) error {
	request := clientcore.FindFileRequest{File: at.Export(), HolderID: v.holderID, IsRelease: isRelease}
	found, err := v.client.FindFile(w.GetContext(), request)
	if err == nil && isRelease {
		v.scheduleDeletion(found.Version)
	}
	return err
}

func (v *volume) releaseHold(at fstree.Address) {
	v.runInBackground("release unlinked file", func(w waiter) error { return v.commitHold(w, at, true) })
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
	results, err := v.client.ReadMany(w.GetContext(), reads...)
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
	current, err := open.resolve(w, v.fetch)
	if err != nil || current.Exists() && !object.IsRemovedKey(current.Key) {
		return err
	}
	if !current.Exists() {
		open.handleEvent(openfile.LoseFile)
		return nil
	}
	at := fstree.Address{Key: current.Key, FileID: current.FileID}
	err = v.commitHold(w, at, false)
	if err == nil {
		v.noteHold(at)
	}
	return err
}

// deleteExpiredFiles advances the grace period by one check interval.
func (v *volume) deleteExpiredFiles(w waiter) error {
	v.mutex.Lock()
	expired := v.removalVersions[graceCheckCount]
	copy(v.removalVersions[1:], v.removalVersions[:])
	v.removalVersions[0] = 0
	v.mutex.Unlock()
	if expired == 0 {
		return nil
	}
	err := v.deleteUnheldFiles(w, expired)
	if errors.Is(err, clientcore.ErrPermission) {
		// The nodes delete the files of a read-only credential.
		return nil
	}
	if err != nil {
		v.scheduleDeletion(expired)
	}
	return err
}

func (v *volume) deleteUnheldFiles(w waiter, lastVersion clientcore.Version) error {
	return v.deleteInternalObjects(w, object.RemovedPrefix, func(info *clientcore.Info, _ time.Duration) bool {
		return info.Version <= lastVersion && !clientwire.IsHeld(info)
	})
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
		v.releaseHold(held.file)
	}
	err := v.deleteInternalObjects(w, object.RemovedPrefix, func(info *clientcore.Info, _ time.Duration) bool {
		held := holds[info.FileID]
		return held != nil && !clientwire.IsHeld(info) && clock.Now()-held.addedAt > openFileCheckInterval*3/2
	})
	if errors.Is(err, clientcore.ErrPermission) {
		return nil
	}
	return err
}
