package executor

import (
	"time"

	"github.com/google/btree"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// view is the partition at one applied timestamp, for as long as it is open.
type view struct {
	timestamp object.Timestamp
	overlay   *btree.BTreeG[*revision]
	snapshot  Snapshot
}

// openView opens the view at timestamp at, or at the applied one for Latest.
func (e *Executor) openView(at object.Timestamp) (*view, error) {
	e.mutex.Lock()
	v := &view{timestamp: min(at, e.applied.Get()), overlay: e.overlay.tree.Clone()}
	e.mutex.Unlock()
	var err error
	if v.snapshot, err = e.config.Store.NewSnapshot(); err != nil {
		return nil, e.wrapReadError(err)
	}
	e.mutex.Lock()
	err = e.checkRetained(v.timestamp)
	e.mutex.Unlock()
	if err != nil {
		v.snapshot.Close()
		return nil, err
	}
	return v, nil
}

// walk visits the objects under prefix from key start. visit returns the key
// from which to go on, or "" to stop. walk returns the highest version that it
// saw in the overlay, deletions included.
func (v *view) walk(prefix, start string, withValues bool, visit func(string, *object.Record) string) (seen object.Timestamp, err error) {
	end := object.GetPrefixEnd(prefix)
	upper := []byte(object.GetPrefixEnd(recordPrefix + prefix))
	err = v.snapshot.Read(getStoreKey(recordPrefix, prefix), upper, func(iterator Iterator) error {
		next := max(start, prefix)
		item, isValid := seekRevision(v.overlay, next, v.timestamp), iterator.SeekGE(getStoreKey(recordPrefix, next))
		getStoredKey := func() []byte { return iterator.Key()[len(recordPrefix):] }
		for {
			var key string
			var record *object.Record
			switch {
			case item != nil && (end == "" || item.key < end) && (!isValid || item.key <= string(getStoredKey())):
				key, record, seen = item.key, item.record, max(seen, item.getVersion())
			case isValid:
				key = string(getStoredKey())
				if record, err = decodeRecord(iterator.Value(), withValues); err != nil {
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
				item = seekRevision(v.overlay, next, v.timestamp)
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

// changeLookback bounds the search for a prefix's last change.
const changeLookback = 200 * time.Millisecond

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
			return page, 0, nil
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
	return page, seen, nil
}
