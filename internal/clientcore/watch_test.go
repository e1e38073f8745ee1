package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestWatchStaysInsideTheCredentialsPrefix(t *testing.T) {
	t.Parallel()
	cluster, ctx := clienttest.Start(t, clienttest.Options{}), t.Context()
	writer := cluster.NewClient(t, 0)
	reader := clienttest.Connect(t, cluster.GetRestrictedConfig(1, clientcore.Access{Prefix: "a/", IsReadOnly: true}))
	watcher, err := reader.Watch(ctx, "a/", 0)
	require.NoError(t, err)
	for _, prefix := range []string{"", "a", "b/"} {
		_, err = reader.Watch(ctx, prefix, 0)
		require.ErrorIs(t, err, clientcore.ErrPermission)
		// The node refuses a client that does not check.
		require.ErrorIs(t, reader.PollEvents(ctx, prefix, watcher.GetCursor()), clientcore.ErrPermission)
	}
	result, err := writer.Apply(ctx, clientcore.Put("a/", clientcore.Bytes(nil)), clientcore.Put("b", clientcore.Bytes(nil)))
	require.NoError(t, err)
	batch, err := watcher.Next(ctx)
	require.NoError(t, err)
	require.Equal(t, []clientcore.Event{{Key: "a/", Version: result.Version}}, batch.Events)
}

func TestWatchNeedsAFinalizedCluster(t *testing.T) {
	t.Parallel()
	store := clienttest.Start(t, clienttest.Options{ClusterVersion: protocol.V5}).NewClient(t, 0)
	_, err := store.Watch(t.Context(), "", 0)
	require.ErrorContains(t, err, "a watch")
	require.ErrorContains(t, err, "finalize")
}
