package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestScanContinuesOnStandbyAfterLossOfTwoSites(t *testing.T) {
	const keyCount = 100
	services, routers := startServices(t, metadata.Tuning{Partitions: 1})
	r, put := routers[0], object.Mutation{Value: object.NewInlineValue(make([]byte, object.MaxInlineSize))}
	keys := formatKeys("key%d", keyCount)
	applyToKeys(t, r, put, keys...)
	var visited []string
	_, err := r.Scan(t.Context(), "key", func(records []object.KeyedRecord) error {
		if len(visited) == 0 {
			require.Less(t, len(records), keyCount)
			applyToKeys(t, r, object.Mutation{Kind: object.Delete}, keys...)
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
	// A router prefers its own executor, which thus has the session.
	r.config.Network.Handle(transport.MethodMetadataRetainScan, transport.AccessNode, func(request *transport.Request) {
		var message scanRequest
		if codec.Decode(request.Payload, &message) == nil && message.Cursor.After != "" {
			renewalCount.Add(1)
		}
	})
	_, err := r.Scan(t.Context(), "key", func([]object.KeyedRecord) error {
		waitUntil(t, "the session is renewed repeatedly", func() bool { return renewalCount.Load() >= 3 })
		return nil
	})
	require.NoError(t, err)
}
