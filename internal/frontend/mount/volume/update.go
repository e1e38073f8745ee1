package volume

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const accessMask = clientcore.SetMode | clientcore.SetUID | clientcore.SetGID

// Update implements fstree.Descriptor.
func (h *Handle) Update(r *request, edit fstree.Editor) (fstree.Entry, error) {
	// Only ftruncate names its descriptor. Other changes may come from any process.
	if r.Opcode != fusedevice.OpSetAttr || fusedevice.GetInput[fuse.SetAttrIn](r).Valid&fuse.FATTR_FH == 0 {
		return h.File.Load().update(r, edit)
	}
	err := h.reportLoss()
	if err != nil {
		return fstree.Entry{}, err
	}
	h.endPass()
	return h.File.Load().updateThrough(r, []*Handle{h}, edit)
}

func (f *File) update(r *request, edit fstree.Editor) (fstree.Entry, error) {
	f.volume.mutex.Lock()
	handles := slices.Clone(f.Handles)
	f.volume.mutex.Unlock()
	return f.updateThrough(r, handles, edit)
}

// updateThrough commits a change at once, unless no commit has created the file yet, or the caller uses one of
// handles that its process has opened for writing without O_DSYNC. Then the change shares the commit of the close.
func (f *File) updateThrough(r *request, handles []*Handle, edit fstree.Editor) (fstree.Entry, error) {
	if r.Opcode == fusedevice.OpSetAttr && fusedevice.GetInput[fuse.SetAttrIn](r).Valid&fuse.FATTR_SIZE != 0 {
		if err := f.commitRewrites(r, false); err != nil {
			return fstree.Entry{}, err
		}
	}
	f, err := f.lock(r)
	if err != nil {
		return fstree.Entry{}, err
	}
	defer f.mergeAndUnlock(r)
	current, err := f.getEntry(r)
	if err != nil {
		return fstree.Entry{}, err
	}
	update, err := edit(&current)
	if err != nil {
		return fstree.Entry{}, err
	}
	handles = slices.DeleteFunc(handles, func(h *Handle) bool {
		return !fstree.IsWritable(h.flags) || h.isClosed.Load() || h.loss.Load() != nil ||
			!callers.IsSameProcess(r.Pid, h.OpenerThreadID)
	})
	if f.isBesideRewrite(r, handles, &update) {
		return f.updateBesideRewrite(r, update, edit)
	}
	var truncated *fstree.Record
	if len(handles) == 0 {
		if err := f.commitChangesOfOthers(r, nil); err != nil {
			return fstree.Entry{}, err
		}
	}
	err = f.recordReplacedAccess(r, &update)
	isTruncation := update.IsResize && update.Size == 0
	if err == nil && isTruncation {
		truncated, err = prepareTruncation(r, f)
	}
	if err == nil {
		// A change of attributes can join appends, and also a rewrite, which an append would commit.
		err = f.prepareWriteBuffer(r, update.IsResize || f.WriteBuffer != nil && f.WriteBuffer.IsReplacement())
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	err = f.WriteBuffer.ApplyChange(r, &update)
	if err != nil {
		return fstree.Entry{}, f.failWriteBuffer(err)
	}
	f.writeBufferSize.publish(f.WriteBuffer)
	if isTruncation {
		f.WriteBuffer.RecordTruncation(truncated)
	}
	previous := current.Info
	current.Info = f.WriteBuffer.GetInfo(previous)
	// The previous size already includes the write buffer's appends.
	current.Size = previous.Size
	// An open checks the committed mode and owner.
	changesAccess := !previous.HasSameAccess(&current.Attributes)
	if update.IsResize {
		current.Size = update.Size
	}
	// Only a truncation to zero can keep later commits of others, and a log is expected to get them.
	isSharedResize := update.IsResize && (!f.WriteBuffer.IsReplacement() ||
		slices.ContainsFunc(handles, func(h *Handle) bool { return fstree.IsAppending(h.flags) }))
	if update.Attributes.ChangesExpiry() && !f.isPending() && !f.WriteBuffer.IsReplacement() {
		return current, f.commitExpiryChange(r)
	}
	// Only a new file gets here with another process's change of attributes beside a rewrite.
	isAwaitingClose := len(handles) > 0 || f.isPending() && !update.IsResize && f.isRewrittenByOther(r.Pid)
	isSynchronous := !f.IsUnlinked() && slices.ContainsFunc(handles, func(h *Handle) bool { return h.flags&unix.O_DSYNC != 0 })
	if update.IsConditional || !isAwaitingClose || isSynchronous ||
		!f.isPending() && (changesAccess || isSharedResize || !callers.UsesWritableDescriptor(r)) {
		f.WriteBuffer.IsImmediate = isTruncation
		return current, f.commit(r)
	}
	for _, h := range handles {
		f.addWriter(writer{h, openerProcess})
	}
	return current, nil
}

// commitExpiryChange does not wait for a close, before which the old TTL could delete the file. It requires f.mutex.
func (f *File) commitExpiryChange(r *request) error {
	err := f.commit(r)
	if key, _ := f.GetLocation(); err == nil && object.IsRemovedKey(key) {
		// The commit has followed the file after its deletion.
		return unix.ENOENT
	}
	return err
}

// prepareTruncation returns the version that a truncation to zero erases, or nil for an
// uncommitted file. It requires f.mutex.
func prepareTruncation(r *request, f *File) (*fstree.Record, error) {
	if f.WriteBuffer != nil {
		// This may commit earlier writes.
		if err := f.prepareWriteBuffer(r, true); err != nil {
			return nil, err
		}
	}
	return f.resolveTruncated(r)
}

// resolveTruncated returns the version that a truncation to zero erases, or nil if no commit has
// created the file. It requires f.mutex.
func (f *File) resolveTruncated(w waiter) (*fstree.Record, error) {
	if f.isPending() && f.WriteBuffer != nil {
		if err := f.adoptExisting(w); err != nil || f.GetPublishedInfo().Version == 0 {
			return nil, err
		}
	}
	truncated, err := f.resolve(w, f.volume.Store.Fetch)
	if err == nil && object.IsRemovedKey(truncated.Key) {
		// No TTL can delete this file before the rewrite's commit.
		truncated = &fstree.Record{Key: truncated.Key, Info: truncated.Info}
		truncated.DropExpiry()
	}
	return truncated, err
}

// isBesideRewrite reports whether update must not wait for the close of a rewrite of f, nor commit a part of it. handles
// are the caller's writable descriptors. It requires f.mutex.
func (f *File) isBesideRewrite(r *request, handles []*Handle, update *fstree.Change) bool {
	d, rewriters := f.WriteBuffer, f.getRewriters()
	switch {
	case len(rewriters) == 0 || update.IsResize || f.IsUnlinked() || f.GetPublishedInfo().Version == 0:
		return false
	case update.IsConditional:
		// The committed version lacks the buffered attributes, on which the condition depends too.
		return len(d.Attributes.Extended) == 0 && !d.Attributes.ChangesExpiry()
	case !f.isPending() && update.Mask&accessMask != 0:
		// The mount's other descriptors read this write buffer, and an open checks the committed mode and owner.
		return true
	}
	isRewriter := slices.ContainsFunc(handles, func(h *Handle) bool { return slices.Contains(rewriters, h) })
	return !isRewriter || !callers.UsesWritableDescriptor(r)
}

// updateBesideRewrite commits a change of attributes to the version that the rewrite of f will replace, as another
// mount would. The rewrite's commit keeps it. It requires f.mutex.
func (f *File) updateBesideRewrite(r *request, update fstree.Change, edit fstree.Editor) (fstree.Entry, error) {
	isCommitted := false
	err := f.volume.Store.RetryConflicts(func() error {
		committed, err := f.getCommittedEntry(r)
		if err == nil && committed.IsUnlinked && update.Attributes.ChangesExpiry() {
			return unix.ENOENT
		} else if err != nil || committed.IsUnlinked {
			return err
		}
		if update.IsConditional {
			if update, err = edit(&committed); err != nil {
				return err
			}
		}
		_, err = f.volume.updateCommitted(r, committed, update)
		isCommitted = err == nil
		return err
	})
	d := f.WriteBuffer
	if err == nil {
		err = d.ApplyChange(r, &update)
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	if isCommitted {
		// A second commit would undo the later changes of others. That of a rewrite sets the mtime in any case.
		d.Mask &^= update.Mask &^ clientcore.SetModifyTime
		d.Attributes.Extended = d.Attributes.Extended[:len(d.Attributes.Extended)-len(update.Attributes.Extended)]
		if update.Attributes.ChangesExpiry() {
			d.Attributes.DropExpiryChange()
		}
		f.volume.mutex.Lock()
		f.lastInfo.Merge(&update.Attributes, update.Mask)
		f.volume.mutex.Unlock()
	}
	return f.getEntry(r)
}

// recordReplacedAccess precedes a change of the mode or owner that waits for the close of a rewrite. It tells
// dropOvertakenAccess which values that change follows. It requires f.mutex.
func (f *File) recordReplacedAccess(r *request, update *fstree.Change) error {
	d := f.WriteBuffer
	if !f.isPending() || d == nil || d.Rewrite.Base.Version == 0 || update.Mask&accessMask == 0 {
		return nil
	}
	committed, err := f.getCommittedEntry(r)
	if err == nil {
		d.Rewrite.Base.Merge(&clientcore.Attributes{Mode: committed.Mode, UID: committed.UID, GID: committed.GID}, update.Mask&accessMask)
	}
	return err
}

// UpdateConditionally commits the change of edit by itself, on the version that edit has seen. The
// commit of a write buffer has no such condition.
func UpdateConditionally(r *request, f *File, edit fstree.Editor) (fstree.Entry, error) {
	var planned fstree.Change
	current, err := f.Stat(r)
	if err == nil {
		// A call that fails commits nothing.
		planned, err = edit(&current)
	}
	if err == nil {
		err = commitBeforeCondition(r, f, planned.Attributes.ChangesExpiry())
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	err = f.volume.Store.RetryConflicts(func() error {
		committed, err := f.getCommittedEntry(r)
		if err != nil {
			return err
		}
		update, err := edit(&committed)
		if err == nil {
			current, err = f.volume.updateCommitted(r, committed, update)
		}
		return err
	})
	return current, err
}

// commitBeforeCondition commits the write buffer, unless that is a rewrite of an existing file which
// changes no extended attribute. Its later commit keeps those of the committed version, but not its TTL.
func commitBeforeCondition(r *request, f *File, changesExpiry bool) error {
	f, err := f.lock(r)
	if err != nil {
		return err
	}
	defer f.mutex.Unlock()
	if d := f.WriteBuffer; d != nil && d.IsReplacement() && d.Rewrite.Base.Version != 0 && len(d.Attributes.Extended) == 0 && !changesExpiry {
		return nil
	}
	return f.commitOrKeep(r)
}

// ExtendCommitted returns false if no other site can change the size of the content.
func (h *Handle) ExtendCommitted(r *request, size int64) (isDone bool, _ error) {
	if err := h.File.Load().commitRewrites(r, false); err != nil {
		return false, err
	}
	f, err := h.File.Load().lock(r)
	if err != nil {
		return false, err
	}
	defer f.mergeAndUnlock(r)
	err = h.reportLoss()
	if err != nil || f.IsUnlinked() || f.WriteBuffer != nil && f.WriteBuffer.IsReplacement() {
		return false, err
	}
	current, err := f.getEntry(r)
	if err != nil || current.Size >= size {
		return true, err
	}
	err = f.commitOrKeepInPlace(r)
	if err != nil {
		return true, err
	}
	return true, f.volume.Store.RetryConflicts(func() error {
		current, err := fstree.RequireExisting(f.resolve(r, f.volume.Store.Fetch))
		if err != nil || current.Size >= size {
			return fstree.StaleIfAbsent(err)
		}
		if backend.IsFrozen(new(f.getPublishedEntry())) {
			return unix.ESTALE
		}
		_, err = f.volume.Store.CommitForCaller(r, clientcore.Transaction{
			Conditions: []clientcore.Condition{
				clientcore.IfFileID(current.Key, current.FileID), clientcore.IfSize(current.Key, current.Size),
			},
			Mutations: []clientcore.Mutation{clientcore.Truncate(current.Key, size)},
		})
		return err
	})
}
