// Package view implements the transactions that programs make with file calls under /.txn. A view shows the volume,
// turns what it has shown into conditions, and buffers changes until its control file commits them.
package view

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/permission"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

type (
	request = fusedevice.Request
	waiter  = fstree.Waiter
)

const (
	// MaxNameCount bounds the names that one transaction touches. A name has a key as a file and one as a directory.
	MaxNameCount = 24_000
	// maxViewFileAge is the time for which a view opens a file by the mode that it has observed.
	// The read or the commit that follows validates that mode.
	maxViewFileAge = object.MaxValidity
)

// viewObject is what a transaction has observed of one key and done to it.
type viewObject struct {
	key string
	// base is the committed state, zero if the key was absent.
	base clientcore.Info
	// observedAt is the clock time of the latest comparison of base with the committed state.
	observedAt time.Duration
	observations
	// hasOtherSize says that a read has replaced the base.Size that the kernel got from the lookup.
	hasOtherSize bool
	// content is all of base, once that has been read.
	content []byte
	// isDeleted hides base. created describes an object that takes its place.
	isDeleted   bool
	created     *clientcore.Info
	writeBuffer *backend.WriteBuffer
	// isOverwritten says that the content of created has had a change other than an append.
	isOverwritten bool
	// file is nil until the file under this name is opened.
	file *File
}

func (o *viewObject) exists() bool { return o.created != nil || o.base.Version != 0 && !o.isDeleted }

func (o *viewObject) getBase() clientcore.Info {
	if o.created != nil {
		return *o.created
	}
	return o.base
}

func (o *viewObject) setState(created *clientcore.Info, changes *backend.WriteBuffer) {
	if o.writeBuffer != nil {
		o.writeBuffer.Discard()
	}
	o.isDeleted, o.created, o.writeBuffer, o.isOverwritten = true, created, changes, false
}

// Transaction is the view of one transaction: it records reads as conditions and
// buffers changes until "commit" is written to its control file.
type Transaction struct {
	// changedFiles is set by a commit.
	changedFiles atomic.Pointer[[]fstree.Address]

	volume *volume.Volume
	name   string
	root   clientcore.Info
	// slotIndex is the view's slot in records.
	records   *viewRecords
	slotIndex int
	// lastUsedAt is a clock time.
	lastUsedAt atomic.Int64
	// mode is a viewMode.
	mode atomic.Uint32

	mutex   fstree.WaitMutex
	tx      *clientcore.Tx
	objects map[string]*viewObject
	// nameCount counts the names of objects.
	nameCount int
	// unlinked holds the files that were opened and then lost their name.
	unlinked []*viewObject
	// directoryTimes holds, by key, the times that the transaction has given to directories.
	directoryTimes map[string]viewTimes
	listedPages    []listedPage
	// conditionBytes counts the bytes in byte-range conditions.
	conditionBytes int64
	// contentSize is the view's part of volume.ViewContentMemory.
	contentSize int64
	// cohorts has those that the view has joined in cohortTable.
	cohortTable *cohortTable
	cohorts     []*cohort
	isFinished  bool
	// isLost says that the view ended without a commit or abort by its user, who may go on using its name.
	isLost bool
	// outcome is the result of the commit, or the error that prevents one.
	outcome error
	version clientcore.Version
}

func newTransaction(v *volume.Volume, name string, owner clientcore.Attributes) *Transaction {
	t := &Transaction{
		volume: v, name: name, root: fstree.NewInfo(owner), mutex: fstree.NewWaitMutex(), tx: v.Store.Client.Begin(), objects: make(map[string]*viewObject),
	}
	t.lastUsedAt.Store(int64(clock.Now()))
	return t
}

// lock admits only the user who began the transaction.
func (t *Transaction) lock(r *request) error {
	if !permission.IsOwner(&r.Caller, &t.root) {
		return unix.EACCES
	}
	t.lastUsedAt.Store(int64(clock.Now()))
	if r.State == nil {
		return t.mutex.Lock(r)
	} else if !t.mutex.TryLock() {
		return new(backend.MissError)
	}
	return nil
}

// lockUnfinished is lock for a call that reads or changes objects.
func (t *Transaction) lockUnfinished(r *request) error {
	err := t.lock(r)
	if err == nil && t.isFinished {
		t.mutex.Unlock()
		return unix.ECANCELED
	}
	return err
}

// finish requires t.mutex.
func (t *Transaction) finish(outcome error) {
	if t.isFinished {
		return
	}
	t.isFinished, t.outcome = true, t.describeConflict(outcome)
	// After a failure the record has an outcome that is less precise.
	_ = t.recordOutcome(outcome)
	t.tx.Rollback()
	for _, observed := range t.objects {
		observed.setState(nil, nil)
	}
	for _, observed := range t.unlinked {
		observed.setState(nil, nil)
	}
	for _, joined := range t.cohorts {
		t.cohortTable.leave(joined)
	}
	t.objects, t.unlinked, t.cohorts, t.listedPages = nil, nil, nil, nil
	t.volume.ViewContentMemory.Add(-t.contentSize)
}

// addObject records info as the state of key unless there is an earlier observation.
func (t *Transaction) addObject(key string, info clientcore.Info) (*viewObject, error) {
	if observed := t.objects[key]; observed != nil {
		return observed, nil
	}
	if t.objects[fstree.GetOtherTypeKey(key)] == nil {
		if t.nameCount >= MaxNameCount {
			return nil, unix.E2BIG
		}
		t.nameCount++
	}
	t.objects[key] = &viewObject{key: key, base: info, observedAt: clock.Now()}
	return t.objects[key], nil
}

func (t *Transaction) getObject(r *request, key string) (*viewObject, error) {
	if observed := t.objects[key]; observed != nil {
		return observed, nil
	}
	current, err := t.volume.Store.FetchOrMiss(r, key)
	if err != nil {
		return nil, err
	}
	return t.addObject(key, current.Info)
}

func (t *Transaction) getExistingObject(r *request, key string) (*viewObject, error) {
	observed, err := t.getObject(r, key)
	if err == nil && !observed.exists() {
		return nil, unix.ENOENT
	}
	return observed, err
}

// lockExistingObject holds t.mutex on return, unless it returns an error.
func (t *Transaction) lockExistingObject(r *request, at fstree.Address) (*viewObject, error) {
	if err := t.lockUnfinished(r); err != nil {
		return nil, err
	}
	observed, err := t.getExistingObject(r, at.Key)
	if err == nil && observed.getBase().FileID != at.FileID {
		err = unix.ENOENT
	}
	if err == nil {
		err = t.validatePath(r, observed)
	}
	if err != nil {
		t.mutex.Unlock()
	}
	return observed, err
}

func (t *Transaction) newEntry(observed *viewObject) fstree.Entry {
	info := observed.getBase()
	if observed.writeBuffer != nil {
		info = observed.writeBuffer.GetInfo(info)
	}
	return fstree.Entry{Tree: t, Key: observed.key, Info: info}
}

// Lookup implements fstree.Tree.
func (t *Transaction) Lookup(r *request, at fstree.Address, isProbablyFile bool) (fstree.Entry, error) {
	if t.IsControlKey(at.Key) {
		return t.getControlEntry(), nil
	}
	return t.LookupObject(r, at.Key, isProbablyFile)
}

// LookupObject is Lookup without the control file.
func (t *Transaction) LookupObject(r *request, path string, isProbablyFile bool) (fstree.Entry, error) {
	if err := t.lockUnfinished(r); err != nil {
		return fstree.Entry{}, err
	}
	defer t.mutex.Unlock()
	for _, key := range [2]string{path, path + "/"} {
		if observed := t.objects[key]; observed != nil && observed.exists() {
			return t.newEntry(observed), nil
		}
	}
	if t.objects[path] == nil && t.objects[path+"/"] == nil {
		current, err := t.fetchPath(r, path, isProbablyFile)
		if err == nil {
			_, err = t.addObject(current.Key, current.Info)
		} else if errors.Is(err, unix.ENOENT) {
			_, err = t.addObject(path, clientcore.Info{})
			if err == nil {
				_, err = t.addObject(path+"/", clientcore.Info{})
			}
		}
		if err != nil {
			return fstree.Entry{}, err
		}
		if current != nil {
			return t.newEntry(t.objects[current.Key]), nil
		}
	}
	observed, err := t.getExistingObject(r, path)
	if errors.Is(err, unix.ENOENT) {
		observed, err = t.getExistingObject(r, path+"/")
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	return t.newEntry(observed), nil
}

// GetDirectory implements fstree.Tree.
func (t *Transaction) GetDirectory(r *request, at fstree.Address) (fstree.Entry, error) {
	if at.Key == t.volume.Store.Prefix {
		root, err := t.volume.GetDirectory(r, at)
		root.Tree = t
		return root, err
	}
	return t.Stat(r, at)
}

// Stat implements fstree.Tree.
func (t *Transaction) Stat(r *request, at fstree.Address) (fstree.Entry, error) {
	if at.Key == t.volume.Store.Prefix {
		return fstree.Entry{Tree: t, Key: at.Key, Info: t.root}, nil
	} else if t.isControl(at) {
		return t.getControlEntry(), nil
	}
	observed, err := t.lockExistingObject(r, at)
	if err != nil {
		return fstree.Entry{}, err
	}
	defer t.mutex.Unlock()
	return t.newEntry(observed), nil
}

// List implements fstree.Tree.
func (t *Transaction) List(r *request, at fstree.Address, after string, limit int) (fstree.Listing, error) {
	if err := t.lock(r); err != nil {
		return fstree.Listing{}, err
	}
	defer t.mutex.Unlock()
	if t.isFinished {
		return fstree.Listing{}, nil
	}
	if at.Key == t.volume.Store.Prefix {
		return t.listLocked(r, at.Key, at.Key+after, limit)
	}
	observed := t.objects[at.Key]
	if !observed.exists() || observed.getBase().FileID != at.FileID {
		return fstree.Listing{}, unix.ENOENT
	}
	children, err := t.listLocked(r, at.Key, at.Key+after, limit)
	if err == nil {
		err = t.validatePath(r, observed)
	}
	return children, err
}

func (t *Transaction) listLocked(r *request, key, after string, limit int) (fstree.Listing, error) {
	page, err := t.listCommitted(r, clientcore.ListRequest{Prefix: key, After: after, Delimiter: "/", Limit: limit})
	var uncommitted []clientcore.ListEntry
	for _, observed := range t.objects {
		if observed.created != nil {
			uncommitted = append(uncommitted, clientcore.ListEntry{Key: observed.key, Info: *observed.created})
		} else if observed.isDeleted {
			uncommitted = append(uncommitted, clientcore.ListEntry{Key: observed.key})
		}
	}
	return fstree.NewListing(key, after, page, uncommitted), err
}

// Add implements fstree.Tree.
func (t *Transaction) Add(r *request, at fstree.Address, attributes clientcore.Attributes, content []byte) (fstree.Entry, error) {
	if err := t.lockUnfinished(r); err != nil {
		return fstree.Entry{}, err
	}
	defer t.mutex.Unlock()
	observed, err := t.getObject(r, at.Key)
	if err != nil {
		return fstree.Entry{}, err
	}
	if observed.exists() {
		return fstree.Entry{}, unix.EEXIST
	}
	if err := t.checkViewName(at.Key, new([]byte), content); err != nil {
		return fstree.Entry{}, err
	}
	info := fstree.NewInfo(attributes)
	observed.setState(&info, backend.NewWriteBuffer(t.volume.Store))
	observed.writeBuffer.KeptSize = 0
	t.noteEntryChange(at.Key)
	if len(content) > 0 {
		err = observed.writeBuffer.Write(r, 0, content)
	}
	return t.newEntry(observed), err
}

// prepareWriteBuffer returns the write buffer of an existing object, ready for a change.
func (t *Transaction) prepareWriteBuffer(
	r *request, observed *viewObject, isPositional bool,
) (*backend.WriteBuffer, error) {
	if observed.writeBuffer == nil {
		observed.writeBuffer = backend.NewWriteBuffer(t.volume.Store)
	}
	changes := observed.writeBuffer
	if changes.IsFull() {
		return nil, unix.E2BIG
	}
	if isPositional && observed.created != nil {
		observed.isOverwritten = true
	}
	if appended := changes.Appended; isPositional && len(appended) > 0 {
		t.observe(observed, UseSize)
		changes.Appended = nil
		changes.AddMemory(-int64(len(appended)))
		if err := t.checkWrite(changes.Write(r, changes.GetInfo(observed.base).Size, appended)); err != nil {
			return nil, err
		}
	}
	return changes, t.volume.Store.CheckDirtyMemory(t.volume.Store.Limits.ViewDirty)
}

// checkWrite ends the transaction if a change was applied in part.
func (t *Transaction) checkWrite(err error) error {
	if err != nil {
		t.isLost = t.isLost || !t.isFinished
		t.finish(err)
	}
	return err
}

// Update implements fstree.Tree.
func (t *Transaction) Update(r *request, at fstree.Address, edit fstree.Editor) (fstree.Entry, error) {
	if t.isControl(at) {
		return t.getControlEntry(), nil
	} else if at.Key == t.volume.Store.Prefix {
		return fstree.Entry{}, unix.EPERM
	}
	observed, err := t.lockExistingObject(r, at)
	if err != nil {
		return fstree.Entry{}, err
	}
	defer t.mutex.Unlock()
	return t.updateObject(r, observed, edit)
}

func (t *Transaction) updateObject(r *request, observed *viewObject, edit fstree.Editor) (fstree.Entry, error) {
	current := t.newEntry(observed)
	update, err := edit(&current)
	// A refusal reveals the state too.
	if update.IsConditional {
		t.observe(observed, UseVersion)
	}
	if err != nil {
		return fstree.Entry{}, err
	}
	changes, err := t.prepareWriteBuffer(r, observed, update.IsResize)
	if err != nil {
		return fstree.Entry{}, err
	}
	if err := t.checkWrite(changes.ApplyChange(r, &update)); err != nil {
		return fstree.Entry{}, err
	}
	if update.IsResize && update.Size == 0 {
		observed.dropGeneration()
	}
	if fstree.IsDirectoryKey(observed.key) && update.Mask&clientcore.SetModifyTime != 0 {
		t.setDirectoryTime(observed.key, update.Attributes.ModifyTime)
	}
	return t.newEntry(observed), nil
}

// Remove implements fstree.Tree.
func (t *Transaction) Remove(r *request, target *fstree.Entry) error {
	if t.isControl(target.GetAddress()) {
		return unix.EPERM
	}
	observed, err := t.lockExistingObject(r, target.GetAddress())
	if err != nil {
		return err
	}
	defer t.mutex.Unlock()
	for after := target.Key; fstree.IsDirectoryKey(target.Key) && after != ""; {
		children, err := t.listLocked(r, target.Key, after, clientcore.DefaultListLimit)
		if err != nil {
			return err
		}
		after = children.Next
		if len(children.Entries) > 0 {
			return unix.ENOTEMPTY
		}
	}
	return t.unlinkObject(observed)
}

// unlinkObject removes the name of observed. Its descriptors keep the file.
func (t *Transaction) unlinkObject(observed *viewObject) error {
	if observed.file != nil {
		if len(t.unlinked) >= MaxNameCount {
			return unix.E2BIG
		}
		observed.file.object = new(*observed)
		t.unlinked = append(t.unlinked, observed.file.object)
		observed.file, observed.writeBuffer = nil, nil
	}
	observed.setState(nil, nil)
	t.noteEntryChange(observed.key)
	return nil
}

// Rename implements fstree.Tree.
func (t *Transaction) Rename(r *request, source, target *fstree.Entry, _ *fstree.Contention) error {
	if t.isControl(source.GetAddress()) || t.isControl(target.GetAddress()) {
		return unix.EPERM
	} else if fstree.IsDirectoryKey(source.Key) {
		return unix.EXDEV
	}
	from, err := t.lockExistingObject(r, source.GetAddress())
	if err != nil {
		return err
	}
	defer t.mutex.Unlock()
	to, err := t.getObject(r, target.Key)
	if err != nil {
		return err
	}
	info, changes := t.newEntry(from).Info, from.writeBuffer
	info = *dropUnmodifiedMark(&info, changes)
	err = t.InheritAccess(r, source.Key, &info.Attributes)
	if err != nil {
		return err
	}
	if from.created == nil && changes != nil && changes.Uploader != nil && !changes.IsReplacement() {
		return unix.EXDEV
	}
	err = t.unlinkObject(to)
	if err != nil {
		return err
	}
	t.observe(from, UseVersion)
	if from.created == nil && changes != nil && changes.IsReplacement() {
		info.Generation = 0
	}
	if from.created == nil && (changes == nil || changes.Uploader == nil) {
		changes, err = t.copyForMove(r, from, &info)
	}
	if err != nil {
		return t.checkWrite(err)
	}
	isOverwritten := from.isOverwritten
	from.writeBuffer = nil
	from.setState(nil, nil)
	t.noteEntryChange(from.key)
	to.setState(&info, changes)
	to.isOverwritten = isOverwritten
	if from.file != nil {
		from.file.object = to
		from.file, to.file = nil, from.file
	}
	return nil
}
