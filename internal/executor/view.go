package executor

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"github.com/google/btree"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// keyIndex orders the modified entries by key. Opening a view brings it up to
// date, so a partition that nobody lists does not pay for it.
type keyIndex struct {
	// mutex is taken before Executor.mutex.
	mutex sync.Mutex
	// tree holds the first count entries of table.modified.
	tree  *btree.BTreeG[*entry]
	count int
}

func newEntryTree() *btree.BTreeG[*entry] {
	const degree = 16
	return btree.NewG(degree, func(a, b *entry) bool { return a.key < b.key })
}

// view is the partition at one applied timestamp: a snapshot of the store, and
// the entries that may differ from it. The entries keep changing, so a walk is
// valid only if timestamp is still retained at its end, or if openFrozenView returned it.
type view struct {
	executor  *Executor
	timestamp object.Timestamp
	entries   *btree.BTreeG[*entry]
	snapshot  Snapshot
}

// openView opens the view at timestamp at, or at the applied one for Latest.
func (e *Executor) openView(at object.Timestamp) (*view, error) {
	e.index.mutex.Lock()
	e.mutex.Lock()
	v, modified := &view{executor: e, timestamp: min(at, e.applied.Get())}, e.table.modified
	e.mutex.Unlock()
	for _, added := range modified[e.index.count:] {
		e.index.tree.ReplaceOrInsert(added)
	}
	v.entries, e.index.count = e.index.tree.Clone(), len(modified)
	e.index.mutex.Unlock()
	var err error
	if v.snapshot, err = e.config.Store.NewSnapshot(); err != nil {
		return nil, e.wrapReadError(err)
	}
	return v, nil
}

func (v *view) checkRetained() error {
	v.executor.mutex.Lock()
	defer v.executor.mutex.Unlock()
	return v.executor.checkRetained(v.timestamp)
}

func (v *view) readEntry(n *entry) (*object.Record, object.Timestamp) {
	v.executor.mutex.Lock()
	defer v.executor.mutex.Unlock()
	return n.findRecord(v.timestamp)
}

// openFrozenView opens a view that stays valid for as long as it is open.
func (e *Executor) openFrozenView(at object.Timestamp) (*view, error) {
	v, err := e.openView(at)
	if err != nil {
		return nil, err
	}
	frozen := newEntryTree()
	v.entries.Ascend(func(n *entry) bool {
		record, _ := v.readEntry(n)
		frozen.ReplaceOrInsert(&entry{key: n.key, base: record})
		return true
	})
	if err := v.checkRetained(); err != nil {
		v.snapshot.Close()
		return nil, err
	}
	v.entries = frozen
	return v, nil
}

// seekEntry returns the first entry from key start, or nil.
func (v *view) seekEntry(start string) (found *entry) {
	v.entries.AscendGreaterOrEqual(&entry{key: start}, func(n *entry) bool {
		found = n
		return false
	})
	return found
}

// decodeTransientRecord decodes data that the caller is about to reuse.
func decodeTransientRecord(data []byte, withValue bool) (*object.Record, error) {
	if withValue {
		return decodeRecord(bytes.Clone(data))
	}
	record := new(object.Record)
	err := decodeStored(data, record)
	record.Value = nil
	return record, err
}

// walk visits the objects under prefix from key start. visit returns the key
// from which to go on, or "" to stop. walk returns the highest version that may
// not be stable among those that it saw, deletions included.
func (v *view) walk(prefix, start string, withValues bool, visit func(string, *object.Record) string) (seen object.Timestamp, err error) {
	end := object.GetPrefixEnd(prefix)
	upper := []byte(object.GetPrefixEnd(recordPrefix + prefix))
	err = v.snapshot.Read(getStoreKey(recordPrefix, prefix), upper, func(iterator Iterator) error {
		next := max(start, prefix)
		item, isValid := v.seekEntry(next), iterator.SeekGE(getStoreKey(recordPrefix, next))
		getStoredKey := func() []byte { return iterator.Key()[len(recordPrefix):] }
		for {
			var key string
			var record *object.Record
			switch {
			case item != nil && (end == "" || item.key < end) && (!isValid || item.key <= string(getStoredKey())):
				var version object.Timestamp
				record, version = v.readEntry(item)
				key, seen = item.key, max(seen, version)
			case isValid:
				key = string(getStoredKey())
				if record, err = decodeTransientRecord(iterator.Value(), withValues); err != nil {
					return err
				}
			default:
				return nil
			}
			if record == nil {
				next = key + "\x00"
			} else if next = visit(key, record); next == "" {
				return nil
			}
			if item != nil && item.key < next {
				item = v.seekEntry(next)
			}
			if isValid && string(getStoredKey()) < next {
				if isValid = iterator.Next(); isValid && string(getStoredKey()) < next {
					isValid = iterator.SeekGE(getStoreKey(recordPrefix, next))
				}
			}
		}
	})
	return seen, err
}

// PartialPage is one partition's share of a listing.
type PartialPage struct {
	object.ListPage
	// UnchangedSince is a timestamp from which the whole prefix is the same as at
	// Timestamp. Pages whose intervals overlap form one snapshot.
	UnchangedSince object.Timestamp
}

// Code implements codec.Message.
func (p *PartialPage) Code(c *codec.Coder) {
	p.ListPage.Code(c)
	codec.Uint(c, &p.UnchangedSince)
}

const (
	// changeLookback bounds the search for a prefix's last change.
	changeLookback      = 200 * time.Millisecond
	maxListAttemptCount = 3
)

// List calls done with the partition's first entries for request. spawn runs
// the part that may read many records.
func (e *Executor) List(request object.ListRequest, reported object.Timestamp, spawn func(func()), done func(PartialPage, error)) {
	at, barrier := request.At, request.At
	if at == 0 {
		e.mutex.Lock()
		at, barrier = Latest, e.pending.getPrefixBarrier(request.Prefix, reported)
		e.mutex.Unlock()
	}
	e.applied.Wait(barrier, func(err error) {
		if err != nil {
			done(PartialPage{}, err)
			return
		}
		spawn(func() {
			page, seen, err := e.readPage(&request, at)
			// Under pressure the history can be shorter than one read.
			for count := 1; at == Latest && errors.Is(err, object.ErrExpired) && count < maxListAttemptCount; count++ {
				page, seen, err = e.readPage(&request, at)
			}
			if err != nil {
				done(PartialPage{}, err)
				return
			}
			e.config.Stable.Wait(seen, func(err error) { done(page, err) })
		})
	})
}

func (e *Executor) readPage(request *object.ListRequest, at object.Timestamp) (page PartialPage, seen object.Timestamp, err error) {
	v, err := e.openView(at)
	if err != nil {
		return page, 0, err
	}
	defer v.snapshot.Close()
	page.Timestamp, page.UnchangedSince = v.timestamp, v.timestamp
	if at == Latest {
		lookback := min(v.timestamp, v.timestamp.Add(-changeLookback))
		e.executionMutex.Lock()
		page.UnchangedSince = max(lookback, e.execution.journal.findLastChange(request.Prefix, lookback, v.timestamp))
		e.executionMutex.Unlock()
	}
	start := request.After + "\x00"
	if prefix, isFolded := request.GetCommonPrefix(request.After); isFolded {
		if start = object.GetPrefixEnd(prefix); start == "" {
			return page, 0, v.checkRetained()
		}
	}
	seen, err = v.walk(request.Prefix, start, false, func(key string, record *object.Record) string {
		if page.HasMore = len(page.Entries) == request.Limit; page.HasMore {
			return ""
		}
		entry, next := object.ListEntry{Key: key, Info: record.Info}, key+"\x00"
		if prefix, isFolded := request.GetCommonPrefix(key); isFolded {
			if entry.IsPrefix, next = true, object.GetPrefixEnd(prefix); prefix != key {
				entry.Key, entry.Info = prefix, object.Info{}
			}
		}
		page.Entries = append(page.Entries, entry)
		return next
	})
	if err != nil {
		return page, 0, e.wrapReadError(err)
	}
	return page, seen, v.checkRetained()
}
