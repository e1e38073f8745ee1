package view

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
)

// maxConditionBytes bounds a transaction's byte-range conditions. Further reads
// are conditioned on the version.
const maxConditionBytes = 256 << 10

// bufferedDescriptor has the methods of a descriptor whose close commits nothing.
type bufferedDescriptor struct{ view *Transaction }

func (*bufferedDescriptor) Flush(*request, uint64) error { return nil }
func (*bufferedDescriptor) Sync(*request) error          { return nil }
func (*bufferedDescriptor) Release()                     {}

// File is all descriptors of one file in a transaction.
type File struct {
	bufferedDescriptor
	// object changes, under view.mutex, when the file is renamed or unlinked.
	object *viewObject
	// writtenTail is the end of the last write, for checkViewName.
	writtenTail []byte
}

// getFile requires t.mutex.
func (t *Transaction) getFile(observed *viewObject) *File {
	if observed.file == nil {
		observed.file = &File{bufferedDescriptor: bufferedDescriptor{t}, object: observed}
	}
	return observed.file
}

// Open implements fstree.Tree.
func (t *Transaction) Open(r *request, at fstree.Address, flags uint32) (fstree.Descriptor, fstree.Entry, error) {
	key := at.Key
	if t.isControl(at) {
		return &ControlFile{bufferedDescriptor{t}}, t.getControlEntry(), nil
	}
	observed, err := t.lockExistingObject(r, at)
	if err != nil {
		return nil, fstree.Entry{}, err
	}
	defer t.mutex.Unlock()
	current := t.newEntry(observed)
	err = t.InheritAccess(r, key, &current.Attributes)
	if err != nil {
		return nil, fstree.Entry{}, err
	}
	if err := permission.CheckOpen(&r.Caller, key, &current.Info, flags); err != nil {
		return nil, fstree.Entry{}, err
	}
	if flags&unix.O_TRUNC != 0 {
		changes, err := t.prepareWriteBuffer(r, observed, true)
		if err == nil {
			changes.DropPrivileges(&r.Caller, current.Mode)
			observed.dropGeneration()
			err = t.checkWrite(changes.Truncate(r, 0))
		}
		if err != nil {
			return nil, fstree.Entry{}, err
		}
	}
	if fstree.IsReadable(flags) {
		t.observe(observed, openToRead)
	}
	return t.getFile(observed), current, nil
}

// Create implements fstree.Tree.
func (t *Transaction) Create(
	r *request, at fstree.Address, attributes clientcore.Attributes, _ uint32,
) (fstree.Descriptor, fstree.Entry, error) {
	created, err := t.Add(r, at, attributes, nil)
	if err == nil {
		err = t.lockUnfinished(r)
	}
	if err != nil {
		return nil, fstree.Entry{}, err
	}
	defer t.mutex.Unlock()
	observed := t.objects[at.Key]
	return t.getFile(observed), created, nil
}

// ReadLink implements fstree.Tree.
func (t *Transaction) ReadLink(r *request, at fstree.Address) ([]byte, error) {
	observed, err := t.lockExistingObject(r, at)
	if err != nil {
		return nil, err
	}
	defer t.mutex.Unlock()
	return t.readObject(r, observed, 0, unix.PathMax)
}

// readCommitted takes the bytes from the file's lookup while that is fresh.
func (t *Transaction) readCommitted(
	r *request, key string, offset, length int64, isRangeCondition bool,
) (clientcore.Object, error) {
	recent, isFresh := t.volume.Store.GetCached(key)
	if isFresh && recent.Exists() && recent.IsComplete() {
		result := *recent.GetObject()
		result.Data = fstree.GetRange(recent.Data, offset, length)
		if isRangeCondition && length > 0 && int64(len(result.Data)) == length {
			t.tx.Require(clientcore.IfBytes(key, offset, result.Data))
			return result, nil
		}
		isUsed, err := t.tx.UseIfFresh(fstree.LazyContext{Waiter: r}, recent.GetObject())
		if isUsed || err != nil {
			return result, err
		}
	}
	t.volume.Store.ReadCount.Add(1)
	if isRangeCondition {
		return t.tx.GetRange(r.GetContext(), key, offset, length)
	}
	return t.tx.Read(r.GetContext(), clientcore.ReadRequest{Key: key, Offset: offset, Length: length})
}

// readBase reads committed bytes and conditions the transaction on them: on the
// range if it lies inside the file, and otherwise on the version.
func (t *Transaction) readBase(r *request, observed *viewObject, offset, length int64) ([]byte, error) {
	if observed.content != nil {
		return fstree.GetRange(observed.content, offset, length), nil
	}
	isInside := offset+length <= observed.base.Size && t.conditionBytes+length <= maxConditionBytes
	if isInside {
		t.conditionBytes += length
	}
	result, err := t.readCommitted(r, observed.key, offset, length, isInside)
	isResized := observed.hasOtherSize || result.Size != observed.base.Size
	// The kernel ends a transfer at the size from the lookup, without a request.
	isTransfer := err == nil && t.getMode() == relaxedMode && (isResized || offset+length == observed.base.Size) && mayBeTransfer(r)
	if isTransfer {
		t.observe(observed, UseSize)
	}
	isChanged := observed.isOutdatedBy(&result.Info) || isTransfer && isResized
	if errors.Is(err, clientcore.ErrNotFound) || errors.Is(err, clientcore.ErrConflict) || err == nil && isChanged {
		return nil, t.checkWrite(&clientcore.ConflictError{Key: observed.key})
	} else if err != nil {
		return nil, err
	}
	err = t.validateAccess(observed, &result.Info)
	if err != nil {
		return nil, err
	}
	observed.base, observed.hasOtherSize = result.Info, isResized
	if !isInside && offset == 0 && int64(len(result.Data)) == result.Size && result.Size <= backend.SmallFileSize && t.tryChargeContent(result.Size) {
		observed.content = append([]byte{}, result.Data...)
		t.observe(observed, UseVersion)
	}
	return result.Data, nil
}

// tryChargeContent reports whether t may keep size more bytes of content. It requires t.mutex.
func (t *Transaction) tryChargeContent(size int64) bool {
	v := t.volume
	if v.ViewContentMemory.Add(size) > v.Store.Limits.Read {
		v.ViewContentMemory.Add(-size)
		return false
	}
	t.contentSize += size
	return true
}

// mayBeTransfer is also true if the caller cannot be inspected.
func mayBeTransfer(r *request) bool {
	call, err := callers.Inspect(r)
	_, isTransfer := call.GetTransfer()
	return isTransfer || err != nil
}

func (t *Transaction) readObject(r *request, observed *viewObject, offset, length int64) ([]byte, error) {
	changes := observed.writeBuffer
	if changes == nil {
		return t.readBase(r, observed, offset, length)
	}
	var base []byte
	if offset < changes.KeptSize {
		var err error
		base, err = t.readBase(r, observed, offset, min(length, changes.KeptSize-offset))
		if err != nil {
			return nil, err
		}
	}
	return changes.Read(r, offset, length, observed.base.Size, func(buffer []byte) error {
		copy(buffer, base)
		return nil
	})
}

// Stat implements fstree.Descriptor.
func (f *File) Stat(r *request) (fstree.Entry, error) {
	if err := f.view.lockUnfinished(r); err != nil {
		return fstree.Entry{}, err
	}
	defer f.view.mutex.Unlock()
	found := f.view.newEntry(f.object)
	found.IsUnlinked = f.view.objects[found.Key] != f.object
	return found, nil
}

// Update implements fstree.Descriptor.
func (f *File) Update(r *request, edit fstree.Editor) (fstree.Entry, error) {
	if err := f.view.lockUnfinished(r); err != nil {
		return fstree.Entry{}, err
	}
	defer f.view.mutex.Unlock()
	return f.view.updateObject(r, f.object, edit)
}

// Read implements fstree.Descriptor.
func (f *File) Read(r *request, input *fuse.ReadIn) (err error) {
	if err := f.view.lockUnfinished(r); err != nil {
		return err
	}
	defer f.view.mutex.Unlock()
	r.Data, err = f.view.readObject(r, f.object, int64(input.Offset), int64(input.Size))
	return err
}

// Write implements fstree.Descriptor.
func (f *File) Write(r *request, input *fuse.WriteIn, data []byte) error {
	if err := f.view.lockUnfinished(r); err != nil {
		return err
	}
	defer f.view.mutex.Unlock()
	if err := f.view.checkViewName(f.object.key, &f.writtenTail, data); err != nil {
		return err
	}
	isAppend, keepsOffset := input.Flags&unix.O_APPEND != 0, false
	isReplaced := f.object.created != nil || f.object.writeBuffer != nil && f.object.writeBuffer.IsReplacement()
	if !isReplaced && isAppend != (int64(input.Offset) >= f.object.base.Size) {
		call, err := callers.Inspect(r)
		if err != nil {
			return f.view.checkWrite(err)
		}
		write, _ := call.GetWrite()
		isAppend, keepsOffset = write.IsAppend(input.Flags), write.KeepsOffset
	}
	changes, err := f.view.prepareWriteBuffer(r, f.object, !isAppend)
	if err != nil {
		// A transaction that lacks one of its writes must not commit.
		return f.view.checkWrite(err)
	}
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		changes.DropPrivileges(&r.Caller, f.view.newEntry(f.object).Mode)
	}
	if isAppend && !keepsOffset {
		f.view.observe(f.object, appendData)
	}
	if isAppend {
		return f.view.checkWrite(changes.Append(r, data))
	}
	return f.view.checkWrite(changes.Write(r, int64(input.Offset), data))
}
