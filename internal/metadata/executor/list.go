package executor

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// PartialPage is one partition's share of a listing. With HasMore it has at least one entry.
type PartialPage struct {
	object.ListPage
	// UnchangedSince is a timestamp from which the whole prefix is the same as at
	// Timestamp. Pages whose intervals overlap form one snapshot.
	UnchangedSince object.Timestamp
	// ResumeKey, unless it is empty, is where the search of a past state has stopped. Entries may then
	// be empty or exceed the limit, and are complete below that key.
	ResumeKey string
}

// Code implements codec.Message.
func (p *PartialPage) Code(c *codec.Coder) {
	p.ListPage.Code(c)
	codec.Uint(c, &p.UnchangedSince)
	if c.Includes(protocol.V6) {
		codec.String(c, &p.ResumeKey)
	}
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
// the part that may read many records. resumeKey is empty, or that of a page without entries for the same request.
func (e *Executor) List(
	request object.ListRequest, resumeKey string, reported object.Timestamp, spawn func(func()), done func(PartialPage, error),
) {
	at := cmp.Or(request.At, Latest)
	read := newStableRead(e, spawn, done, func() (PartialPage, object.Timestamp, error) {
		page, seen, err := e.readListPage(&request, at)
		// Under pressure the history can be shorter than one read.
		for count := 1; at == Latest && errors.Is(err, object.ErrExpired) && count < maxListAttemptCount; count++ {
			page, seen, err = e.readListPage(&request, at)
		}
		if at != Latest && errors.Is(err, object.ErrExpired) {
			return e.readPastListPage(&request, resumeKey)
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
	start := getNextKey(request, request.After)
	if start == "" {
		return page, 0, v.checkRetained()
	}
	builder := newPageBuilder(request)
	seen, err = v.walkListing(request.Prefix, start, func(key string, record *object.Record) string {
		if object.IsRetainedKey(key) && !object.IsRetainedKey(request.Prefix) {
			return retainedKeysEnd
		}
		page.HasMore = builder.isFull()
		if page.HasMore {
			return ""
		}
		return builder.addObject(key, &record.Info)
	})
	page.Entries = builder.entries
	return page, seen, err
}

// retainedKeysEnd is where a listing continues that has met a retained version.
var retainedKeysEnd = object.GetPrefixEnd(object.RetainedPrefix)

// getNextKey returns the first key that does not belong to the entry of key, or "" if there is none.
func getNextKey(request *object.ListRequest, key string) string {
	if prefix, isFolded := request.GetCommonPrefix(key); isFolded {
		return object.GetPrefixEnd(prefix)
	}
	return key + "\x00"
}

// pageBuilder collects the entries of one page.
type pageBuilder struct {
	request     *object.ListRequest
	entries     []object.ListEntry
	freeSize    int
	contentSize int64
}

func newPageBuilder(request *object.ListRequest) pageBuilder {
	return pageBuilder{request: request, freeSize: minPageSize + pageSizePerEntry*request.Limit}
}

func (b *pageBuilder) isFull() bool {
	return len(b.entries) == b.request.Limit || b.freeSize <= 0 || b.contentSize >= maxListedContentSize
}

// addObject adds the entry of an object, and returns getNextKey of it.
func (b *pageBuilder) addObject(key string, info *object.Info) string {
	entry := object.ListEntry{Key: key, Info: *info}
	// A folded entry costs as much to read as the object that it stands for.
	b.freeSize -= entry.GetMemorySize()
	b.contentSize += min(info.Size, object.MaxInlineSize)
	if prefix, isFolded := b.request.GetCommonPrefix(key); isFolded {
		entry.IsPrefix = true
		if prefix != key {
			// The copy keeps the rest of a long key from staying in memory.
			entry.Key, entry.Info = strings.Clone(prefix), object.Info{}
		}
	}
	b.entries = append(b.entries, entry)
	return getNextKey(b.request, key)
}
