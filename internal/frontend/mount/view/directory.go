package view

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/backend"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

const (
	// maxViewCount bounds the transactions of one mount.
	maxViewCount = 16384
	// maxViewIdleTime is when an abandoned transaction is aborted.
	maxViewIdleTime = 5 * time.Minute
	viewRootMode    = unix.S_IFDIR | 0o700
)

// Directory is the tree of /.txn. Its children are the roots of the
// views. It is local to the mount, so nothing in it costs a commit.
type Directory struct {
	volume  *volume.Volume
	info    clientcore.Info
	mutex   sync.Mutex
	views   map[string]*Transaction
	records viewRecords
	cohorts cohortTable
	// unboundViews points to an immutable list, or is nil.
	unboundViews atomic.Pointer[[]unboundView]
}

// NewDirectory returns a directory without views.
func NewDirectory(v *volume.Volume) *Directory {
	return &Directory{volume: v, info: fstree.NewInfo(clientcore.Attributes{
		Mode: unix.S_IFDIR | 0o1777,
	}), views: make(map[string]*Transaction), records: viewRecords{Size: viewSlotSize}}
}

// Lookup implements fstree.Tree.
func (d *Directory) Lookup(r *request, at fstree.Address, _ bool) (fstree.Entry, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t := d.views[at.Key]; t != nil {
		return t.Stat(r, fstree.Address{Key: d.volume.Store.Prefix})
	}
	return fstree.Entry{}, unix.ENOENT
}

// GetDirectory implements fstree.Tree.
func (d *Directory) GetDirectory(*request, fstree.Address) (fstree.Entry, error) {
	return fstree.Entry{Tree: d, Info: d.info}, nil
}

// Stat implements fstree.Tree.
func (d *Directory) Stat(r *request, at fstree.Address) (fstree.Entry, error) {
	return d.GetDirectory(r, at)
}

// List implements fstree.Tree.
func (d *Directory) List(*request, fstree.Address, string, int) (result fstree.Listing, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, t := range d.views {
		result.Entries = append(result.Entries, clientcore.ListEntry{Key: name + "/", Info: t.root})
	}
	slices.SortFunc(result.Entries, func(a, b clientcore.ListEntry) int { return strings.Compare(a.Key, b.Key) })
	return result, nil
}

// Add implements fstree.Tree.
func (d *Directory) Add(r *request, at fstree.Address, attributes clientcore.Attributes, _ []byte) (fstree.Entry, error) {
	name, isDirectory := strings.CutSuffix(at.Key, "/")
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case !isDirectory:
		return fstree.Entry{}, unix.EPERM
	case d.views[name] != nil:
		return fstree.Entry{}, unix.EEXIST
	case len(d.views) >= maxViewCount && !d.evictLostView():
		return fstree.Entry{}, unix.EBUSY
	}
	attributes.Mode, attributes.Extended = viewRootMode, describeCreator(name, r.Pid)
	t := newTransaction(d.volume, name, attributes)
	if err := d.addView(t); err != nil {
		return fstree.Entry{}, err
	}
	return t.Stat(r, fstree.Address{Key: d.volume.Store.Prefix})
}

// Remove aborts the transaction unless it has committed.
func (d *Directory) Remove(r *request, target *fstree.Entry) error {
	t := target.Tree.(*Transaction)
	if err := t.lock(r); err != nil {
		return err
	}
	defer t.mutex.Unlock()
	t.finish(unix.ECANCELED)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deleteView(t)
	return nil
}

// deleteView frees the name of a finished view. It requires d.mutex.
func (d *Directory) deleteView(t *Transaction) {
	if d.views[t.name] == t {
		delete(d.views, t.name)
		d.indexUnboundView(t)
		d.records.Release(t.slotIndex)
	}
}

// tryLockIdle locks t.mutex if no call has used the view for maxViewIdleTime.
func (t *Transaction) tryLockIdle() bool {
	return clock.Now()-time.Duration(t.lastUsedAt.Load()) > maxViewIdleTime && t.mutex.TryLock()
}

// RemoveIdleViews aborts the open ones, which keep their names until rmdir.
func (d *Directory) RemoveIdleViews() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, t := range d.views {
		if !t.tryLockIdle() {
			continue
		}
		t.isLost = t.isLost || !t.isFinished
		t.finish(unix.ECANCELED)
		if !t.isLost {
			d.deleteView(t)
		}
		t.mutex.Unlock()
	}
}

// evictLostView deletes the least recently used view if it is lost and idle. It requires d.mutex.
func (d *Directory) evictLostView() bool {
	oldest := slices.MinFunc(slices.Collect(maps.Values(d.views)), func(a, b *Transaction) int {
		return cmp.Compare(a.lastUsedAt.Load(), b.lastUsedAt.Load())
	})
	if !oldest.tryLockIdle() {
		return false
	}
	defer oldest.mutex.Unlock()
	if oldest.isLost {
		d.deleteView(oldest)
	}
	return oldest.isLost
}

// Open implements fstree.Tree.
func (*Directory) Open(*request, fstree.Address, uint32) (fstree.Descriptor, fstree.Entry, error) {
	return nil, fstree.Entry{}, unix.EPERM
}

// Create implements fstree.Tree.
func (*Directory) Create(*request, fstree.Address, clientcore.Attributes, uint32) (fstree.Descriptor, fstree.Entry, error) {
	return nil, fstree.Entry{}, unix.EPERM
}

// ReadLink implements fstree.Tree.
func (*Directory) ReadLink(*request, fstree.Address) ([]byte, error) {
	return nil, unix.EINVAL
}

// Update implements fstree.Tree.
func (*Directory) Update(*request, fstree.Address, fstree.Editor) (fstree.Entry, error) {
	return fstree.Entry{}, unix.EPERM
}

// Rename implements fstree.Tree.
func (*Directory) Rename(*request, *fstree.Entry, *fstree.Entry, *fstree.Contention) error {
	return unix.EPERM
}

// GetFileID returns the inode number of the directory.
func (d *Directory) GetFileID() uint64 { return d.info.FileID }

// AppendWriteBuffers requires that no request is running. The result may include nil.
func (d *Directory) AppendWriteBuffers(writeBuffers []*backend.WriteBuffer) []*backend.WriteBuffer {
	for _, t := range d.views {
		for _, observed := range slices.AppendSeq(slices.Clone(t.unlinked), maps.Values(t.objects)) {
			writeBuffers = append(writeBuffers, observed.writeBuffer)
		}
	}
	return writeBuffers
}
