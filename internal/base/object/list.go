package object

import (
	"context"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
)

// ListRequest selects one page of keys in byte order.
type ListRequest struct {
	Prefix string
	// After excludes the keys and common prefixes up to and including it.
	After string
	// Delimiter, if set, folds the keys that contain it after Prefix into one
	// entry for their common prefix.
	Delimiter string
	// Limit is the largest number of entries, from 1 to MaxListLimit.
	Limit int
	// At is a snapshot to read; zero reads the current state.
	At Timestamp
}

// Code implements codec.Message.
func (r *ListRequest) Code(c *codec.Coder) {
	codec.String(c, &r.Prefix)
	codec.String(c, &r.After)
	codec.String(c, &r.Delimiter)
	codec.Int(c, &r.Limit)
	codec.Uint(c, &r.At)
}

// GetCommonPrefix returns the entry that key folds into, if it does.
func (r *ListRequest) GetCommonPrefix(key string) (string, bool) {
	if r.Delimiter == "" || !strings.HasPrefix(key, r.Prefix) {
		return "", false
	}
	index := strings.Index(key[len(r.Prefix):], r.Delimiter)
	if index < 0 {
		return "", false
	}
	return key[:len(r.Prefix)+index+len(r.Delimiter)], true
}

// ListEntry is an object or a common prefix.
type ListEntry struct {
	Key string
	// IsPrefix marks a common prefix. Info then describes the object with that
	// exact key, such as a directory marker, and is zero if there is none.
	IsPrefix bool
	Info
}

// Code implements codec.Message.
func (e *ListEntry) Code(c *codec.Coder) {
	codec.String(c, &e.Key)
	codec.Bool(c, &e.IsPrefix)
	e.Info.Code(c)
}

// GetMemorySize estimates the heap bytes of the entry.
func (e *ListEntry) GetMemorySize() int {
	const entryOverhead, attributeOverhead = 128, 40
	return entryOverhead + len(e.Key) + attributeOverhead*len(e.Extended) + e.GetExtendedSize()
}

// ListPage is a consistent page of a listing.
type ListPage struct {
	Entries []ListEntry
	// HasMore says that a request after the last entry may return more.
	HasMore bool
	// Timestamp is the snapshot that was read. It suits IfPrefixUnchanged and At.
	Timestamp Timestamp
}

// Code implements codec.Message.
func (p *ListPage) Code(c *codec.Coder) {
	codec.Messages(c, &p.Entries)
	codec.Bool(c, &p.HasMore)
	codec.Uint(c, &p.Timestamp)
}

// ListPrefix returns all entries under prefix at one timestamp. It is for prefixes with a bounded number of keys.
func ListPrefix(ctx context.Context, metadata Metadata, prefix string) (entries []ListEntry, _ error) {
	for request := (ListRequest{Prefix: prefix, Limit: MaxListLimit}); ; {
		page, err := metadata.List(ctx, request)
		if err != nil {
			return nil, err
		}
		entries = append(entries, page.Entries...)
		if !page.HasMore || len(page.Entries) == 0 {
			return entries, nil
		}
		request.After, request.At = entries[len(entries)-1].Key, page.Timestamp
	}
}
