package localclustertest

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/metadata/replica"
)

// AddMetadataNodes starts further metadata nodes until each site has nodesPerSite.
func AddMetadataNodes(t testing.TB, c *localcluster.Cluster, nodesPerSite int) {
	t.Helper()
	options := c.Options
	options.NodesPerSite, options.MetadataNodesPerSite = nodesPerSite, nodesPerSite
	if err := c.Reconfigure(GetBinary(t), options); err != nil {
		t.Fatalf("Reconfigure to %d nodes per site: %v", nodesPerSite, err)
	}
	if err := c.Up(t.Context()); err != nil {
		t.Fatalf("Up with %d nodes per site: %v", nodesPerSite, err)
	}
}

// WaitUntilSplit returns once each of partitionCount partitions has two ready
// executors in each site, and no other executor runs.
func WaitUntilSplit(t testing.TB, c *localcluster.Cluster, partitionCount int) {
	t.Helper()
	const timeout = 2 * time.Minute
	for deadline := time.Now().Add(timeout); ; time.Sleep(500 * time.Millisecond) {
		err := checkSplit(t, c, partitionCount)
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("no split into %d partitions after %v: %v", partitionCount, timeout, err)
		}
	}
}

func checkSplit(t testing.TB, c *localcluster.Cluster, partitionCount int) error {
	status, err := c.GetStatus(t.Context())
	if err != nil {
		return err
	}
	executorCount := 0
	for _, node := range status.Nodes {
		if node.Status == nil {
			return fmt.Errorf("%s does not answer", node.Name)
		}
		var metadata replica.Status
		data, err := json.Marshal(node.Status.Details["metadata"])
		err = errors.Join(err, json.Unmarshal(data, &metadata))
		if err != nil {
			return err
		}
		for _, executor := range metadata.Executors {
			executorCount++
			if executor.PartitionCount != partitionCount || !executor.IsReady {
				return fmt.Errorf("%s has partition %v with ready=%t", node.Name, executor.GetPartition(), executor.IsReady)
			}
		}
	}
	if expected := 2 * cluster.SiteCount * partitionCount; executorCount != expected {
		return fmt.Errorf("%d executors run, expected %d", executorCount, expected)
	}
	return nil
}
