package mount

import (
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/internal/clock"
)

const (
	transactionDirectoryName = ".txn"
	// maxViewCount bounds the transactions of one mount.
	maxViewCount = 16384
	// maxViewIdleTime is when an abandoned transaction is removed.
	maxViewIdleTime = 5 * time.Minute
)

// transactionDirectory is the tree of /.txn. Its children are the roots of the
// views. It is local to the mount, so nothing in it costs a commit.
type transactionDirectory struct {
	volume *volume
	info   client.Info
	mutex  sync.Mutex
	views  map[string]*view
}

func newTransactionDirectory(v *volume) *transactionDirectory {
	return &transactionDirectory{volume: v, info: newInfo(client.Attributes{Mode: unix.S_IFDIR | 0o1777}), views: make(map[string]*view)}
}

func (d *transactionDirectory) lookup(r *request, name string, _ bool) (entry, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t := d.views[name]; t != nil {
		return t.stat(r, d.volume.prefix)
	}
	return entry{}, unix.ENOENT
}

func (d *transactionDirectory) getDirectory(*request, string) (entry, error) {
	return entry{tree: d, Info: d.info}, nil
}

func (d *transactionDirectory) stat(r *request, key string) (entry, error) {
	return d.getDirectory(r, key)
}

func (d *transactionDirectory) list(*request, string, string, int) (result listing, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, t := range d.views {
		result.entries = append(result.entries, client.ListEntry{Key: name + "/", Info: t.root})
	}
	slices.SortFunc(result.entries, func(a, b client.ListEntry) int { return strings.Compare(a.Key, b.Key) })
	return result, nil
}

func (d *transactionDirectory) add(r *request, key string, attributes client.Attributes, _ []byte) (entry, error) {
	name, isDirectory := strings.CutSuffix(key, "/")
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case !isDirectory:
		return entry{}, unix.EPERM
	case d.views[name] != nil:
		return entry{}, unix.EEXIST
	case len(d.views) >= maxViewCount:
		return entry{}, unix.EBUSY
	}
	attributes.Mode = unix.S_IFDIR | 0o700
	d.views[name] = newView(d.volume, name, attributes)
	return d.views[name].stat(r, d.volume.prefix)
}

// remove aborts the transaction unless it has committed.
func (d *transactionDirectory) remove(r *request, target *entry) error {
	t := target.tree.(*view)
	if err := t.lock(r); err != nil {
		return err
	}
	defer t.mutex.unlock()
	t.finish(unix.ECANCELED)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.views, t.name)
	return nil
}

func (d *transactionDirectory) removeIdleViews() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, t := range d.views {
		if clock.Now()-time.Duration(t.lastUsedAt.Load()) > maxViewIdleTime && t.mutex.tryLock() {
			t.finish(unix.ECANCELED)
			t.mutex.unlock()
			delete(d.views, name)
		}
	}
}

func (*transactionDirectory) open(*request, string, uint32) (descriptor, entry, error) {
	return nil, entry{}, unix.EPERM
}

func (*transactionDirectory) create(*request, string, client.Attributes, uint32) (descriptor, entry, error) {
	return nil, entry{}, unix.EPERM
}

func (*transactionDirectory) readLink(*request, string) ([]byte, error) { return nil, unix.EINVAL }

func (*transactionDirectory) update(*request, string, editor) (entry, error) {
	return entry{}, unix.EPERM
}

func (*transactionDirectory) rename(*request, *entry, *entry, bool) error { return unix.EPERM }
