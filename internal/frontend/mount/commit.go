package mount

import (
	"cmp"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
)

// The methods of this file, except writeBack, require file.mutex.

// commit makes the write buffer durable, or drops it and records the failure.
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
	if f.writeBuffer == nil {
		return nil
	}
	if err := f.submitWriteBuffer(w); err != nil {
		return f.failWriteBuffer(err)
	}
	f.clearWriteBuffer()
	return nil
}

func (f *file) clearWriteBuffer() {
	if f.writeBackTimer != nil {
		f.writeBackTimer.Stop()
	}
	if f.writeBuffer != nil {
		for _, fence := range f.writeBuffer.writerFences {
			fence.RemoveWriter(f)
		}
		f.writeBuffer.discard()
	}
	f.writeBuffer, f.writeBackTimer = nil, nil
	f.volume.mutex.Lock()
	f.volume.noteWriteBufferEnd(f)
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
	v := f.volume
	if f.isPending {
		v.mutex.Lock()
		f.seal()
		v.mutex.Unlock()
	}
	for {
		known := f.getPublishedEntry()
		var err error
		if f.isPending && known.Version == 0 {
			err = f.submitCreation(w, &known)
		} else {
			err = f.submitChanges(w, &known)
		}
		if !errors.Is(err, clientcore.ErrConflict) {
			return err
		}
	}
}

// submit commits the write buffer to the file known, which created describes if it is new.
func (f *file) submit(w waiter, known *entry, created *clientcore.Info, conditions ...clientcore.Condition) error {
	v := f.volume
	mutations, err := f.writeBuffer.getMutations(w, known.key, created)
	if err != nil {
		return err
	}
	transaction := clientcore.Transaction{
		Conditions: conditions, Mutations: mutations, WallTime: f.writeBuffer.attributes.ChangeTime,
	}
	result, err := v.commitFenced(w, transaction, f.writeBuffer.fence)
	if err != nil {
		return err
	}
	info := f.writeBuffer.getInfo(known.Info)
	info.Version = result.Version
	if f.writeBuffer.isReplacement() {
		info.Generation = result.Version
		f.noteCommittedRewrite(&info)
	}
	if created != nil {
		v.noteCreation(known.getAddress(), &info)
	}
	v.mutex.Lock()
	f.publishIfNewer(&info)
	v.mutex.Unlock()
	if f.isPending {
		f.endPending()
	}
	return nil
}

// submitChanges changes an existing file. After clientcore.ErrConflict the caller must repeat it.
func (f *file) submitChanges(w waiter, known *entry) error {
	if isFrozen(known) {
		return unix.ESTALE
	}
	// H26: the condition keeps the changes from a file that replaced this one.
	err := f.submit(w, known, nil, requireUnreserved(known.key, known.FileID))
	if !errors.Is(err, clientcore.ErrConflict) {
		return err
	}
	_, err = requireExisting(f.resolve(w, f.volume.fetch))
	return cmp.Or(staleIfAbsent(err), clientcore.ErrConflict)
}

// submitCreation creates the file. After clientcore.ErrConflict the caller must submit the write buffer again.
func (f *file) submitCreation(w waiter, known *entry) error {
	conditions := append(requireFreeName(known.getAddress()), clientcore.IfAbsent(known.key))
	err := f.submit(w, known, &known.Info, conditions...)
	if !errors.Is(err, clientcore.ErrConflict) {
		return err
	}
	switch getConflictKey(err) {
	case known.key + "/":
		return unix.EISDIR
	case known.key:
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
	for _, other := range v.files[f.fileID] {
		if other == f || other.isPrivate || other.key != f.key {
			continue
		}
		for _, h := range f.handles {
			h.file.Store(other)
		}
		other.publishIfNewer(&f.lastInfo)
		other.handles, f.handles, f.successor = append(other.handles, f.handles...), nil, other
		removeFromIndex(v.files, f.fileID, f)
		return
	}
}

// writeBack commits in-place writes and appends that no close or fsync has
// followed. A replacement waits for its close, so that nobody sees a part of it.
func (f *file) writeBack(w waiter) error {
	if f.mutex.lock(w) != nil {
		// The commit that holds the mutex includes the write buffer.
		return nil //nolint:nilerr
	}
	defer f.mutex.unlock()
	writeBuffer := f.writeBuffer
	if writeBuffer == nil || f.writeBackTimer == nil || writeBuffer.isReplacement() || f.isUnlinked() {
		return nil
	}
	isStreaming := writeBuffer.uploader != nil &&
		time.Since(time.Unix(0, writeBuffer.attributes.ChangeTime)).Abs() < writeBackDelay
	if isStreaming || f.isPending && len(writeBuffer.appended) == 0 {
		f.writeBackTimer.Reset(writeBackDelay)
		return nil
	}
	err := f.submitWriteBuffer(w)
	switch {
	case err == nil:
		f.clearWriteBuffer()
	case isTransient(err) && !f.isPending && writeBuffer.uploader == nil:
		f.writeBackTimer.Reset(writeBackDelay)
	default:
		_ = f.failWriteBuffer(err)
	}
	return err
}
