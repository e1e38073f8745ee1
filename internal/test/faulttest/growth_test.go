package faulttest

import (
	"flag"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
	"tierstore.example/tierstore/internal/metadata/control"
)

var grownNodesPerSite = flag.Int("grown-nodes-per-site", 4, "metadata nodes per site after TestMetadataNodesJoinUnderLoad has added some")

// The site is lost once the parents are deleted, so only the parts can supply the data.
func TestMetadataNodesJoinUnderLoad(t *testing.T) {
	options := localcluster.Options{NodesPerSite: 3}
	options.Settings.Metadata.ReplaceAfter = 15 * time.Second
	s := startScenario(t, options)
	s.offerTrees(probeInterval)
	s.waitUntilLogIsTruncated()
	localclustertest.AddMetadataNodes(t, s.cluster, *grownNodesPerSite)
	s.logEvent("the added nodes serve")
	partitionCount := control.ChoosePartitionCount(3, *grownNodesPerSite)
	localclustertest.WaitUntilSplit(t, s.cluster, partitionCount)
	s.logEvent("split into %d partitions", partitionCount)
	s.waitForService()
	fault := s.injectFault("kill", "site:0")
	s.waitForService(fault)
	s.auditKeys(fault)
}
