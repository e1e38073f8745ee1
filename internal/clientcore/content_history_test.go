package clientcore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestContentHistoryOutlastsMove(t *testing.T) {
	store := clienttest.Start(t, clienttest.Options{}).NewClient(t, 0)
	clusterVersion, err := store.GetClusterVersion(t.Context())
	require.NoError(t, err)
	require.Equal(t, protocol.Newest, clusterVersion)
	commit := func(mutations ...clientcore.Mutation) clientcore.Version {
		result, err := store.Commit(t.Context(), clientcore.Transaction{Mutations: mutations})
		require.NoError(t, err)
		return result.Version
	}
	expected := object.ContentHistory{SizeBeforeAppends: 4}
	expected.OverwriteVersion = commit(clientcore.Put("log", clientcore.Bytes([]byte("head"))))
	expected.ChangeVersion = commit(clientcore.Append("log", clientcore.Bytes([]byte("tail"))))
	info, err := store.Stat(t.Context(), "log")
	require.NoError(t, err)
	commit(clientcore.Move("log", "log.1", info)...)

	info, err = store.Stat(t.Context(), "log.1")
	require.NoError(t, err)
	actual, isRecorded := info.GetContentHistory()
	require.True(t, isRecorded)
	require.Equal(t, expected, actual)
}
