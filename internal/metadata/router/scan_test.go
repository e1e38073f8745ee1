package router

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

// startServices starts nine metadata services in memory, each with a router.
func startServices(t *testing.T, tuning metadata.Tuning) (services []*metadata.Service, routers []*Router) {
	tuning.BatchInterval = 20 * time.Millisecond
	testCluster := transporttest.Start(t, 3)
	for _, node := range testCluster.Map.Nodes {
		network := testCluster.GetNetwork(node.ID)
		service, err := metadata.Start(metadata.Config{
			Self: node.ID, Initial: testCluster.Map, Directory: "/metadata", FS: vfs.NewMem(), Network: network,
			Tuning: tuning,
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(service.Close)
		service.GetReplica().PermitBootstrap(time.Hour)
		services, routers = append(services, service), append(routers, New(Config{Self: node.ID, Initial: testCluster.Map, Network: network, GetReplica: service.GetReplica}))
		t.Cleanup(routers[len(routers)-1].Close)
	}
	for _, service := range services {
		waitUntil(t, "the service is ready", service.IsReady)
	}
	return services, routers
}

func TestScanOutlastsTheLease(t *testing.T) {
	const keyCount = 100
	services, routers := startServices(t, metadata.Tuning{Partitions: 1})
	r, put := routers[0], object.Mutation{Value: object.NewInlineValue(make([]byte, object.MaxInlineSize))}
	outcome := applyEverywhere(t, services, r, put, formatKeys("%d", keyCount)...)
	pageCount, recordCount := 0, 0
	err := r.ScanPartition(t.Context(), cluster.Partition{Count: 1}, outcome.Version.Add(0), func(records []object.KeyedRecord) error {
		for _, service := range services[3:] {
			service.Close()
		}
		waitUntil(t, "the services stop serving", func() bool { return !services[0].GetStatus().IsServing && !services[1].GetStatus().IsServing })
		pageCount, recordCount = pageCount+1, recordCount+len(records)
		return nil
	})
	if err != nil || pageCount < 2 || recordCount != keyCount {
		t.Errorf("ScanPartition visited %d records in %d pages with error %v, expected %d in several", recordCount, pageCount, err, keyCount)
	}
}
