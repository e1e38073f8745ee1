package mount

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

// The methods of this file, except writeBack, require file.mutex.

// commit makes the draft durable, or drops it and records the failure.
func (f *file) commit(w waiter) error {
	wasPending := f.isPending
	err := f.commitInPlace(w)
	if err == nil && wasPending && !f.isPending {
		f.handOverHandles()
	}
	return err
}

// commitInPlace is commit for a caller that goes on using f.
func (f *file) commitInPlace(w waiter) error {
	if f.draft == nil {
		return nil
	}
	if err := f.submitDraft(w); err != nil {
		return f.failDraft(err)
	}
	f.clearDraft()
	return nil
}

func (f *file) clearDraft() {
	if f.writeBackTimer != nil {
		f.writeBackTimer.Stop()
	}
	if f.draft != nil {
		f.draft.discard()
	}
	f.draft, f.writeBackTimer = nil, nil
	f.isDirty.Store(f.isPending)
	f.recordHandles()
}

// failDraft drops the draft, so that it cannot apply after its error was reported.
func (f *file) failDraft(err error) error {
	f.failure = err
	f.failureCount++
	f.clearDraft()
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.volume.removePendingFile(f)
	f.seal()
	return err
}

func (f *file) submitDraft(w waiter) error {
	if f.isPending {
		if err := f.submitPendingDraft(w); err != nil || f.draft == nil {
			return err
		}
	}
	for {
		key, id := f.getLocation()
		// H26: the condition keeps the changes from a file that replaced this one.
		_, err := f.submit(w, key, nil, client.IfFileID(key, id))
		if !errors.Is(err, client.ErrConflict) {
			return err
		}
		if _, isSameFile, err := f.resolveInfo(w); err != nil {
			return err
		} else if !isSameFile {
			return unix.ESTALE
		}
	}
}

func (f *file) submit(w waiter, key string, created *client.Info, conditions ...client.Condition) (client.CommitResult, error) {
	mutations, err := f.draft.getMutations(w, key, created)
	if err != nil {
		return client.CommitResult{}, err
	}
	transaction := client.Transaction{Conditions: conditions, Mutations: mutations, WallTime: f.draft.attributes.ChangeTime}
	return f.volume.commitFenced(w, transaction, f.draft.fence)
}

// submitPendingDraft creates or replaces the file. It leaves the draft in place
// if the file turns out to exist and the draft consists of in-place writes.
func (f *file) submitPendingDraft(w waiter) error {
	v := f.volume
	v.mutex.Lock()
	f.seal()
	key, info := f.key, f.lastInfo
	v.mutex.Unlock()
	// These apply only if the mutation creates the object.
	owner := f.draft.getInfo(info)
	f.draft.attributes.Mode, f.draft.attributes.UID, f.draft.attributes.GID = owner.Mode, owner.UID, owner.GID
	var result client.CommitResult
	var err error
	isAbsent := f.isNew || isTemporaryKey(key)
	for {
		if isAbsent {
			result, err = f.submit(w, key, &info, client.IfAbsent(key+"/"), client.IfAbsent(key))
		} else {
			result, err = f.submit(w, key, nil)
		}
		if !errors.Is(err, client.ErrConflict) {
			break
		}
		if getConflictKey(err) == key+"/" {
			return unix.EISDIR
		}
		if err := f.joinExisting(w); err != nil || !f.isPending {
			return err
		}
		if f.draft.isReplacement() {
			current, err := v.fetch(w, key)
			if err == nil && current.Exists() {
				err, info.FileID = checkOpen(&f.opener, key, &current.Info, unix.O_WRONLY), current.FileID
			}
			if err != nil {
				return err
			}
			isAbsent = false
		}
	}
	if err != nil {
		return err
	}
	info = f.draft.getInfo(info)
	v.mutex.Lock()
	v.removePendingFile(f)
	f.isPending, f.committedGeneration, f.lastInfo = false, result.Version, info
	v.relocateFile(f, f.key, info.FileID)
	v.mutex.Unlock()
	f.clearDraft()
	return nil
}

// handOverHandles merges a pending file that has committed into the open file with its FileID.
func (f *file) handOverHandles() {
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if other := v.files[f.fileLocation]; other != nil && other != f && !other.isTemporary && !f.isTemporary {
		for _, h := range f.handles {
			h.file.Store(other)
		}
		other.handles, f.handles, f.successor = append(other.handles, f.handles...), nil, other
	}
}

// writeBack commits in-place writes and appends that no close or fsync has
// followed. A replacement waits for its close, so that nobody sees a part of it.
func (f *file) writeBack(w waiter) error {
	if f.mutex.lock(w) != nil {
		// The commit that holds the mutex includes the draft.
		return nil //nolint:nilerr
	}
	defer f.mutex.unlock()
	draft := f.draft
	if draft == nil || f.writeBackTimer == nil || draft.isReplacement() || f.isUnlinked() {
		return nil
	}
	isStreaming := draft.uploader != nil && time.Since(time.Unix(0, draft.attributes.ChangeTime)).Abs() < writeBackDelay
	if isStreaming || f.isPending && len(draft.appended) == 0 {
		f.writeBackTimer.Reset(writeBackDelay)
		return nil
	}
	err := f.submitDraft(w)
	switch {
	case err == nil:
		f.clearDraft()
	case isTransient(err) && !f.isPending && draft.uploader == nil:
		f.writeBackTimer.Reset(writeBackDelay)
	default:
		_ = f.failDraft(err)
	}
	return err
}
