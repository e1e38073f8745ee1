package mount

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
)

const (
	// maxViewObjects bounds the keys that one transaction touches.
	maxViewObjects = client.MaxOperationCount / 2
	// maxViewDirectoryAge is the age of a result from which a view may take that
	// a directory exists. The commit validates it.
	maxViewDirectoryAge = 8 * time.Millisecond
)

// viewObject is what a transaction has observed of one key and done to it.
type viewObject struct {
	key string
	// base is the committed state, zero if the key was absent.
	base client.Info
	// Every observed key is conditioned on existing or being absent. These flags
	// record the stronger conditions.
	isSizeObserved, isVersionObserved bool
	// content is all of base, once that has been read.
	content []byte
	// isDeleted hides base. created describes an object that takes its place.
	isDeleted bool
	created   *client.Info
	draft     *draft
}

func (o *viewObject) exists() bool { return o.created != nil || o.base.Version != 0 && !o.isDeleted }

func (o *viewObject) getBase() client.Info {
	if o.created != nil {
		return *o.created
	}
	return o.base
}

func (o *viewObject) setState(created *client.Info, changes *draft) {
	if o.draft != nil {
		o.draft.discard()
	}
	o.isDeleted, o.created, o.draft = true, created, changes
}

// view is the tree of one transaction: it records reads as conditions and
// buffers changes until "commit" is written to its control file.
type view struct {
	volume *volume
	name   string
	root   client.Info
	// lastUsedAt is a clock time.
	lastUsedAt atomic.Int64

	mutex   waitMutex
	tx      *client.Tx
	objects map[string]*viewObject
	// conditionBytes counts the bytes in byte-range conditions.
	conditionBytes int64
	isFinished     bool
	// outcome is the result of the commit, or the error that prevents one.
	outcome error
	version client.Version
}

func newView(v *volume, name string, owner client.Attributes) *view {
	t := &view{volume: v, name: name, root: newInfo(owner), mutex: newWaitMutex(), tx: v.client.Begin(), objects: make(map[string]*viewObject)}
	t.lastUsedAt.Store(int64(clock.Now()))
	return t
}

// lock admits only the user who began the transaction.
func (t *view) lock(r *request) error {
	if !isOwner(&r.Caller, &t.root) {
		return unix.EACCES
	}
	t.lastUsedAt.Store(int64(clock.Now()))
	if r.State == nil {
		return t.mutex.lock(r)
	} else if !t.mutex.tryLock() {
		return new(missError)
	}
	return nil
}

// lockUnfinished is lock for a call that reads or changes objects.
func (t *view) lockUnfinished(r *request) error {
	err := t.lock(r)
	if err == nil && t.isFinished {
		t.mutex.unlock()
		return unix.ECANCELED
	}
	return err
}

// finish requires t.mutex.
func (t *view) finish(outcome error) {
	if t.isFinished {
		return
	}
	t.isFinished, t.outcome = true, outcome
	t.tx.Rollback()
	for _, observed := range t.objects {
		observed.setState(nil, nil)
	}
	t.objects = nil
}

// observe records info as the state of key unless there is an earlier observation.
func (t *view) observe(key string, info client.Info) (*viewObject, error) {
	if observed := t.objects[key]; observed != nil {
		return observed, nil
	}
	if len(t.objects) >= maxViewObjects {
		return nil, unix.E2BIG
	}
	t.objects[key] = &viewObject{key: key, base: info}
	return t.objects[key], nil
}

func (t *view) getObject(r *request, key string) (*viewObject, error) {
	if observed := t.objects[key]; observed != nil {
		return observed, nil
	}
	current, err := t.volume.fetchOrMiss(r, key)
	if err != nil {
		return nil, err
	}
	return t.observe(key, current.Info)
}

func (t *view) getExistingObject(r *request, key string) (*viewObject, error) {
	observed, err := t.getObject(r, key)
	if err == nil && !observed.exists() {
		return nil, unix.ENOENT
	}
	return observed, err
}

// lockExistingObject holds t.mutex on return, unless it returns an error.
func (t *view) lockExistingObject(r *request, key string) (*viewObject, error) {
	if err := t.lockUnfinished(r); err != nil {
		return nil, err
	}
	observed, err := t.getExistingObject(r, key)
	if err != nil {
		t.mutex.unlock()
	}
	return observed, err
}

func (t *view) newEntry(observed *viewObject) entry {
	info := observed.getBase()
	if observed.draft != nil {
		info = observed.draft.getInfo(info)
	}
	return entry{tree: t, key: observed.key, Info: info}
}

func (t *view) lookup(r *request, path string, isProbablyFile bool) (entry, error) {
	if t.isControlKey(path) {
		return t.getControlEntry(), nil
	}
	if err := t.lockUnfinished(r); err != nil {
		return entry{}, err
	}
	defer t.mutex.unlock()
	for _, key := range [2]string{path, path + "/"} {
		if observed := t.objects[key]; observed != nil && observed.exists() {
			return t.newEntry(observed), nil
		}
	}
	if t.objects[path] == nil && t.objects[path+"/"] == nil {
		current, err := t.volume.fetchPath(r, path, isProbablyFile, maxViewDirectoryAge)
		if err == nil {
			_, err = t.observe(current.Key, current.Info)
		} else if errors.Is(err, unix.ENOENT) {
			if _, err = t.observe(path, client.Info{}); err == nil {
				_, err = t.observe(path+"/", client.Info{})
			}
		}
		if err != nil {
			return entry{}, err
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
		return entry{}, err
	}
	return t.newEntry(observed), nil
}

func (t *view) getDirectory(r *request, key string) (entry, error) {
	if key == t.volume.prefix {
		root, err := t.volume.getDirectory(r, key)
		root.tree = t
		return root, err
	}
	return t.getEntry(r, key, false)
}

func (t *view) stat(r *request, key string) (entry, error) {
	if key == t.volume.prefix {
		return entry{tree: t, key: key, Info: t.root}, nil
	}
	return t.getEntry(r, key, !isDirectoryKey(key))
}

func (t *view) getEntry(r *request, key string, isSizeObserved bool) (entry, error) {
	if t.isControlKey(key) {
		return t.getControlEntry(), nil
	}
	observed, err := t.lockExistingObject(r, key)
	if err != nil {
		return entry{}, err
	}
	defer t.mutex.unlock()
	if isSizeObserved && observed.created == nil && (observed.draft == nil || observed.draft.keptSize == notTruncated) {
		observed.isSizeObserved = true
	}
	return t.newEntry(observed), nil
}

func (t *view) list(r *request, key, after string, limit int) (listing, error) {
	if err := t.lock(r); err != nil {
		return listing{}, err
	}
	defer t.mutex.unlock()
	if t.isFinished {
		return listing{}, nil
	}
	return t.listLocked(r, key, after, limit)
}

func (t *view) listLocked(r *request, key, after string, limit int) (listing, error) {
	page, err := t.tx.List(r.GetContext(), client.ListRequest{Prefix: key, After: after, Delimiter: "/", Limit: limit})
	var uncommitted []client.ListEntry
	for _, observed := range t.objects {
		if observed.created != nil {
			uncommitted = append(uncommitted, client.ListEntry{Key: observed.key, Info: *observed.created})
		} else if observed.isDeleted {
			uncommitted = append(uncommitted, client.ListEntry{Key: observed.key})
		}
	}
	return newListing(key, after, page, uncommitted), err
}

func (t *view) add(r *request, key string, attributes client.Attributes, content []byte) (entry, error) {
	if err := t.lockUnfinished(r); err != nil {
		return entry{}, err
	}
	defer t.mutex.unlock()
	observed, err := t.getObject(r, key)
	if err != nil {
		return entry{}, err
	}
	if observed.exists() {
		return entry{}, unix.EEXIST
	}
	info := newInfo(attributes)
	observed.setState(&info, newDraft(t.volume))
	observed.draft.keptSize = 0
	if len(content) > 0 {
		err = observed.draft.write(r, 0, content)
	}
	return t.newEntry(observed), err
}

// prepareDraft returns the draft of an existing object, ready for a change.
func (t *view) prepareDraft(r *request, observed *viewObject, isPositional bool) (*draft, error) {
	if observed.draft == nil {
		observed.draft = newDraft(t.volume)
	}
	changes := observed.draft
	if changes.isFull() {
		return nil, unix.E2BIG
	}
	if appended := changes.appended; isPositional && len(appended) > 0 {
		observed.isSizeObserved, changes.appended = true, nil
		changes.addMemory(-int64(len(appended)))
		if err := t.checkWrite(changes.write(r, changes.getInfo(observed.base).Size, appended)); err != nil {
			return nil, err
		}
	}
	return changes, changes.checkMemory()
}

// checkWrite ends the transaction if a change was applied in part.
func (t *view) checkWrite(err error) error {
	if err != nil {
		t.finish(err)
	}
	return err
}

func (t *view) update(r *request, key string, edit editor) (entry, error) {
	if t.isControlKey(key) {
		return t.getControlEntry(), nil
	} else if key == t.volume.prefix {
		return entry{}, unix.EPERM
	}
	observed, err := t.lockExistingObject(r, key)
	if err != nil {
		return entry{}, err
	}
	defer t.mutex.unlock()
	current := t.newEntry(observed)
	update, err := edit(&current)
	if err != nil {
		return entry{}, err
	}
	changes, err := t.prepareDraft(r, observed, update.isResize)
	if err != nil {
		return entry{}, err
	}
	observed.isVersionObserved = observed.isVersionObserved || update.isConditional
	if err := t.checkWrite(changes.applyChange(r, &update)); err != nil {
		return entry{}, err
	}
	return t.newEntry(observed), nil
}

func (t *view) remove(r *request, target *entry) error {
	if t.isControlKey(target.key) {
		return unix.EPERM
	}
	observed, err := t.lockExistingObject(r, target.key)
	if err != nil {
		return err
	}
	defer t.mutex.unlock()
	for after := target.key; isDirectoryKey(target.key) && after != ""; {
		children, err := t.listLocked(r, target.key, after, client.DefaultListLimit)
		if err != nil {
			return err
		}
		if after = children.next; len(children.entries) > 0 {
			return unix.ENOTEMPTY
		}
	}
	observed.setState(nil, nil)
	return nil
}

func (t *view) rename(r *request, source, target *entry, _ bool) error {
	if t.isControlKey(source.key) || t.isControlKey(target.key) {
		return unix.EPERM
	} else if isDirectoryKey(source.key) {
		return unix.EXDEV
	}
	from, err := t.lockExistingObject(r, source.key)
	if err != nil {
		return err
	}
	defer t.mutex.unlock()
	to, err := t.getObject(r, target.key)
	if err != nil {
		return err
	}
	info, changes := t.newEntry(from).Info, from.draft
	if from.created == nil {
		// The new object is a copy of the committed one with the draft applied.
		value := client.CopyOf(from.key, from.base)
		if changes != nil {
			if changes.uploader != nil {
				return unix.EXDEV
			}
			value = changes.getValue(value)
			changes.discard()
		}
		from.isVersionObserved, changes = true, newDraft(t.volume)
		changes.keptSize, changes.size, changes.lower = 0, info.Size, value
	}
	from.draft = nil
	from.setState(nil, nil)
	to.setState(&info, changes)
	return nil
}
