package clientcore_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/object/objecttest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// faultyMetadata fails the submissions of its first transaction with err, after applying them if isApplied.
type faultyMetadata struct {
	object.Metadata
	err       error
	isApplied bool
	firstID   *atomic.Value
	isRetried *atomic.Bool
}

func (m faultyMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	m.firstID.CompareAndSwap(nil, transaction.ID)
	if m.firstID.Load() != transaction.ID {
		m.isRetried.Store(true)
		return m.Metadata.Submit(ctx, transaction)
	}
	if m.isApplied {
		_, _ = m.Metadata.Submit(ctx, transaction)
	}
	return object.Outcome{}, m.err
}

func TestUploadOutlastsFailedStagingCommits(t *testing.T) {
	for name, fault := range map[string]faultyMetadata{
		"rejected": {err: object.ErrOverloaded}, "lost": {err: object.ErrUnknownOutcome}, "applied": {err: object.ErrUnknownOutcome, isApplied: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fault.firstID, fault.isRetried = new(atomic.Value), new(atomic.Bool)
			cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
				fault.Metadata = metadata
				return fault
			}})
			config := cluster.GetConfig(0)
			config.Timeout = 3 * time.Second
			store, content := clienttest.Connect(t, config), objecttest.GenerateBytes(0, clientwire.BlockSize+1)
			uploader := store.NewUploader(t.Context())
			defer uploader.Close()
			uploader.SetStagingInterval(10 * time.Millisecond)
			_, err := uploader.Write(content)
			require.NoError(t, err)
			require.Eventually(t, fault.isRetried.Load, 30*time.Second, time.Millisecond)
			value, err := uploader.Flush()
			require.NoError(t, err)
			require.NoError(t, clientcore.RetryOverloaded(t.Context(), func() error {
				_, err := store.Apply(t.Context(), clientcore.Put("key", value))
				return err
			}))
			stored, err := store.Get(t.Context(), "key")
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, stored.Data))
		})
	}
}

func TestTimeoutBoundsTheWaitBehindStalledTransfers(t *testing.T) {
	cluster, content := clienttest.Start(t, clienttest.Options{}), make([]byte, 2<<20)
	_, err := cluster.NewClient(t, 0).PutBytes(t.Context(), "key", content)
	require.NoError(t, err)
	config := cluster.GetConfig(0)
	config.Timeout = 500 * time.Millisecond
	store := clienttest.Connect(t, config)
	store.HoldTransferSlots()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(30*time.Second, cancel).Stop()
	_, err = store.PutBytes(ctx, "key", content)
	require.ErrorIs(t, err, clientcore.ErrUnavailable)
	_, err = store.Get(ctx, "key")
	require.ErrorIs(t, err, clientcore.ErrUnavailable)
	require.NoError(t, ctx.Err())
}

func TestTryReadManyDoesNotRetainItsRequests(t *testing.T) {
	store := clienttest.New(t)
	_, err := store.PutBytes(t.Context(), "first", []byte("first"))
	require.NoError(t, err)
	for range 20 {
		var objects []clientcore.Object
		require.Eventually(t, func() bool {
			requests, results := []clientcore.ReadRequest{{Key: "first", Length: 5}}, make(chan []clientcore.Object, 1)
			if store.TryReadMany(requests, func(objects []clientcore.Object, _ error) { results <- objects }) {
				requests[0].Key = "second"
				objects = <-results
			}
			return objects != nil
		}, 30*time.Second, time.Millisecond)
		require.Equal(t, "first", objects[0].Key)
	}
}

// idleMetadata lists at a snapshot that is a minute old, until a transaction is submitted.
type idleMetadata struct {
	object.Metadata
	isAdvanced *atomic.Bool
}

func (m idleMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	m.isAdvanced.Store(true)
	return m.Metadata.Submit(ctx, transaction)
}

func (m idleMetadata) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	page, err := m.Metadata.List(ctx, request)
	if !m.isAdvanced.Load() {
		page.Timestamp = page.Timestamp.Add(-time.Minute)
	}
	return page, err
}

func TestListingOfAnIdleLogSatisfiesItsPrefixCondition(t *testing.T) {
	var isAdvanced atomic.Bool
	cluster := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return idleMetadata{metadata, &isAdvanced}
	}})
	cluster.Metadata.AdvanceLogTime(2 * time.Minute)
	tx := cluster.NewClient(t, 0).Begin()
	_, listErr := tx.List(t.Context(), clientcore.ListRequest{Prefix: "seats/"})
	tx.Put("seats/1", nil)
	_, err := tx.Commit(t.Context())
	require.NoError(t, errors.Join(listErr, err))
}

func TestRepeatedReadOfCollectedBlocksFindsTheKey(t *testing.T) {
	cluster := clienttest.Start(t, clienttest.Options{})
	store := cluster.NewClient(t, 0)
	mutations := []clientcore.Mutation{clientcore.Put("key", clientcore.Bytes(objecttest.GenerateBytes(0, clientwire.MaxDirectReadSize)))}
	// The inline bytes make three attempts count as more than one reply can hold.
	for range 8 {
		mutations = append(mutations, clientcore.Append("key", clientcore.Bytes(objecttest.GenerateBytes(1, 60_000))))
	}
	_, err := store.Apply(t.Context(), mutations...)
	require.NoError(t, err)
	var readCount atomic.Int64
	cluster.Storage.BeforeTransfer.Store(new(func(bool) error {
		if readCount.Add(1) <= 2 {
			return object.ErrExpired
		}
		return nil
	}))
	stored, err := store.Read(t.Context(), clientcore.ReadRequest{Key: "key", Length: clientwire.MaxDirectReadSize, Pin: true})
	require.NoError(t, err)
	require.Len(t, stored.Data, clientwire.MaxDirectReadSize)
}

func TestFailedReadAheadIsFetchedAgain(t *testing.T) {
	const firstLength = 1 << 20
	cluster, content := clienttest.Start(t, clienttest.Options{}), objecttest.GenerateBytes(0, 8<<20)
	store := cluster.NewClient(t, 0)
	_, err := store.PutBytes(t.Context(), "key", content)
	require.NoError(t, err)
	reader, err := store.OpenReader(t.Context(), "key")
	require.NoError(t, err)
	defer reader.Close()
	actual := make([]byte, len(content))
	for part := range slices.Chunk(actual[:firstLength], 4096) {
		_, err = io.ReadFull(reader, part)
		require.NoError(t, err)
	}
	reader.WaitForReadAhead()

	// Only a read-ahead meets the failure, since the consumer reads buffered bytes meanwhile.
	var hasFailed atomic.Bool
	cluster.Storage.BeforeTransfer.Store(new(func(bool) error {
		hasFailed.Store(true)
		return object.ErrCorrupt
	}))
	offset := firstLength
	for ; !hasFailed.Load(); offset += 4096 {
		_, err = io.ReadFull(reader, actual[offset:offset+4096])
		require.NoError(t, err)
		reader.WaitForReadAhead()
	}
	cluster.Storage.BeforeTransfer.Store(nil)
	_, err = io.ReadFull(reader, actual[offset:])
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
}
