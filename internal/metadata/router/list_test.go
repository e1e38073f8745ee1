package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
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

	t.Run("pages are full and miss no key", func(t *testing.T) {
		keys, directories := formatKeys("flat/%04d", 2500), formatKeys("nested/%04d/", 900)
		applyToKeys(t, r, object.Mutation{}, keys...)
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			applyToKeys(t, r, object.Mutation{}, formatKeys("nested/%04d/"+name, len(directories))...)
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
		for chunk := range slices.Chunk(keys, 100) {
			applyToKeys(t, r, put, chunk...)
		}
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
		applyToKeys(t, r, object.Mutation{}, slices.Concat(entries, []string{"emptied/a", "unmarked/a"})...)
		deleted := slices.Concat(removed, entries, []string{"emptied/a", "unmarked/"})
		outcome := applyToKeys(t, r, object.Mutation{Kind: object.Delete}, deleted...)
		for _, service := range services {
			for partition := range r.GetMap().IteratePartitions() {
				require.Eventually(t, func() bool {
					e, err := service.GetReplica().GetOpenExecutor(partition)
					return err != nil || e.GetProgress().Durable >= outcome.Version
				}, time.Minute, 20*time.Millisecond, "a checkpoint has the deletions")
			}
		}
		for _, collector := range routers {
			require.NoError(t, collector.collectDirectoryTimes(t.Context()))
		}
		// A collection changes no key, so reads do not wait for it. They do for a later write in each partition.
		applyToKeys(t, r, object.Mutation{}, formatKeys("later/%d", 100)...)
		times, err := r.GetDirectoryTimes(t.Context(), append([]string{"emptied/", "unmarked/", "later/"}, removed...))
		require.NoError(t, err)
		require.Equal(t, outcome.Version, min(times[0].GetVersion(), times[1].GetVersion()))
		require.Equal(t, make([]object.DirectoryTimes, len(removed)), times[3:])
	})
}
