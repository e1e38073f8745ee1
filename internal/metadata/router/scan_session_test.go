package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/replica"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestScanContinuesOnStandbyAfterLossOfTwoSites(t *testing.T) {
	const keyCount = 100
	services, routers := startServices(t, metadata.Tuning{Partitions: 1})
	r, put := routers[0], object.Mutation{Value: object.NewInlineValue(make([]byte, object.MaxInlineSize))}
	keys := formatKeys("key%d", keyCount)
	applyEverywhere(t, services, r, put, keys...)
	var visited []string
	_, err := r.Scan(t.Context(), "key", func(records []object.KeyedRecord) error {
		if len(visited) == 0 {
			require.Less(t, len(records), keyCount)
			applyEverywhere(t, services, r, object.Mutation{Kind: object.Delete}, keys...)
			for _, service := range services[:6] {
				service.Close()
			}
		}
		for _, record := range records {
			visited = append(visited, record.Key)
		}
		return nil
	})
	require.NoError(t, err)
	require.ElementsMatch(t, keys, visited)
}

func TestScanRenewsSessionWhileVisitorBlocks(t *testing.T) {
	_, routers := startServices(t, metadata.Tuning{Partitions: 1})
	r := routers[0]
	r.scanRenewalInterval = time.Millisecond
	applyToKeys(t, r, object.Mutation{}, "key")
	var renewalCount atomic.Int64
	// The session is on the router's own executor unless that one is slow or refuses.
	for _, server := range routers {
		var hasServedPage atomic.Bool
		registerHandler(server, transport.MethodMetadataScan, func(local *replica.Replica, request *transport.Request, message *scanRequest) error {
			hasServedPage.Store(true)
			return server.serveScan(local, request, message)
		})
		registerHandler(server, transport.MethodMetadataRetainScan, func(local *replica.Replica, request *transport.Request, message *scanRequest) error {
			if hasServedPage.Load() && message.Cursor.After != "" {
				renewalCount.Add(1)
			}
			return serveRetainScan(local, request, message)
		})
	}
	_, err := r.Scan(t.Context(), "key", func([]object.KeyedRecord) error {
		waitUntil(t, "the session is renewed repeatedly", func() bool { return renewalCount.Load() >= 3 })
		return nil
	})
	require.NoError(t, err)
}
