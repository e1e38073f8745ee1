package faulttest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

const watchedPrefix, lastWatchedKey = "watched/", "watched/last"

// collectEvents returns the events before lastWatchedKey. It requires that a read is never older than an event.
func collectEvents(t *testing.T, store *clientcore.Client, after clientcore.Version) (events []clientcore.Event) {
	for ctx := t.Context(); ctx.Err() == nil; {
		batch, err := store.ReadEvents(ctx, watchedPrefix, after, time.Second)
		if errors.Is(err, clientcore.ErrUnavailable) || errors.Is(err, clientcore.ErrOverloaded) {
			continue
		} else if !assert.NoError(t, err) {
			break
		}
		after = batch.Cursor
		for _, event := range batch.Events {
			if event.Key == lastWatchedKey {
				return events
			}
			events = append(events, event)
		}
		if last := len(batch.Events) - 1; last >= 0 {
			if info, err := store.Stat(ctx, batch.Events[last].Key); err == nil {
				assert.GreaterOrEqual(t, info.Version, batch.Events[last].Version)
			}
		}
	}
	return events
}

// appendPairs appends a byte to two keys in each transaction, so the sizes number the commits. It returns the acknowledged versions.
func appendPairs(ctx context.Context, store *clientcore.Client, name string) (versions []clientcore.Version) {
	for ctx.Err() == nil {
		data := clientcore.Bytes([]byte{0})
		result, err := store.Apply(context.WithoutCancel(ctx), clientcore.Append(watchedPrefix+name+"-a", data), clientcore.Append(watchedPrefix+name+"-b", data))
		if err == nil {
			versions = append(versions, result.Version)
		}
	}
	return versions
}

// The holds that expire meanwhile are checked too. The sites that fail have the nodes which delete them.
func TestWatchersGetEveryCommitThroughFaults(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	var stores []*clientcore.Client
	for _, session := range s.failover {
		stores = append(stores, session.driver.(clientDriver).Client)
	}
	_, err := stores[0].PutBytes(t.Context(), watchedPrefix+"before", nil)
	require.NoError(t, err)
	listing, err := stores[1].List(t.Context(), clientcore.ListRequest{Prefix: watchedPrefix})
	require.NoError(t, err)
	var writers, watchers sync.WaitGroup
	writing, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	t.Cleanup(func() { writers.Wait(); watchers.Wait() })
	acknowledged, sequences := make([][]clientcore.Version, len(stores)), make([][]clientcore.Event, len(stores))
	for site, store := range stores {
		writers.Go(func() { acknowledged[site] = appendPairs(writing, store, fmt.Sprint(site)) })
		watchers.Go(func() { sequences[site] = collectEvents(t, store, listing.Timestamp) })
	}
	holds := s.startHoldLoad(stores)

	isolated, err := clientcore.Open(s.cluster.GetSiteOnlyConfigPath(2))
	require.NoError(t, err)
	defer isolated.Close()
	idle, err := isolated.Watch(t.Context(), "idle/", 0)
	require.NoError(t, err)
	partition := s.injectFault(localcluster.ActionPartition, "site:2")
	s.waitForService(partition)
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		if _, err := idle.Next(t.Context()); !errors.Is(err, clientcore.ErrUnavailable) {
			return errors.Join(errors.New("the site that is cut off looks idle"), err)
		}
		return nil
	})
	s.healFault(partition)
	s.waitForService()
	s.waitUntilRedundant()
	site := s.injectFault(localcluster.ActionWipe, "site:0")
	node := s.injectFault(localcluster.ActionKill, "node:s1n0")
	s.waitForService(site, node)
	stopWriting()
	writers.Wait()
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		_, err := stores[1].PutBytes(t.Context(), lastWatchedKey, nil)
		return err
	})
	watchers.Wait()
	holds.finish(1)

	// This client has no buffer of the events, so it reads the executors' stores.
	expected := collectEvents(t, isolated, listing.Timestamp)
	for site := range stores {
		require.True(t, slices.Equal(expected, sequences[site]), "site %d has %d events, expected %d", site, len(sequences[site]), len(expected))
	}
	sizes, isReported := make(map[string]int64), make(map[clientcore.Version]bool)
	for pair := range slices.Chunk(expected, 2) {
		name := strings.TrimSuffix(pair[0].Key, "-a")
		sizes[name]++
		event := clientcore.Event{Key: name + "-b", Version: pair[0].Version, Size: sizes[name]}
		require.Equal(t, []clientcore.Event{{Key: name + "-a", Version: event.Version, Size: event.Size}, event}, pair)
		isReported[event.Version] = true
	}
	for _, version := range slices.Concat(acknowledged...) {
		require.True(t, isReported[version], "version %d was acknowledged", version)
	}
	require.Len(t, sizes, len(stores))
	s.auditKeys(site, node)
}
