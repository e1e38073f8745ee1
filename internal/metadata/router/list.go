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
	// The first page is dropped, so that a queued listing holds no memory.
	isSpread := !slices.ContainsFunc(page.Entries, func(entry object.ListEntry) bool { return entry.IsPrefix })
	snapshot := page.Timestamp
	if err := r.readLimits.longListings.Acquire(ctx, 1, maxReadWait); err != nil {
		return object.ListPage{}, err
	}
	defer r.readLimits.longListings.Release(1)
	return r.repeatListing(ctx, request, snapshot, isSpread)
}

// repeatListing reads at snapshot, that of the first round, unless it has expired. It is valid for the
// whole prefix, and a later one would wait until the writes since then are stable.
func (r *Router) repeatListing(
	ctx context.Context, request object.ListRequest, snapshot object.Timestamp, isSpread bool,
) (object.ListPage, error) {
	repeated := request
	repeated.At = snapshot
	page, err := r.listLongPage(ctx, repeated, isSpread)
	if request.At == 0 && errors.Is(err, object.ErrExpired) {
		return r.listLongPage(ctx, request, isSpread)
	}
	return page, err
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
	var resumeKey string
	newCall := func(partition cluster.Partition, page *executor.PartialPage) *call {
		message := &listRequest{partition, request, resumeKey}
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
	for ; err == nil; pages, err = callPartitions(ctx, r, newCall) {
		if page := MergePages(pages, request.Limit, request.At); len(page.Entries) > 0 || !page.HasMore {
			return page, nil
		}
		resumeKey = GetResumeKey(pages)
	}
	return object.ListPage{}, err
}

// GetResumeKey returns the lowest ResumeKey of pages, or "" if none has one.
func GetResumeKey(pages []executor.PartialPage) (lowest string) {
	for index := range pages {
		if key := pages[index].ResumeKey; key != "" && (lowest == "" || key < lowest) {
			lowest = key
		}
	}
	return lowest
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
// It stops at the end of the first incomplete page, after which keys may be missing. A result with
// HasMore and no entry means that the pages must be read again from GetResumeKey.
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
	hasEnd := merged.HasMore
	if resumeKey := GetResumeKey(pages); resumeKey != "" {
		merged.HasMore, entries = true, slices.DeleteFunc(entries, func(entry *object.ListEntry) bool { return entry.Key >= resumeKey })
	}
	slices.SortFunc(entries, func(a, b *object.ListEntry) int { return strings.Compare(a.Key, b.Key) })
	merged.Entries = slices.Grow(merged.Entries, min(limit, len(entries)))
	for _, entry := range entries {
		switch count := len(merged.Entries); {
		case count > 0 && merged.Entries[count-1].Key == entry.Key:
			if entry.Version != 0 {
				merged.Entries[count-1] = *entry
			}
		case count == limit || hasEnd && entry.Key > end:
			merged.HasMore = true
			return merged
		default:
			merged.Entries = append(merged.Entries, *entry)
		}
	}
	return merged
}
