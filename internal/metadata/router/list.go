package router

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// A page ends before its limit once it has maxPageSize bytes, or after maxRoundCount rounds.
const maxPageSize, maxRoundCount = 3 << 20, 8

// List implements object.Metadata. The first round is short and completes most
// listings, whatever their limit. Only those that it does not complete queue as long ones.
func (r *Router) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	if request.Limit < 1 || request.Limit > object.MaxListLimit {
		return object.ListPage{}, fmt.Errorf("list limit %d is not in [1, %d]: %w",
			request.Limit, object.MaxListLimit, object.ErrInvalid)
	}
	if err := r.checkSnapshot(request.At); err != nil {
		return object.ListPage{}, err
	}
	if err := r.readLimits.shortListings.Acquire(ctx, 1, maxReadWait); err != nil {
		return object.ListPage{}, err
	}
	first := request
	first.Limit = min(request.Limit, maxShortReadLength)
	page, err := r.listRound(ctx, first, true)
	r.readLimits.shortListings.Release(1)
	if err != nil || !page.HasMore || len(page.Entries) == request.Limit {
		return page, err
	}
	// The first page is dropped, so that a queued listing holds neither memory nor an expiring snapshot.
	isSpread := !slices.ContainsFunc(page.Entries, func(entry object.ListEntry) bool { return entry.IsPrefix })
	if err := r.readLimits.longListings.Acquire(ctx, 1, maxReadWait); err != nil {
		return object.ListPage{}, err
	}
	defer r.readLimits.longListings.Release(1)
	return r.listLongPage(ctx, request, isSpread)
}

func (r *Router) listLongPage(ctx context.Context, request object.ListRequest, isSpread bool) (object.ListPage, error) {
	page, err := r.listRound(ctx, request, isSpread)
	for count := 1; err == nil && page.HasMore && len(page.Entries) < request.Limit && count < maxRoundCount; count++ {
		size := 0
		for index := range page.Entries {
			size += page.Entries[index].GetMemorySize()
		}
		if size >= maxPageSize {
			break
		}
		next := request
		next.After, next.At = page.Entries[len(page.Entries)-1].Key, page.Timestamp
		next.Limit -= len(page.Entries)
		var rest object.ListPage
		rest, err = r.listRound(ctx, next, false)
		if errors.Is(err, object.ErrExpired) {
			return page, nil
		}
		page.Entries, page.HasMore = append(page.Entries, rest.Entries...), rest.HasMore
	}
	return page, err
}

// listRound returns a consistent page of at least one entry, if there is any. isSpread assumes that
// each entry is in one partition, as objects are and common prefixes are not. It changes no result.
func (r *Router) listRound(ctx context.Context, request object.ListRequest, isSpread bool) (object.ListPage, error) {
	newCall := func(partition cluster.Partition, page *executor.PartialPage) *call {
		message := &listRequest{partition, request}
		if isSpread {
			message.Limit = getPartitionLimit(request.Limit, partition.Count)
		}
		c := newReadCall(transport.MethodMetadataList, partition.GetSlots(), message, page)
		if message.Limit > maxShortReadLength {
			c.class, c.hedgeDelay = transport.ClassBulk, timeouts.SlowHedge
		}
		return c
	}
	pages, err := callPartitions(ctx, r, newCall)
	if err == nil && request.At == 0 {
		var isConsistent bool
		request.At, isConsistent = SelectSnapshot(pages)
		if !isConsistent {
			pages, err = callPartitions(ctx, r, newCall)
		}
	}
	if err != nil {
		return object.ListPage{}, err
	}
	return MergePages(pages, request.Limit, request.At), nil
}

// getPartitionLimit returns a partition's mean share of limit keys plus about four standard deviations.
func getPartitionLimit(limit, partitionCount int) int {
	mean := float64(limit) / float64(partitionCount)
	return min(limit, int(mean+4*math.Sqrt(mean))+8)
}

// SelectSnapshot returns a timestamp at which every page is valid or, with
// isConsistent false, the timestamp at which to read them again.
func SelectSnapshot(pages []executor.PartialPage) (timestamp object.Timestamp, isConsistent bool) {
	oldest, newest, unchangedSince := executor.Latest, object.Timestamp(0), object.Timestamp(0)
	for index := range pages {
		page := &pages[index]
		oldest, newest = min(oldest, page.Timestamp), max(newest, page.Timestamp)
		unchangedSince = max(unchangedSince, page.UnchangedSince)
	}
	if unchangedSince <= oldest {
		return oldest, true
	}
	return newest, false
}

// MergePages returns up to limit first entries of pages, with each common prefix once.
// It stops at the end of the first incomplete page, after which keys may be missing.
func MergePages(pages []executor.PartialPage, limit int, timestamp object.Timestamp) object.ListPage {
	merged := object.ListPage{Timestamp: timestamp}
	var entries []*object.ListEntry
	var end string
	for index := range pages {
		page := &pages[index]
		for entryIndex := range page.Entries {
			entries = append(entries, &page.Entries[entryIndex])
		}
		if count := len(page.Entries); page.HasMore && count > 0 && (!merged.HasMore || page.Entries[count-1].Key < end) {
			merged.HasMore, end = true, page.Entries[count-1].Key
		}
	}
	slices.SortFunc(entries, func(a, b *object.ListEntry) int { return strings.Compare(a.Key, b.Key) })
	merged.Entries = slices.Grow(merged.Entries, min(limit, len(entries)))
	for _, entry := range entries {
		switch count := len(merged.Entries); {
		case count > 0 && merged.Entries[count-1].Key == entry.Key:
			if entry.Version != 0 {
				merged.Entries[count-1] = *entry
			}
		case count == limit || merged.HasMore && entry.Key > end:
			merged.HasMore = true
			return merged
		default:
			merged.Entries = append(merged.Entries, *entry)
		}
	}
	return merged
}
