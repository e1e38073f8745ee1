package node_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

func TestStalledScanNarrowsItsHoldToItsBlocks(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store, ctx := cluster.NewClient(t, 0), t.Context()
	for _, key := range []string{"scanned", "other"} {
		_, err := store.PutBytes(ctx, key, objecttest.GenerateBytes(1, 1<<20))
		require.NoError(t, err)
	}
	scanned, _, err := object.Lookup(ctx, cluster.Metadata, "scanned", 0)
	require.NoError(t, err)
	var expected maintenance.BlockFilter
	require.NoError(t, expected.AddRecords([]object.KeyedRecord{{Record: scanned}}))
	require.NotEmpty(t, expected.Bits)
	_, err = store.Scan(ctx, "scanned", func(clientcore.Object) error {
		var hold maintenance.Hold
		waitUntil(t, "the hold has a filter", func() error {
			page, err := store.List(ctx, clientcore.ListRequest{Prefix: maintenance.HoldPrefix, After: maintenance.HoldPrefix})
			if err != nil || len(page.Entries) != 1 || len(page.Entries[0].Extended) != 1 {
				return fmt.Errorf("holds = %d, %w", len(page.Entries), err)
			}
			return codec.Decode([]byte(page.Entries[0].Extended[0].Value), &hold)
		})
		require.Zero(t, hold.MaxDeadline)
		require.NotZero(t, hold.CreatedAt)
		require.Equal(t, expected, hold.Filter)
		return nil
	})
	require.NoError(t, err)
}
