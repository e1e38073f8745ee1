package mount

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

// The methods of this file, except writeBack and commitInBackground, require file.mutex.

// commit makes the write buffer durable, or drops it and records the failure.
func (f *file) commit(w waiter) error {
	err := f.commitOrKeep(w)
	if err != nil && f.writeBuffer != nil {
		return f.failWriteBuffer(err)
	}
	return err
}

// commitOrKeep is commit for a caller that does not tell the writers of a failure. After a
// transient one it keeps the write buffer for the write-back.
func (f *file) commitOrKeep(w waiter) error {
	err := f.commitOrKeepInPlace(w)
	if f.isDuplicate && f.writeBuffer == nil {
		f.handOverHandles()
	}
	return err
}

// mergeAndUnlock unlocks f.mutex after a call that may have ended a pending file. The descriptors of
// one file must share a write buffer, so it first commits what a duplicate has buffered since.
func (f *file) mergeAndUnlock(w waiter) {
	if f.isDuplicate {
		// The writers' next fsync or close reports a failure.
		_ = f.commitOrKeep(w)
	}
	f.mutex.Unlock()
}

// commitOrKeepInPlace is commitOrKeep for a caller that goes on using f, and ends with mergeAndUnlock.
func (f *file) commitOrKeepInPlace(w waiter) error {
	if f.writeBuffer == nil {
		return nil
	}
	err := f.submitWriteBuffer(w)
	switch {
	case err == nil:
		f.clearWriteBuffer()
	case !fstree.IsTransient(err) || f.writeBuffer.uploader != nil || f.isAbandoned.Load():
		return f.failWriteBuffer(err)
	default:
		f.scheduleWriteBack()
	}
	return err
}

func (f *file) clearWriteBuffer() {
	if f.writeBackTimer != nil {
		f.writeBackTimer.Stop()
	}
	if f.writeBuffer != nil {
		f.writeBuffer.fence.Release()
		for _, ended := range f.writeBuffer.writers {
			ended.handle.hasBufferedChanges.Store(false)
		}
		f.writeBuffer.discard()
	}
	f.writeBuffer, f.writeBackTimer = nil, nil
	f.volume.mutex.Lock()
	f.volume.noteWriteBufferEnd(f)
	f.volume.unsynced.removeEntry(f.unsyncedRecord)
	f.unsyncedRecord = nil
	f.volume.mutex.Unlock()
	f.isDirty.Store(f.isPending)
	f.recordHandles()
}

// failWriteBuffer drops the write buffer, so that it cannot apply after its error was reported.
func (f *file) failWriteBuffer(err error) error {
	f.recordLoss(err)
	f.clearWriteBuffer()
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.volume.removePendingFile(f)
	f.seal()
	return err
}

func (f *file) submitWriteBuffer(w waiter) error {
	v, startedAt := f.volume, clock.Now()
	if f.isPending {
		v.mutex.Lock()
		f.seal()
		v.mutex.Unlock()
	}
	for {
		if f.isAbandoned.Load() {
			return errAbandoned
		}
		known := f.getPublishedEntry()
		var err error
		if f.isPending && known.Version == 0 {
			err = f.submitCreation(w, &known)
		} else {
			err = f.submitChanges(w, &known, startedAt)
		}
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
}

// submit commits the write buffer to the file known, which created describes if it is new.
func (f *file) submit(w waiter, known *fstree.Entry, created *clientcore.Info, conditions ...clientcore.Condition) error {
	mutations, err := f.writeBuffer.getMutations(w, known.Key, created)
	if err != nil {
		return err
	}
	if created == nil && isHistoryRecorded(w, f.volume.client) {
		mutations[0] = mutations[0].WithoutDependency()
	} else if d := f.writeBuffer; created != nil && d.size == 0 && len(d.appended) > 0 {
		// The record then tells a rewrite by another creator that it can keep these bytes.
		empty := *d
		empty.appended = nil
		mutations, _ = empty.getMutations(w, known.Key, created)
		mutations = append(mutations, clientcore.Append(known.Key, clientcore.Bytes(d.appended)).
			WithAttributes(clientcore.Attributes{ModifyTime: d.attributes.ModifyTime}, clientcore.SetModifyTime))
	}
	info := f.writeBuffer.getInfo(known.Info)
	if f.writeBuffer.isReplacement() {
		info.Generation = 0
	}
	return f.submitMutations(w, info, clientcore.Transaction{Conditions: conditions, Mutations: mutations})
}

// maxChangeTimeAge is the resolution of S3's Last-Modified. An older ctime could precede that of
// another site's change, and a conditional GET would then miss the commit.
const maxChangeTimeAge = time.Second

// submitMutations commits transaction, which stands for the write buffer, and publishes the resulting info.
// In that, Version is zero for a new file, and Generation for a new content.
func (f *file) submitMutations(w waiter, info clientcore.Info, transaction clientcore.Transaction) error {
	v, known := f.volume, f.getPublishedEntry()
	if now := time.Now(); now.Sub(time.Unix(0, f.writeBuffer.attributes.ChangeTime)) > maxChangeTimeAge {
		f.writeBuffer.attributes.ChangeTime, info.ChangeTime = now.UnixNano(), now.UnixNano()
	}
	transaction.WallTime = f.writeBuffer.attributes.ChangeTime
	err := v.cancelUndecidedCommits(w, commitTarget{fileID: known.FileID})
	if err != nil {
		return err
	}
	f.recordSubmission()
	result, err := v.commitFenced(w, transaction, f.writeBuffer.fence)
	v.undecided.recordCommit(err, commitTarget{fileID: known.FileID})
	f.recordOutcome(err)
	if err != nil {
		return err
	}
	isCreation := info.Version == 0
	info.Version = result.Version
	isNewContent := info.Generation == 0 && (isCreation || f.writeBuffer.isReplacement())
	if isNewContent {
		info.Generation = result.Version
		f.noteCommittedRewrite(&info)
	}
	if isCreation {
		v.noteCreation(known.GetAddress(), &info)
	}
	v.mutex.Lock()
	f.publishIfNewer(&info)
	if isNewContent {
		// The lost changes would have been replaced too.
		v.removeUnseenLoss(f.FileID)
	}
	v.mutex.Unlock()
	if f.isPending {
		f.endPending()
	}
	return nil
}

// submitChanges changes an existing file. After clientcore.ErrConflict the caller must repeat it.
func (f *file) submitChanges(w waiter, known *fstree.Entry, startedAt time.Duration) error {
	if isFrozen(known) {
		return unix.ESTALE
	} else if f.writeBuffer.isReplacement() && !f.writeBuffer.isImmediate {
		return f.submitReplacement(w, known, startedAt)
	}
	// H26: the condition keeps the changes from a file that replaced this one.
	err := f.submit(w, known, nil, fstree.RequireUnreserved(known.Key, known.FileID))
	if !errors.Is(err, clientcore.ErrConflict) {
		return err
	}
	_, err = fstree.RequireExisting(f.resolve(w, f.volume.fetch))
	return cmp.Or(fstree.StaleIfAbsent(err), clientcore.ErrConflict)
}

// submitCreation creates the file. After clientcore.ErrConflict the caller must submit the write buffer again.
func (f *file) submitCreation(w waiter, known *fstree.Entry) error {
	conditions := append(requireFreeName(known.GetAddress()), clientcore.IfAbsent(known.Key))
	err := f.submit(w, known, &known.Info, conditions...)
	if !errors.Is(err, clientcore.ErrConflict) {
		return err
	}
	switch getConflictKey(err) {
	case known.Key + "/":
		return unix.EISDIR
	case known.Key:
		err = f.adoptExisting(w)
	default:
		_, err = f.followParent(w)
	}
	return cmp.Or(err, clientcore.ErrConflict)
}

// handOverHandles merges a pending file that has committed into the open file with its FileID.
func (f *file) handOverHandles() {
	v := f.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	f.isDuplicate = false
	for _, other := range v.files[f.FileID] {
		if other == f || other.isPrivate || other.isDuplicate || other.Key != f.Key {
			continue
		}
		for _, h := range f.handles {
			h.file.Store(other)
		}
		other.publishIfNewer(&f.lastInfo)
		other.handles, f.handles, f.successor = append(other.handles, f.handles...), nil, other
		removeFromIndex(v.files, f.FileID, f)
		return
	}
}

// writeBack commits in-place writes and appends that no close or fsync has
// followed. A rewrite waits for its close, so that nobody sees a part of it, or until it is due.
func (f *file) writeBack(w waiter) error {
	if f.mutex.Lock(w) != nil {
		// The holder may be a read, which commits nothing.
		if f.volume.ctx.Err() == nil {
			go f.volume.runInBackground("write back", f.writeBack)
		}
		return nil //nolint:nilerr
	}
	defer f.mutex.Unlock()
	f.dropAbandonedBuffer()
	writeBuffer := f.writeBuffer
	if writeBuffer == nil || f.writeBackTimer == nil || f.isUnlinked() {
		return nil
	}
	f.volume.mutex.Lock()
	isRetry := f.isPending && f.isSealed
	f.volume.mutex.Unlock()
	isRewrite := writeBuffer.isReplacement() || f.isPending && len(writeBuffer.appended) == 0
	if isRewrite && !isRetry && !writeBuffer.rewrite.CountInterval(writeBuffer.size) {
		f.scheduleWriteBack()
		return nil
	}
	w, cancel := f.withAbandonment(w)
	defer cancel()
	return f.commitOrKeep(w)
}

// commitInBackground commits the write buffer if shouldCommit returns true for it under f.mutex. The end
// of w's context ends only the wait, because a cancelled commit can drop the writes of other processes.
func (f *file) commitInBackground(w waiter, shouldCommit func(*writeBuffer) bool) error {
	commit := func(task waiter) error {
		locked, err := f.lock(task)
		if err != nil {
			return err
		}
		defer locked.mutex.Unlock()
		if locked.writeBuffer == nil || !shouldCommit(locked.writeBuffer) {
			return nil
		}
		task, cancel := locked.withAbandonment(task)
		defer cancel()
		return locked.commitOrKeep(task)
	}
	ctx, result := w.GetContext(), make(chan error, 1)
	go f.volume.runInBackground("commit for another caller", func(task waiter) error {
		result <- commit(task)
		return nil
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
