package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/client"
	"tierstore.example/tierstore/client/clienttest"
	"tierstore.example/tierstore/internal/namespace"
)

func TestPutMarksADirectoryWithoutAMode(t *testing.T) {
	store := clienttest.New(t)
	require.NoError(t, getError(store.Apply(t.Context(), client.Put("plain/", client.Value{}),
		client.Put("dated/", client.Value{}).WithAttributes(client.Attributes{ModifyTime: 1}, client.SetModifyTime))))
	for _, key := range []string{"plain/", "dated/"} {
		info, err := store.Stat(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, []client.ExtendedAttribute{{Name: namespace.ExplicitAttribute}}, info.Extended, key)
	}
}
