package clientcore

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
)

// listingCursor walks the objects under a prefix, without the internal ones, and fetches pages ahead of its user.
type listingCursor struct {
	// pages is nil for an empty listing.
	pages   <-chan []ListEntry
	entries []ListEntry
	// err is set before pages is closed.
	err error
}

// startListing returns a cursor that works until ctx ends. A nil state is empty.
func startListing(ctx context.Context, state *Snapshot, prefix string) *listingCursor {
	if state == nil {
		return new(listingCursor)
	}
	pages := make(chan []ListEntry, 1)
	cursor := &listingCursor{pages: pages}
	go func() {
		defer close(pages)
		request := ListRequest{Prefix: prefix, Limit: MaxListLimit}
		for page := (ListPage{HasMore: true}); page.HasMore; {
			cursor.err = retryThroughOutage(ctx, func() (err error) {
				page, err = state.List(ctx, request)
				return err
			})
			if cursor.err != nil || len(page.Entries) == 0 {
				return
			}
			request.After = page.Entries[len(page.Entries)-1].Key
			select {
			case pages <- slices.DeleteFunc(page.Entries, func(entry ListEntry) bool { return strings.HasPrefix(entry.Key, ReservedPrefix) }):
			case <-ctx.Done():
				cursor.err = ctx.Err()
				return
			}
		}
	}()
	return cursor
}

// peekEntry returns the next entry, or nil after the last.
func (c *listingCursor) peekEntry() (*ListEntry, error) {
	for len(c.entries) == 0 {
		if c.pages == nil {
			return nil, nil
		}
		entries, isOpen := <-c.pages
		if !isOpen {
			return nil, c.err
		}
		c.entries = entries
	}
	return &c.entries[0], nil
}

// takeEntry returns the result of peekEntry, and moves past it.
func (c *listingCursor) takeEntry() (key string, info Info) {
	entry := &c.entries[0]
	c.entries = c.entries[1:]
	return entry.Key, entry.Info
}

// ListingPair describes a key in two states. An Info is zero if its state lacks the key.
type ListingPair struct {
	Key           string
	First, Second Info
	// NextFirstKey is the lowest key of the first state that is not below Key, or "".
	NextFirstKey string
}

// CompareListings yields each key under prefix that either state has, in order and without the internal
// ones, and stops after an error. A nil state is empty. Each pair is valid until the next.
func CompareListings(ctx context.Context, first, second *Snapshot, prefix string) iter.Seq2[*ListingPair, error] {
	return func(yield func(*ListingPair, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		firstCursor, secondCursor := startListing(ctx, first, prefix), startListing(ctx, second, prefix)
		for pair := new(ListingPair); ; *pair = (ListingPair{}) {
			a, firstErr := firstCursor.peekEntry()
			b, secondErr := secondCursor.peekEntry()
			if err := cmp.Or(firstErr, secondErr); err != nil {
				yield(nil, err)
				return
			}
			if a != nil {
				pair.NextFirstKey = a.Key
			}
			if a != nil && (b == nil || a.Key <= b.Key) {
				pair.Key, pair.First = firstCursor.takeEntry()
			}
			if b != nil && (a == nil || b.Key <= a.Key) {
				pair.Key, pair.Second = secondCursor.takeEntry()
			}
			if a == nil && b == nil || !yield(pair, nil) {
				return
			}
		}
	}
}
