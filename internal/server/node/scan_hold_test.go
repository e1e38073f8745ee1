package node_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/storage/maintenance"
)

func TestStalledScanNarrowsItsHoldToItsBlocks(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.First})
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
		hold := waitForRenewedHold(t, store)
		require.Zero(t, hold.MaxDeadline)
		require.NotZero(t, hold.CreatedAt)
		require.Equal(t, expected, hold.Filter)
		return nil
	})
	require.NoError(t, err)
}

// fullDiskMetadata refuses what full disks refuse, once isFull is set.
type fullDiskMetadata struct {
	object.Metadata
	isFull *atomic.Bool
}

func (m fullDiskMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if m.isFull.Load() && transaction.GetSpaceUse() != object.AddsNothing {
		return object.Outcome{}, object.ErrNoSpace
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestScanRenewsItsHoldOnFullDisks(t *testing.T) {
	var isFull atomic.Bool
	store := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.First, WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return fullDiskMetadata{metadata, &isFull}
	}}).NewClient(t, 0)
	_, err := store.PutBytes(t.Context(), "scanned", objecttest.GenerateBytes(1, 1<<20))
	require.NoError(t, err)
	isFull.Store(true)
	_, err = store.Scan(t.Context(), "scanned", func(clientcore.Object) error {
		hold := waitForRenewedHold(t, store)
		require.NotEmpty(t, hold.Filter.Bits)
		return nil
	})
	require.NoError(t, err)
}

func waitForRenewedHold(t *testing.T, store *clientcore.Client) (hold maintenance.BlockPin) {
	waitUntil(t, "the hold has a filter", func() error {
		page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: maintenance.HoldPrefix, After: maintenance.HoldPrefix})
		if err != nil || len(page.Entries) != 1 || len(page.Entries[0].Extended) != 1 {
			return errors.Join(fmt.Errorf("%d holds, expected one with an attribute", len(page.Entries)), err)
		}
		return codec.Decode([]byte(page.Entries[0].Extended[0].Value), &hold)
	})
	return hold
}
