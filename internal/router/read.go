package router

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

func newReadCall(method transport.Method, slots cluster.SlotSet, request, response codec.Message) *call {
	return &call{
		method: method, class: transport.ClassRequest, slots: slots,
		hedgeDelay: readHedgeDelay, timeout: requestTimeout, request: request, accept: decodeInto(response),
	}
}

// GetSnapshot implements object.Metadata.
func (r *Router) GetSnapshot(ctx context.Context) (object.Timestamp, error) {
	if local := r.getReplica(); local != nil {
		if timestamp, err := local.GetSnapshot(); err == nil {
			return timestamp, nil
		}
	}
	var response snapshotResponse
	_, err := r.route(ctx, &call{
		method: methodGetSnapshot, class: transport.ClassRequest, hedgeDelay: readHedgeDelay, timeout: requestTimeout,
		request: &codec.Empty{}, accept: decodeInto(&response),
	})
	return response.Timestamp, err
}

// GetUsage implements object.Metadata.
func (r *Router) GetUsage(ctx context.Context, index int) (usage object.Usage, err error) {
	partition, err := r.getPartition(index)
	if err == nil {
		_, err = r.route(ctx, newReadCall(methodGetUsage, partition.GetSlots(), &usageRequest{Partition: partition}, &usage))
	}
	return usage, err
}

func (r *Router) getPartition(index int) (cluster.Partition, error) {
	count, err := r.getPartitionCount()
	if err == nil && (index < 0 || index >= count) {
		err = fmt.Errorf("partition %d is not in [0, %d): %w", index, count, object.ErrInvalid)
	}
	return cluster.Partition{Index: index, Count: count}, err
}

// List implements object.Metadata.
func (r *Router) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	if request.Limit < 1 || request.Limit > object.MaxListLimit {
		return object.ListPage{}, fmt.Errorf("list limit %d is not in [1, %d]: %w", request.Limit, object.MaxListLimit, object.ErrInvalid)
	}
	pages, err := r.listPartitions(ctx, request)
	if err == nil && request.At == 0 {
		var isConsistent bool
		if request.At, isConsistent = SelectSnapshot(pages); !isConsistent {
			pages, err = r.listPartitions(ctx, request)
		}
	}
	if err != nil {
		return object.ListPage{}, err
	}
	return MergePages(pages, request.Limit, request.At), nil
}

func (r *Router) listPartitions(ctx context.Context, request object.ListRequest) ([]executor.PartialPage, error) {
	partitionCount, err := r.getPartitionCount()
	if err != nil {
		return nil, err
	}
	pages := make([]executor.PartialPage, partitionCount)
	group, ctx := errgroup.WithContext(ctx)
	for index := range pages {
		group.Go(func() error {
			partition := cluster.Partition{Index: index, Count: partitionCount}
			_, err := r.route(ctx, newReadCall(methodList, partition.GetSlots(), &listRequest{partition, request}, &pages[index]))
			return err
		})
	}
	return pages, group.Wait()
}

// SelectSnapshot returns a timestamp at which every page is valid or, with
// isConsistent false, the timestamp at which to read them again.
func SelectSnapshot(pages []executor.PartialPage) (timestamp object.Timestamp, isConsistent bool) {
	oldest, newest, unchangedSince := executor.Latest, object.Timestamp(0), object.Timestamp(0)
	for index := range pages {
		page := &pages[index]
		oldest, newest, unchangedSince = min(oldest, page.Timestamp), max(newest, page.Timestamp), max(unchangedSince, page.UnchangedSince)
	}
	if unchangedSince <= oldest {
		return oldest, true
	}
	return newest, false
}

// MergePages returns the first limit entries of pages, with each common prefix once.
func MergePages(pages []executor.PartialPage, limit int, timestamp object.Timestamp) object.ListPage {
	merged := object.ListPage{Timestamp: timestamp}
	var entries []*object.ListEntry
	for index := range pages {
		merged.HasMore = merged.HasMore || pages[index].HasMore
		for entryIndex := range pages[index].Entries {
			entries = append(entries, &pages[index].Entries[entryIndex])
		}
	}
	slices.SortFunc(entries, func(a, b *object.ListEntry) int { return strings.Compare(a.Key, b.Key) })
	for _, entry := range entries {
		switch count := len(merged.Entries); {
		case count > 0 && merged.Entries[count-1].Key == entry.Key:
			if entry.Version != 0 {
				merged.Entries[count-1] = *entry
			}
		case count == limit:
			merged.HasMore = true
			return merged
		default:
			merged.Entries = append(merged.Entries, *entry)
		}
	}
	return merged
}
