package executor

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// PartialPage is one partition's share of a listing. With HasMore it has at least one entry.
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
	// changeLookback bounds how much older than a page the snapshot of a listing may be.
	changeLookback      = 200 * time.Millisecond
	maxListAttemptCount = 3
	// A page ends once its entries take minPageSize plus pageSizePerEntry for each
	// one requested, or their objects may have had maxListedContentSize inline bytes.
	minPageSize, pageSizePerEntry = 16 << 10, 384
	maxListedContentSize          = 64 << 20
)

// List calls done with the partition's first entries for request. spawn runs
// the part that may read many records.
func (e *Executor) List(
	request object.ListRequest, reported object.Timestamp, spawn func(func()), done func(PartialPage, error),
) {
	at := cmp.Or(request.At, Latest)
	read := newStableRead(e, spawn, done, func() (PartialPage, object.Timestamp, error) {
		page, seen, err := e.readListPage(&request, at)
		// Under pressure the history can be shorter than one read.
		for count := 1; at == Latest && errors.Is(err, object.ErrExpired) && count < maxListAttemptCount; count++ {
			page, seen, err = e.readListPage(&request, at)
		}
		return page, seen, err
	})
	if at != Latest {
		e.WaitForSnapshot(at, reported, read)
		return
	}
	isListed := func(change cachelease.Change) bool { return strings.HasPrefix(change.Key, request.Prefix) }
	e.applied.Wait(e.findBarrier(reported, isListed), read)
}

// findUnchangedSince returns PartialPage.UnchangedSince for the applied timestamp at.
func (e *Executor) findUnchangedSince(prefix string, at object.Timestamp) object.Timestamp {
	lookback := at.Add(-changeLookback)
	e.executionMutex.Lock()
	defer e.executionMutex.Unlock()
	return min(max(lookback, e.execution.prefixes.changes.findLastVersion(prefix, lookback)), at)
}

func (e *Executor) readListPage(
	request *object.ListRequest, at object.Timestamp,
) (page PartialPage, seen object.Timestamp, err error) {
	v, err := e.openPartitionSnapshot(at)
	if err != nil {
		return page, 0, err
	}
	defer v.snapshot.Close()
	page.Timestamp, page.UnchangedSince = v.timestamp, v.timestamp
	if at == Latest {
		page.UnchangedSince = e.findUnchangedSince(request.Prefix, v.timestamp)
	}
	start := request.After + "\x00"
	if prefix, isFolded := request.GetCommonPrefix(request.After); isFolded {
		start = object.GetPrefixEnd(prefix)
	}
	if start == "" {
		return page, 0, v.checkRetained()
	}
	freeSize, contentSize := minPageSize+pageSizePerEntry*request.Limit, int64(0)
	seen, err = v.walkListing(request.Prefix, start, func(key string, record *object.Record) string {
		page.HasMore = len(page.Entries) == request.Limit || freeSize <= 0 || contentSize >= maxListedContentSize
		if page.HasMore {
			return ""
		}
		entry, next := object.ListEntry{Key: key, Info: record.Info}, key+"\x00"
		if prefix, isFolded := request.GetCommonPrefix(key); isFolded {
			entry.IsPrefix, next = true, object.GetPrefixEnd(prefix)
			if prefix != key {
				// The copy keeps the rest of a long key from staying in memory.
				entry.Key, entry.Info = strings.Clone(prefix), object.Info{}
			}
		}
		page.Entries = append(page.Entries, entry)
		// A folded entry costs as much to read as the object that it stands for.
		freeSize -= (&object.ListEntry{Key: key, Info: record.Info}).GetMemorySize()
		contentSize += min(record.Size, object.MaxInlineSize)
		return next
	})
	return page, seen, err
}
