package clientcore_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/storage/maintenance"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// scanHookMetadata ends each scan, after its last record, with the result of beforeScan.
type scanHookMetadata struct {
	object.Metadata
	beforeScan func() error
}

func (m scanHookMetadata) Scan(ctx context.Context, prefix string, visit func([]object.KeyedRecord) error) (object.Timestamp, error) {
	hookErr := m.beforeScan()
	at, err := m.Metadata.Scan(ctx, prefix, visit)
	return at, cmp.Or(err, hookErr)
}

func startWithScanHook(t *testing.T, beforeScan func(nodeIndex int) error) *clienttest.Cluster {
	return clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.First, WrapMetadata: func(nodeIndex int, metadata object.Metadata) object.Metadata {
		return scanHookMetadata{metadata, func() error { return beforeScan(nodeIndex) }}
	}})
}

func startScannedCluster(t *testing.T) (_ *clienttest.Cluster, killScanNode func()) {
	var scanNodeIndex atomic.Int64
	cluster := startWithScanHook(t, func(nodeIndex int) error { scanNodeIndex.Store(int64(nodeIndex)); return nil })
	return cluster, func() { cluster.Kill(int(scanNodeIndex.Load())) }
}

// scanAcrossNodeLoss scans records that exceed the spool's memory, and kills the scan's node in the first visit.
func scanAcrossNodeLoss(t *testing.T, temporaryDirectory string) error {
	const keyCount, attributeSize = 500, 60 << 10
	cluster, killScanNode := startScannedCluster(t)
	store := cluster.NewClient(t, 0)
	attributes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: "user.padding", Value: strings.Repeat("x", attributeSize)}}}
	var expected, actual []string
	for index := range keyCount {
		expected = append(expected, fmt.Sprint("key", index))
		require.NoError(t, getError(store.Apply(t.Context(), clientcore.Put(expected[index], clientcore.Value{}).WithAttributes(attributes, 0))))
	}
	t.Setenv("TMPDIR", temporaryDirectory)
	_, err := store.Scan(t.Context(), "key", func(entry clientcore.Object) error {
		if actual = append(actual, entry.Key); len(actual) == 1 {
			killScanNode()
			putObject(t, store, "key after the snapshot", nil)
		}
		require.Equal(t, attributes.Extended, entry.Extended)
		return nil
	})
	if err == nil {
		require.ElementsMatch(t, expected, actual)
	}
	return err
}

func TestScanOutlastsItsNode(t *testing.T) { require.NoError(t, scanAcrossNodeLoss(t, t.TempDir())) }

func TestScanBeyondItsSpoolOutlastsItsNode(t *testing.T) {
	err := scanAcrossNodeLoss(t, t.TempDir()+"/missing")
	expectedfailure.Run(t, "A large backup or Scan fails with its node", func(t require.TestingT) { require.NoError(t, err) })
}

func TestScanStartsAgainBeforeItsFirstVisit(t *testing.T) {
	var hasFailed atomic.Bool
	store := startWithScanHook(t, func(int) error {
		if hasFailed.Swap(true) {
			return nil
		}
		return object.ErrUnavailable
	}).NewClient(t, 0)
	putObject(t, store, "key", nil)
	visitCount := 0
	_, err := store.Scan(t.Context(), "key", func(clientcore.Object) error { visitCount++; return nil })
	require.NoError(t, err)
	require.Equal(t, 1, visitCount)
}

func TestOtherNodeRenewsTheHoldOfAScan(t *testing.T) {
	defer clientcore.SetScanKeepAliveInterval(10 * time.Millisecond)()
	cluster, killScanNode := startScannedCluster(t)
	store := cluster.NewClient(t, 0)
	putObject(t, store, "key", nil)
	listHolds := func() []object.ListEntry {
		page, err := cluster.Metadata.List(t.Context(), object.ListRequest{Prefix: maintenance.HoldPrefix, After: maintenance.HoldPrefix, Limit: 10})
		require.NoError(t, err)
		return page.Entries
	}
	_, err := store.Scan(t.Context(), "key", func(clientcore.Object) error {
		expected, err := maintenance.DecodeBlockPin(&listHolds()[0].Info)
		require.NoError(t, err)
		killScanNode()
		for range 3 {
			cluster.Metadata.AdvanceLogTime(maintenance.HoldLifetime / 2)
			oldestVersion := cluster.Metadata.GetLogTime().Add(-maintenance.HoldLifetime / 4)
			waitUntil(t, "the hold is renewed", func() bool {
				holds := listHolds()
				last := &holds[len(holds)-1].Info
				actual, err := maintenance.DecodeBlockPin(last)
				require.NoError(t, err)
				return last.Version > oldestVersion && actual.CreatedAt == expected.CreatedAt
			})
		}
		return nil
	})
	require.NoError(t, err)
	waitUntil(t, "the holds are released", func() bool { return len(listHolds()) == 0 })
}

func TestReaderOfAScanRetainsItsBlocksBeforeTheHoldEnds(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	putObject(t, store, "key", objecttest.GenerateBytes(1, 1<<20))
	var reader *clientcore.Reader
	var block object.BlockID
	_, err := store.Scan(t.Context(), "key", func(entry clientcore.Object) error {
		reader, block = store.NewReader(t.Context(), entry), entry.GetLayout().GetSegments()[0].Capability.Block
		return nil
	})
	require.NoError(t, err)
	defer reader.Close()
	_, isRetained := cluster.Storage.RetainedBlocks.Load(block)
	require.True(t, isRetained)
}

func TestCanceledScanWithOpenReaderEndsItsSession(t *testing.T) {
	store := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.First}).NewClient(t, 0)
	putObject(t, store, "key", objecttest.GenerateBytes(1, 1<<20))
	reader, err := store.OpenReader(t.Context(), "key")
	require.NoError(t, err)
	defer reader.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	start := time.Now()
	_, err = store.Scan(ctx, "key", func(clientcore.Object) error { cancel(); return ctx.Err() })
	require.ErrorIs(t, err, context.Canceled)
	waitUntil(t, "the hold is released", func() bool {
		page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: maintenance.HoldPrefix, After: maintenance.HoldPrefix})
		return err == nil && len(page.Entries) == 0
	})
	require.Less(t, time.Since(start), clientwire.ScanIdleTimeout)
}

// A process may exit as soon as Scan returns, so the end of the session cannot be left to a goroutine.
func TestCanceledScanRetainsItsReadersBeforeItReturns(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	putObject(t, store, "key", objecttest.GenerateBytes(1, 1<<20))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var reader *clientcore.Reader
	var block object.BlockID
	_, err := store.Scan(ctx, "key", func(entry clientcore.Object) error {
		reader, block = store.NewReader(t.Context(), entry), entry.GetLayout().GetSegments()[0].Capability.Block
		cancel()
		return ctx.Err()
	})
	_, isRetained := cluster.Storage.RetainedBlocks.Load(block)
	require.ErrorIs(t, err, context.Canceled)
	defer reader.Close()
	require.True(t, isRetained)
}
