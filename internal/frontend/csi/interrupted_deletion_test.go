package csi

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

// limitedMetadata refuses submissions once remainingCount is zero.
type limitedMetadata struct {
	object.Metadata
	remainingCount *atomic.Int64
}

func (m limitedMetadata) Submit(ctx context.Context, transaction *object.Transaction) (object.Outcome, error) {
	if m.remainingCount.Add(-1) < 0 {
		return object.Outcome{}, fmt.Errorf("injected: %w", object.ErrInvalid)
	}
	return m.Metadata.Submit(ctx, transaction)
}

func TestInterruptedDeleteVolumeLeavesNoKeyWithoutItsDirectory(t *testing.T) {
	const unlimitedCount = 1 << 30
	var remainingCount atomic.Int64
	remainingCount.Store(unlimitedCount)
	store := clienttest.Start(t, clienttest.Options{WrapMetadata: func(_ int, metadata object.Metadata) object.Metadata {
		return limitedMetadata{metadata, &remainingCount}
	}}).NewClient(t, 0)
	controller, request := &controllerService{store: store, volumeDirectory: "volumes"}, &csi.DeleteVolumeRequest{VolumeId: "volumes/data"}
	_, err := controller.CreateVolume(t.Context(), newCreateRequest("data"))
	require.NoError(t, err)
	var mutations []clientcore.Mutation
	for index := range deleteBatchSize + 10 {
		mutations = append(mutations, clientcore.Put(fmt.Sprint("volumes/data/outer/inner/", index), clientcore.Value{}))
	}
	_, err = store.Apply(t.Context(), mutations...)
	require.NoError(t, err)

	remainingCount.Store(1)
	_, err = controller.DeleteVolume(t.Context(), request)
	require.ErrorContains(t, err, "injected")
	page, err := store.List(t.Context(), clientcore.ListRequest{Prefix: "volumes/data/outer", Limit: 2})
	require.NoError(t, err)
	require.Equal(t, []string{"volumes/data/outer/", "volumes/data/outer/inner/"}, []string{page.Entries[0].Key, page.Entries[1].Key})

	remainingCount.Store(unlimitedCount)
	_, err = controller.DeleteVolume(t.Context(), request)
	require.NoError(t, err)
	page, err = store.List(t.Context(), clientcore.ListRequest{Prefix: "volumes/data"})
	require.NoError(t, err)
	require.Empty(t, page.Entries)
}
