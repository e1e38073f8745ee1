package client_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
)

func TestCommitAndRead(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	attributes := client.Attributes{UID: 7, Extended: []client.ExtendedAttribute{{Name: "user.class", Value: "first"}}}
	transaction := client.Transaction{
		Conditions: []client.Condition{client.IfAbsent("other"), client.IfAbsent("fare")},
		Mutations: []client.Mutation{
			client.Put("fare", client.Bytes([]byte("412"))).WithAttributes(attributes, client.SetUID),
			client.Add("count", 3),
		},
	}
	result, err := store.Commit(ctx, transaction)
	require.NoError(t, err)
	require.EqualValues(t, 3, result.GetNumber(1))

	_, err = store.Commit(ctx, transaction)
	var conflict *client.ConflictError
	require.ErrorAs(t, err, &conflict)
	require.Equal(t, "fare", conflict.Key)

	objects, err := store.ReadMany(ctx, client.ReadRequest{Key: "other"}, client.ReadRequest{Key: "fare", Length: 2})
	require.NoError(t, err)
	require.False(t, objects[0].Exists())
	require.Equal(t, "41", string(objects[1].Data))
	require.Equal(t, result.Version, objects[1].Version)
	require.Equal(t, attributes.Extended, objects[1].Extended)
}

func TestSnapshotIgnoresLaterUpdate(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	_, err := store.PutBytes(ctx, "cart", []byte("a"))
	require.NoError(t, err)
	sizes := make(map[string]int64)
	err = store.View(ctx, func(snapshot *client.Snapshot) error {
		_, err := store.Update(ctx, func(tx *client.Tx) error {
			cart, err := tx.Get(ctx, "cart")
			tx.Put("cart", append(cart.Data, 'b'))
			return err
		})
		for entry, err := range snapshot.ListAll(ctx, client.ListRequest{}) {
			require.NoError(t, err)
			sizes[entry.Key] = entry.Size
		}
		return err
	})
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"cart": 1}, sizes)
	cart, err := store.Get(ctx, "cart")
	require.NoError(t, err)
	require.Equal(t, "ab", string(cart.Data))
}

func TestPinnedObjectKeepsItsContent(t *testing.T) {
	store, ctx := clienttest.New(t), t.Context()
	content := bytes.Repeat([]byte("0123456789"), 100_000)
	_, err := store.Put(ctx, "large", bytes.NewReader(content))
	require.NoError(t, err)
	object, err := store.Read(ctx, client.ReadRequest{Key: "large", Pin: true})
	require.NoError(t, err)
	require.True(t, object.IsPinned())
	_, err = store.Delete(ctx, "large")
	require.NoError(t, err)

	reader := store.NewReader(ctx, object)
	defer reader.Close()
	require.Equal(t, object.Info, reader.Info)
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, data))
	_, err = store.OpenReader(ctx, "large")
	require.ErrorIs(t, err, client.ErrNotFound)
}
