package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/metadata"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport/transporttest"
)

func TestScanOutlastsTheLease(t *testing.T) {
	const keyCount, valueSize = 100, object.MaxInlineSize
	testCluster := transporttest.Start(t, 3)
	var services []*metadata.Service
	var routers []*Router
	for _, node := range testCluster.Map.Nodes {
		network := testCluster.GetNetwork(node.ID)
		service, err := metadata.Start(metadata.Config{
			Self: node.ID, Initial: testCluster.Map, Directory: "/metadata", FS: vfs.NewMem(), Network: network,
			Tuning: metadata.Tuning{Partitions: 1, BatchInterval: 20 * time.Millisecond},
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(service.Close)
		services, routers = append(services, service), append(routers, New(Config{Self: node.ID, Initial: testCluster.Map, Network: network, Service: service}))
		t.Cleanup(routers[len(routers)-1].Close)
	}
	waitUntil(t, "the first service is ready", services[0].IsReady)
	r, transaction := routers[0], &object.Transaction{ID: object.NewTransactionID()}
	for index := range keyCount {
		transaction.Mutations = append(transaction.Mutations, object.Mutation{Key: fmt.Sprint(index), Value: object.NewInlineValue(make([]byte, valueSize))})
	}
	transaction.Deadline = r.GetLogTime().Add(20 * time.Second)
	var outcome object.Outcome
	waitUntil(t, "the transaction commits", func() bool {
		var err error
		outcome, err = r.Submit(t.Context(), transaction)
		return err == nil
	})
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
