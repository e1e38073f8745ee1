package executor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

// A page's ID holds the timestamp of the checkpoint that wrote it, then its number in
// that checkpoint, and in the last byte the slot group of its object.

var errMissingPage = fmt.Errorf("a page of an extent tree is missing: %w", object.ErrCorrupt)

func getPageKey(prefix string, id object.PageID) []byte {
	key := append(make([]byte, 0, len(prefix)+binary.Size(id[:])), prefix...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, id[0]), id[1])
}

func getPageSlots(storeKey []byte) cluster.SlotSet { return 1 << storeKey[len(storeKey)-1] }

// pageLoader is an object.PageLoader on a function like Store.Get.
type pageLoader func(key []byte) ([]byte, error)

func (get pageLoader) LoadPage(id object.PageID) (*object.Page, error) {
	data, err := get(getPageKey(pagePrefix, id))
	if err != nil {
		return nil, err
	}
	if data == nil {
		return nil, fmt.Errorf("page %x: %w", id, errMissingPage)
	}
	page := new(object.Page)
	_, err = decodeStoredValue(data, page)
	return page, err
}

func newSnapshotLoader(snapshot Snapshot) pageLoader {
	return func(key []byte) (value []byte, err error) {
		err = snapshot.Read(key, nil, func(iterator Iterator) error {
			if iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key) {
				value = bytes.Clone(iterator.Value())
			}
			return nil
		})
		return value, err
	}
}

// LoadPage implements object.PageLoader. A checkpoint deletes only pages that no revision
// above the floor has, so a task finds all of its own.
func (t *task) LoadPage(id object.PageID) (*object.Page, error) {
	return pageLoader(t.executor.config.Store.Get).LoadPage(id)
}

// HandleReadError implements object.ReadErrorHandler.
func (t *task) HandleReadError(err error) { t.executor.execution.err = t.executor.wrapReadError(err) }

// pageBatch is the object.PageStore of one checkpoint.
type pageBatch struct {
	pageLoader
	timestamp object.Timestamp
	// group is the slot group of the object whose pages are being added.
	group  uint8
	pairs  []Pair
	buffer []byte
	values arena
	// hasShareCounts is false if no page of the store has several references.
	hasShareCounts bool
}

// shareCount is the value under shareCountPrefix.
type shareCount int64

func (s *shareCount) Code(c *codec.Coder) { codec.Int(c, s) }

func (b *pageBatch) GetShareCount(id object.PageID) (int64, error) {
	if !b.hasShareCounts {
		return 0, nil
	}
	var count shareCount
	data, err := b.pageLoader(getPageKey(shareCountPrefix, id))
	if err == nil && data != nil {
		_, err = decodeStoredValue(data, &count)
	}
	return int64(count), err
}

func (b *pageBatch) SetShareCount(id object.PageID, count int64) {
	pair := Pair{Key: getPageKey(shareCountPrefix, id)}
	if count > 0 {
		pair.Value = encodeStoredValue(nil, new(shareCount(count)), false)
	}
	b.pairs = append(b.pairs, pair)
}

func (b *pageBatch) AddPage(page *object.Page) object.PageID {
	id := object.PageID{uint64(b.timestamp), uint64(len(b.pairs))<<8 | uint64(b.group)}
	b.buffer = encodeStoredValue(b.buffer, page, false)
	b.pairs = append(b.pairs, Pair{getPageKey(pagePrefix, id), copyBytes(&b.values, "", b.buffer)})
	return id
}

func (b *pageBatch) DeletePage(id object.PageID) {
	b.pairs = append(b.pairs, Pair{Key: getPageKey(pagePrefix, id)})
}

// treeCheckpoint collects the changes to extent trees in one checkpoint.
type treeCheckpoint struct {
	executor *Executor
	batch    pageBatch
	writer   object.TreeWriter
}

func (e *Executor) newTreeCheckpoint() *treeCheckpoint {
	c := &treeCheckpoint{executor: e, batch: pageBatch{pageLoader: e.config.Store.Get, timestamp: e.maintenance.floor}}
	c.writer.Store = &c.batch
	return c
}

// addEntry adds the page writes of a dirty entry, and returns its base as the store will hold it.
func (c *treeCheckpoint) addEntry(n *entry) (*object.Record, error) {
	previous, next := c.executor.maintenance.storedTrees[n], n.base.GetTree()
	if previous == nil && next == nil {
		return n.base, nil
	}
	c.batch.group = c.executor.getGroup(n.key)
	stored, err := c.writer.ReplaceTree(previous, next)
	if stored == nil {
		return n.base, err
	}
	record := *n.base
	record.Tree = stored
	return &record, err
}

// deleteUnusedPages follows the last addEntry. Pages are shared only by versions that a policy has retained.
func (c *treeCheckpoint) deleteUnusedPages() error {
	c.batch.hasShareCounts = c.executor.policies.getAt(Latest) != nil
	return c.writer.Finish()
}

// releasePages frees the memory of the pages once the store holds the checkpoint.
func (c *treeCheckpoint) releasePages() {
	m := &c.executor.maintenance
	m.pageMutex.Lock()
	defer m.pageMutex.Unlock()
	c.writer.ReleasePages()
	m.storedTrees = nil
}

// openScanSnapshot opens a frozen partition snapshot whose trees stay readable through its snapshot.
func (e *Executor) openScanSnapshot(prefix string, at object.Timestamp) (*partitionSnapshot, error) {
	e.maintenance.pageMutex.RLock()
	defer e.maintenance.pageMutex.RUnlock()
	v, err := e.openFrozenSnapshot(prefix, at)
	if err != nil {
		return nil, err
	}
	v.entries.Ascend(func(n *entry) bool {
		if n.base.GetTree() != nil {
			n.base = new(*n.base)
			n.base.Tree = n.base.Tree.PinPages()
		}
		return true
	})
	return v, nil
}

// QueryExtents answers query, whose Revision must be applied. It may read the disk.
func (e *Executor) QueryExtents(query *object.ExtentQuery) (object.ExtentPage, error) {
	// A checkpoint may delete the pages of a record that has been replaced since it was found.
	for failedRevision := object.Timestamp(0); ; {
		record, err := e.findQueriedRecord(query)
		if err != nil {
			return object.ExtentPage{}, err
		}
		reader := object.TreeReader{Loader: pageLoader(e.config.Store.Get)}
		page, err := reader.QueryExtents(record, query)
		if reader.Err == nil {
			return page, err
		}
		if !errors.Is(err, errMissingPage) || record.Revision == failedRevision {
			return object.ExtentPage{}, e.wrapReadError(err)
		}
		failedRevision = record.Revision
	}
}

// findQueriedRecord prefers the latest layout of the version, whose blocks stay longest.
func (e *Executor) findQueriedRecord(query *object.ExtentQuery) (*object.Record, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	found, err := e.loadEntry(query.Key)
	if err != nil {
		return nil, err
	}
	queried, err := e.readRevision(found, Latest)
	if err != nil || query.Version == 0 || queried.record.GetVersion() == query.Version {
		return queried.record, err
	}
	queried, err = e.readRevision(found, query.Revision)
	if err != nil || !e.policies.getAt(Latest).RetainsAnything() {
		return queried.record, err
	}
	found, err = e.loadEntry(object.GetRetainedKey(query.Key, query.Version))
	if err != nil {
		return nil, err
	}
	retained, err := e.readRevision(found, Latest)
	return cmp.Or(retained.record, queried.record), err
}
