package router

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	metadata "tierstore.example/tierstore/internal/metadata/service"
)

func applyToKeys(t *testing.T, r *Router, template object.Mutation, keys ...string) object.Outcome {
	transaction := &object.Transaction{ID: object.NewTransactionID(), Deadline: r.GetLogTime().Add(20 * time.Second)}
	for _, key := range keys {
		template.Key = key
		transaction.Mutations = append(transaction.Mutations, template)
	}
	var outcome object.Outcome
	waitUntil(t, "the transaction commits", func() bool {
		var err error
		outcome, err = r.Submit(t.Context(), transaction)
		return err == nil
	})
	require.Equal(t, object.StatusApplied, outcome.Status)
	return outcome
}

// waitForExecutors waits until isDone holds for every open executor of services.
func waitForExecutors(t *testing.T, services []*metadata.Service, description string, isDone func(*executor.Executor) bool) {
	for _, service := range services {
		for partition := range service.GetReplica().GetState().IteratePartitions() {
			require.Eventually(t, func() bool {
				e, err := service.GetReplica().GetOpenExecutor(partition)
				return err != nil || isDone(e)
			}, time.Minute, 5*time.Millisecond, description)
		}
	}
}

// applyEverywhere applies template to keys in short transactions, waits for all replicas after each, and returns the last outcome.
// The replicas share this process. With the race detector, megabytes at once would starve their leases and the reads.
func applyEverywhere(t *testing.T, services []*metadata.Service, r *Router, template object.Mutation, keys ...string) (outcome object.Outcome) {
	const maxKeyCount, maxByteCount = 256, 256 << 10
	mutationSize := len(codec.Append(nil, &object.Transaction{Mutations: []object.Mutation{template}}))
	for chunk := range slices.Chunk(keys, min(maxKeyCount, 1+maxByteCount/mutationSize)) {
		outcome = applyToKeys(t, r, template, chunk...)
		waitForExecutors(t, services, "the transaction is applied", func(e *executor.Executor) bool { return e.GetApplied() >= outcome.Version })
		for _, service := range services {
			waitUntil(t, "the service is ready", service.IsReady)
		}
	}
	return outcome
}

func formatKeys(format string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf(format, index))
	}
	return keys
}

func listPages(t *testing.T, r *Router, request object.ListRequest) (pages [][]string) {
	for hasMore := true; hasMore; {
		page, err := r.List(t.Context(), request)
		require.NoError(t, err)
		var keys []string
		for _, entry := range page.Entries {
			keys, request.After = append(keys, entry.Key), entry.Key
		}
		pages, hasMore = append(pages, keys), page.HasMore
	}
	return pages
}

func TestReadsOfAllPartitions(t *testing.T) {
	services, routers := startServices(t, metadata.Tuning{Partitions: 4})
	r := routers[0]
	t.Run("a long read has the times of each directory at its index", func(t *testing.T) {
		directories := formatKeys("times%d/", 260)
		lastIndex := len(directories) - 1
		outcome := applyEverywhere(t, services, r, object.Mutation{}, directories[lastIndex]+"a")
		times, err := r.GetDirectoryTimes(t.Context(), directories)
		require.NoError(t, err)
		require.Equal(t, make([]object.DirectoryTimes, lastIndex), times[:lastIndex])
		require.Equal(t, outcome.Version, times[lastIndex].GetVersion())
	})

	t.Run("a listing in any site has the keys that were just acknowledged", func(t *testing.T) {
		const keysPerWrite = 8
		keys := formatKeys("fresh/%03d", keysPerWrite*len(routers))
		for index, reader := range routers {
			expectedCount := (index + 1) * keysPerWrite
			applyToKeys(t, r, object.Mutation{}, keys[index*keysPerWrite:expectedCount]...)
			var page object.ListPage
			waitUntil(t, "the listing is not refused", func() bool {
				var err error
				page, err = reader.List(t.Context(), object.ListRequest{Prefix: "fresh/", After: "fresh/", Limit: len(keys)})
				return err == nil
			})
			require.Len(t, page.Entries, expectedCount, "entries through router %d", index)
		}
	})

	t.Run("pages are full and miss no key", func(t *testing.T) {
		keys, directories := formatKeys("flat/%04d", 2500), formatKeys("nested/%04d/", 900)
		applyEverywhere(t, services, r, object.Mutation{}, keys...)
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			applyEverywhere(t, services, r, object.Mutation{}, formatKeys("nested/%04d/"+name, len(directories))...)
		}
		for _, limit := range []int{100, 257, 1000} {
			request := object.ListRequest{Prefix: "flat/", After: "flat/", Limit: limit}
			require.Equal(t, slices.Collect(slices.Chunk(keys, limit)), listPages(t, r, request))
			request = object.ListRequest{Prefix: "nested/", After: "nested/", Delimiter: "/", Limit: limit}
			require.Equal(t, slices.Collect(slices.Chunk(directories, limit)), listPages(t, r, request))
		}
	})

	t.Run("pages of large entries are short and miss no key", func(t *testing.T) {
		const attributeSize = 30_000
		var put object.Mutation
		put.Attributes.Extended = []object.ExtendedAttribute{{Name: "a", Value: strings.Repeat("v", attributeSize)}}
		keys := formatKeys("large/%04d", 400)
		applyEverywhere(t, services, r, put, keys...)
		pages := listPages(t, r, object.ListRequest{Prefix: "large/", After: "large/", Limit: 1000})
		require.Equal(t, keys, slices.Concat(pages...))
		require.Less(t, len(pages[0])*attributeSize, 2*maxPageSize)
	})

	t.Run("a short listing passes queued long ones", func(t *testing.T) {
		const wholeLimit = 1 << 20
		require.NoError(t, r.readLimits.longListings.Acquire(t.Context(), wholeLimit, 0))
		defer r.readLimits.longListings.Release(wholeLimit)
		require.Len(t, listPages(t, r, object.ListRequest{Prefix: "flat/00", Limit: object.MaxListLimit})[0], 100)
		_, err := r.List(t.Context(), object.ListRequest{Prefix: "flat/", Limit: object.MaxListLimit})
		require.ErrorIs(t, err, object.ErrOverloaded)
	})

	t.Run("a long listing keeps the snapshot of its first round until that expires", func(t *testing.T) {
		request := object.ListRequest{Prefix: "repeated/", After: "repeated/", Limit: object.MaxListLimit}
		var snapshot object.Timestamp
		keyCount := 0
		waitUntil(t, "a listing lacks the key that was written after its snapshot", func() bool {
			keys := formatKeys("repeated/%d", keyCount+2)[keyCount:]
			snapshot, keyCount = applyToKeys(t, r, object.Mutation{}, keys[0]).Version, keyCount+2
			applyToKeys(t, r, object.Mutation{}, keys[1])
			page, err := r.repeatListing(t.Context(), request, snapshot, true)
			return err == nil && len(page.Entries) == keyCount-1
		})
		expired := snapshot.Add(-time.Hour)
		waitUntil(t, "a listing with an expired snapshot has every key", func() bool {
			page, err := r.repeatListing(t.Context(), request, expired, true)
			return err == nil && len(page.Entries) == keyCount
		})
		request.At = expired
		waitUntil(t, "the caller's own snapshot is not replaced", func() bool {
			_, err := r.repeatListing(t.Context(), request, expired, true)
			return errors.Is(err, object.ErrExpired)
		})
	})

	t.Run("a future snapshot is refused", func(t *testing.T) {
		future := r.GetLogTime().Add(time.Minute)
		_, err := r.List(t.Context(), object.ListRequest{Limit: 1, At: future})
		require.ErrorIs(t, err, object.ErrInvalid)
		_, _, err = object.Lookup(t.Context(), r, "key", future)
		require.ErrorIs(t, err, object.ErrInvalid)
	})

	t.Run("only the times of removed and empty directories are collected", func(t *testing.T) {
		removed := formatKeys("removed%d/", timesCollectionLength*5)
		entries := formatKeys("removed%d/a", len(removed))
		applyEverywhere(t, services, r, object.Mutation{}, slices.Concat(entries, []string{"emptied/a", "unmarked/a"})...)
		deletion := object.Mutation{Kind: object.Delete}
		applyEverywhere(t, services, r, deletion, slices.Concat(entries, removed)...)
		outcome := applyEverywhere(t, services, r, deletion, "emptied/a", "unmarked/")
		waitForExecutors(t, services, "a checkpoint has the deletions", func(e *executor.Executor) bool { return e.GetProgress().Durable >= outcome.Version })
		for _, collector := range routers {
			require.NoError(t, collector.collectDirectoryTimes(t.Context()))
		}
		// A collection changes no key, so reads do not wait for it. They do for a later write in each partition.
		applyEverywhere(t, services, r, object.Mutation{}, formatKeys("later/%d", 100)...)
		// With the race detector, one read of all these directories can outlast timeouts.Request.
		var times []object.DirectoryTimes
		for chunk := range slices.Chunk(append([]string{"emptied/", "unmarked/", "later/"}, removed...), 32) {
			chunkTimes, err := r.GetDirectoryTimes(t.Context(), chunk)
			require.NoError(t, err)
			times = append(times, chunkTimes...)
		}
		require.Equal(t, outcome.Version, min(times[0].GetVersion(), times[1].GetVersion()))
		require.Equal(t, make([]object.DirectoryTimes, len(removed)), times[3:])
	})
}
