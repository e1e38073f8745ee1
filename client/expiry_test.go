package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
)

func TestTTLFollowsARenameButNoCopy(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	requireTTL := func(key string, expected time.Duration) {
		t.Helper()
		info, err := store.Stat(ctx, key)
		require.NoError(t, err)
		require.Equal(t, expected, info.GetTTL(), key)
		remaining, hasTTL, err := store.GetRemainingTTL(ctx, info)
		require.NoError(t, err)
		require.Equal(t, expected != 0, hasTTL)
		require.InDelta(t, expected, remaining, float64(time.Minute))
	}
	_, err := store.Apply(ctx, client.Put("hold", client.Value{}).WithTTL(time.Hour).WithAttributes(client.Attributes{UID: 7}, client.SetUID))
	require.NoError(t, err)
	_, err = store.Copy(ctx, "hold", "copy")
	require.NoError(t, err)
	_, err = store.Rename(ctx, "hold", "renamed")
	require.NoError(t, err)
	requireTTL("copy", 0)
	requireTTL("renamed", time.Hour)

	for expected, change := range map[time.Duration]client.Mutation{0: client.ClearTTL("renamed"), 2 * time.Hour: client.SetTTL("renamed", 2*time.Hour)} {
		_, err = store.Update(ctx, func(tx *client.Tx) error {
			tx.Apply(change)
			info, err := tx.Stat(ctx, "renamed")
			tx.Apply(client.Put("copy", client.CopyOf("renamed", info)).WithAttributes(info.Attributes, client.SetAll))
			tx.Apply(client.Move("renamed", "moved", info)...)
			return err
		})
		require.NoError(t, err)
		requireTTL("copy", 0)
		requireTTL("moved", expected)
		_, err = store.Rename(ctx, "moved", "renamed")
		require.NoError(t, err)
	}
	_, err = store.Apply(ctx, client.SetTTL("hold", time.Hour))
	require.ErrorIs(t, err, client.ErrNotFound)
}
