package mount

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// TransactionDirectoryName is the directory of views in the root.
	TransactionDirectoryName = ".txn"
	// maxViewCount bounds the transactions of one mount.
	maxViewCount = 16384
	// maxViewIdleTime is when an abandoned transaction is aborted.
	maxViewIdleTime = 5 * time.Minute
	viewRootMode    = unix.S_IFDIR | 0o700
)

// transactionDirectory is the tree of /.txn. Its children are the roots of the
// views. It is local to the mount, so nothing in it costs a commit.
type transactionDirectory struct {
	volume  *volume
	info    clientcore.Info
	mutex   sync.Mutex
	views   map[string]*transactionTree
	records viewRecords
}

func newTransactionDirectory(v *volume) *transactionDirectory {
	return &transactionDirectory{volume: v, info: newInfo(clientcore.Attributes{
		Mode: unix.S_IFDIR | 0o1777,
	}), views: make(map[string]*transactionTree)}
}

func (d *transactionDirectory) lookup(r *request, at address, _ bool) (entry, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t := d.views[at.key]; t != nil {
		return t.stat(r, address{key: d.volume.prefix})
	}
	return entry{}, unix.ENOENT
}

func (d *transactionDirectory) getDirectory(*request, address) (entry, error) {
	return entry{tree: d, Info: d.info}, nil
}

func (d *transactionDirectory) stat(r *request, at address) (entry, error) {
	return d.getDirectory(r, at)
}

func (d *transactionDirectory) list(*request, address, string, int) (result listing, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, t := range d.views {
		result.entries = append(result.entries, clientcore.ListEntry{Key: name + "/", Info: t.root})
	}
	slices.SortFunc(result.entries, func(a, b clientcore.ListEntry) int { return strings.Compare(a.Key, b.Key) })
	return result, nil
}

func (d *transactionDirectory) add(r *request, at address, attributes clientcore.Attributes, _ []byte) (entry, error) {
	name, isDirectory := strings.CutSuffix(at.key, "/")
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case !isDirectory:
		return entry{}, unix.EPERM
	case d.views[name] != nil:
		return entry{}, unix.EEXIST
	case len(d.views) >= maxViewCount && !d.evictLostView():
		return entry{}, unix.EBUSY
	}
	attributes.Mode = viewRootMode
	t := newTransactionTree(d.volume, name, attributes)
	if err := d.addView(t); err != nil {
		return entry{}, err
	}
	return t.stat(r, address{key: d.volume.prefix})
}

// remove aborts the transaction unless it has committed.
func (d *transactionDirectory) remove(r *request, target *entry) error {
	t := target.tree.(*transactionTree)
	if err := t.lock(r); err != nil {
		return err
	}
	defer t.mutex.unlock()
	t.finish(unix.ECANCELED)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deleteView(t)
	return nil
}

// deleteView frees the name of a finished view. It requires d.mutex.
func (d *transactionDirectory) deleteView(t *transactionTree) {
	if d.views[t.name] == t {
		delete(d.views, t.name)
		d.records.releaseSlot(t.slotIndex)
	}
}

// tryLockIdle locks t.mutex if no call has used the view for maxViewIdleTime.
func (t *transactionTree) tryLockIdle() bool {
	return clock.Now()-time.Duration(t.lastUsedAt.Load()) > maxViewIdleTime && t.mutex.tryLock()
}

// removeIdleViews aborts the open ones, which keep their names until rmdir.
func (d *transactionDirectory) removeIdleViews() {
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
		t.mutex.unlock()
	}
}

// evictLostView deletes the least recently used view if it is lost and idle. It requires d.mutex.
func (d *transactionDirectory) evictLostView() bool {
	oldest := slices.MinFunc(slices.Collect(maps.Values(d.views)), func(a, b *transactionTree) int {
		return cmp.Compare(a.lastUsedAt.Load(), b.lastUsedAt.Load())
	})
	if !oldest.tryLockIdle() {
		return false
	}
	defer oldest.mutex.unlock()
	if oldest.isLost {
		d.deleteView(oldest)
	}
	return oldest.isLost
}

func (*transactionDirectory) open(*request, address, uint32) (descriptor, entry, error) {
	return nil, entry{}, unix.EPERM
}

func (*transactionDirectory) create(*request, address, clientcore.Attributes, uint32) (descriptor, entry, error) {
	return nil, entry{}, unix.EPERM
}

func (*transactionDirectory) readLink(*request, address) ([]byte, error) { return nil, unix.EINVAL }

func (*transactionDirectory) update(*request, address, editor) (entry, error) {
	return entry{}, unix.EPERM
}

func (*transactionDirectory) rename(*request, *entry, *entry, *contention) error { return unix.EPERM }
