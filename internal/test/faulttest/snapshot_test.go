package faulttest

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/frontend/snapshotrestore"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/storage/service"
)

// checkedSnapshot is a named snapshot, every read of which must take effect during its creation.
type checkedSnapshot struct {
	name     string
	creation history.Operation
}

// takeSnapshot creates a snapshot through the client of site.
func (s *scenario) takeSnapshot(name string, site int) checkedSnapshot {
	s.t.Helper()
	snapshot := checkedSnapshot{name, history.Operation{Site: site, Call: s.getTime()}}
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		_, err := s.failover[site].driver.(clientDriver).CreateSnapshot(s.t.Context(), name, "")
		// An earlier attempt has applied.
		if errors.Is(err, clientcore.ErrConflict) {
			return nil
		}
		return err
	})
	snapshot.creation.Return = s.getTime()
	return snapshot
}

// readSnapshot adds a read of all fixed keys to the history, and returns the snapshot.
func (s *scenario) readSnapshot(snapshot checkedSnapshot, site int) (opened *clientcore.Snapshot) {
	s.t.Helper()
	reader, read := s.failover[site], operation{kind: kindRead}
	var keys []string
	for key := range history.Key(fixedKeyCount) {
		read.readKeys, keys = append(read.readKeys, key), append(keys, formatKey(key))
	}
	var items []item
	s.waitUntil(time.Now().Add(recoveryTimeout), func() (err error) {
		opened, err = reader.driver.(clientDriver).OpenSnapshot(s.t.Context(), snapshot.name)
		if err == nil {
			items, err = readItems(s.t.Context(), opened, keys)
		}
		require.NotErrorIs(s.t, err, clientcore.ErrNotFound)
		require.NotErrorIs(s.t, err, clientcore.ErrExpired)
		return err
	})
	record := snapshot.creation
	record.Accesses = s.decodeReads(reader, read, reply{Reads: items}, record.Call)
	s.history.Record(record)
	return opened
}

// archive is a directory whose objects only a snapshot keeps. It has small values, which share
// their packs with garbage, and a large one with an extent tree.
type archive map[string][]byte

func writeArchive(t *testing.T, store *clientcore.Client) archive {
	contents := make(archive)
	var kept, garbage, deletions []clientcore.Mutation
	for index := range 40 {
		key, data := fmt.Sprint("archive/", index), make([]byte, 2000)
		rand.Read(data)
		contents[key], kept = data, append(kept, clientcore.Put(key, clientcore.Bytes(data)))
		garbage = append(garbage, clientcore.Put(key+"-garbage", clientcore.Bytes(make([]byte, 8000))))
		deletions = append(deletions, clientcore.Delete(key+"-garbage"))
	}
	large := make([]byte, 3<<20)
	rand.Read(large)
	patches := []clientcore.Mutation{clientcore.Put("archive/large", clientcore.Bytes(bytes.Clone(large)))}
	for index := range int64(100) {
		large[index<<14]++
		patches = append(patches, clientcore.Patch("archive/large", index<<14, clientcore.Bytes(large[index<<14:][:1])))
	}
	contents["archive/large"] = large
	for _, mutations := range [][]clientcore.Mutation{append(kept, garbage...), patches} {
		_, err := store.Apply(t.Context(), mutations...)
		require.NoError(t, err)
	}
	spacePoller.WaitUntil(t, "the small values are destaged", func() bool {
		locations, err := store.Locate(t.Context(), "archive/9")
		return err == nil && strings.HasPrefix(locations.Description, "0 bytes inline")
	})
	_, err := store.Apply(t.Context(), deletions...)
	require.NoError(t, err)
	return contents
}

func (a archive) requireContents(s *scenario, state *clientcore.Snapshot) {
	s.t.Helper()
	for key, expected := range a {
		s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
			actual, err := state.Get(s.t.Context(), key)
			require.NotErrorIs(s.t, err, clientcore.ErrNotFound)
			require.NotErrorIs(s.t, err, clientcore.ErrExpired)
			require.True(s.t, err != nil || bytes.Equal(expected, actual.Data), "content of %s", key)
			return err
		})
	}
}

// The load goes on throughout, with destaging, compaction and collection at short intervals.
func TestSnapshotsSurviveCollectionRestartAndSitePlusNode(t *testing.T) {
	var options localcluster.Options
	storage := &options.Settings.Storage.Maintenance
	storage.DestageAge, storage.CollectInterval, storage.CollectGrace = 500*time.Millisecond, 100*time.Millisecond, 2*time.Second
	s := startScenario(t, options)
	store := s.failover[1].driver.(clientDriver).Client
	contents := writeArchive(t, store)
	snapshots := []checkedSnapshot{s.takeSnapshot("first", 0)}
	var deletions []clientcore.Mutation
	for key := range contents {
		deletions = append(deletions, clientcore.Delete(key))
	}
	_, err := store.Apply(t.Context(), deletions...)
	require.NoError(t, err)
	s.takeSnapshot("deleted", 1)
	s.waitForStatus(rebuildTimeout, checkCompactedAndCollected)

	restart := s.injectFault(localcluster.ActionKill, "site:2")
	snapshots = append(snapshots, s.takeSnapshot("during-outage", 1))
	require.NoError(t, store.DeleteSnapshot(t.Context(), "deleted"))
	s.healFault(restart)
	s.waitForService()
	s.waitUntilRedundant()

	site := s.injectFault(localcluster.ActionWipe, "site:0")
	node := s.injectFault(localcluster.ActionWipe, "node:s1n0")
	snapshots = append(snapshots, s.takeSnapshot("after-loss", 2))
	s.waitForService(site, node)
	for _, site := range []int{1, 2} {
		for _, snapshot := range snapshots[1:] {
			s.readSnapshot(snapshot, site)
		}
		contents.requireContents(s, s.readSnapshot(snapshots[0], site))
	}
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		_, err := snapshotrestore.Restore(t.Context(), s.readSnapshot(snapshots[0], 1), snapshotrestore.Options{Prefix: "archive/"})
		return err
	})
	for _, snapshot := range snapshots {
		require.NoError(t, store.DeleteSnapshot(t.Context(), snapshot.name))
	}
	s.waitUntil(time.Now().Add(recoveryTimeout), func() error {
		usage, err := store.GetUsage(t.Context())
		if err == nil && usage.RetainedCount > 0 {
			err = fmt.Errorf("%d versions are retained without a snapshot", usage.RetainedCount)
		}
		return err
	})
	contents.requireContents(s, store.GetCurrentState())
	s.auditKeys(site, node)
}

func checkCompactedAndCollected(status *admin.ClusterStatus) error {
	var compactedBytes, collectedBlocks int64
	for _, node := range status.Nodes {
		if node.Status == nil {
			continue
		}
		var details service.Status
		data, err := json.Marshal(node.Status.Details["storage"])
		if err := errors.Join(err, json.Unmarshal(data, &details)); err != nil {
			return err
		}
		compactedBytes, collectedBlocks = compactedBytes+details.CompactedBytes, collectedBlocks+details.CollectedBlocks
	}
	if compactedBytes == 0 || collectedBlocks == 0 {
		return fmt.Errorf("the nodes have compacted %d bytes and collected %d blocks, expected some of both", compactedBytes, collectedBlocks)
	}
	return nil
}

func TestSnapshotIsReadAndDeletedOnFullDisks(t *testing.T) {
	s := startSmallCluster(t)
	for range 200 {
		require.NoError(t, s.putNext())
	}
	_, err := s.store.CreateSnapshot(t.Context(), "full", "")
	require.NoError(t, err)
	s.fillFileSystems()
	s.requireWritesAreRefused()
	s.deleteAll()
	snapshot, err := s.store.OpenSnapshot(t.Context(), "full")
	require.NoError(t, err)
	saved, err := snapshot.Get(t.Context(), getFillKey(1))
	require.NoError(t, err)
	require.True(t, bytes.Equal(s.value, saved.Data))
	require.NoError(t, s.store.DeleteSnapshot(t.Context(), "full"))
	spacePoller.WaitUntil(t, "the retained versions are deleted", func() bool {
		usage, err := s.store.GetUsage(t.Context())
		return err == nil && usage.RetainedCount == 0
	})
}
