package faulttest

import (
	"crypto/rand"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/server/admin"
	"tierstore.example/tierstore/internal/storage/service"
)

var everyLossFlag = flag.Bool("every-loss", false, "read coded objects after each loss of a site plus a node, which takes minutes")

// waitForCodedBytes returns when at least byteCount live bytes are in stripes.
func (s *scenario) waitForCodedBytes(byteCount int64) {
	s.t.Helper()
	client, err := admin.Connect(s.t.Context(), s.cluster.GetAdminConfigPath())
	require.NoError(s.t, err)
	defer client.Close()
	s.waitUntil(time.Now().Add(rebuildTimeout), func() error {
		result, err := service.CheckProcedure.Call(s.t.Context(), client, service.CheckRequest{})
		if err == nil && result.CodedBytes < byteCount {
			err = fmt.Errorf("%d bytes are coded, expected %d", result.CodedBytes, byteCount)
		}
		return err
	})
}

// The nodes have no caches, so each read uses the shards. A snapshot keeps the objects that are deleted.
func TestCodedObjectsSurviveLossOfSiteAndNode(t *testing.T) {
	const objectCount, objectSize = 12, 300 << 10
	var options localcluster.Options
	options.Settings.MemoryCache, options.Settings.DiskCache = new(yamlfile.Size(0)), new(yamlfile.Size(0))
	storage := &options.Settings.Storage.Maintenance
	storage.ErasureCoding, storage.EncodeAge, storage.CollectInterval, storage.CollectGrace = true, time.Second, 200*time.Millisecond, time.Second
	s := startIdleScenario(t, options)
	store, contents := s.failover[1].driver.(clientDriver).Client, make(archive)
	for index := range objectCount {
		key := fmt.Sprint("coded/", index)
		contents[key] = make([]byte, objectSize)
		rand.Read(contents[key])
		_, err := store.Apply(t.Context(), clientcore.Put(key, clientcore.Bytes(contents[key])))
		require.NoError(t, err)
	}
	snapshot := s.takeSnapshot("coded", 0)
	_, err := store.Apply(t.Context(), clientcore.Delete("coded/0"), clientcore.Delete("coded/1"))
	require.NoError(t, err)
	s.waitForCodedBytes(objectCount * objectSize)
	runLoss := func(action string, lostSite int, node string) (faults []localcluster.Fault) {
		s.waitUntilRedundant()
		faults = append(faults, s.injectFault(action, fmt.Sprint("site:", lostSite)), s.injectFault(action, "node:"+node))
		for _, site := range []int{(lostSite + 1) % 3, (lostSite + 2) % 3} {
			state := s.readSnapshot(snapshot, site)
			s.logEvent("site %d has opened the snapshot", site)
			contents.requireContents(s, state)
			s.logEvent("site %d has read the coded objects", site)
		}
		return faults
	}
	for lostSite := range 3 {
		for _, node := range s.cluster.Nodes {
			if *everyLossFlag && node.Site != lostSite {
				for _, fault := range runLoss(localcluster.ActionKill, lostSite, node.Name) {
					s.healFault(fault)
				}
			}
		}
	}
	// The second loss needs the shards that were rebuilt after the first.
	s.waitUntilRedundant()
	s.healFault(s.injectFault(localcluster.ActionWipe, "node:s1n1"))
	runLoss(localcluster.ActionWipe, 0, "s1n0")
}
