package clientcore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestWriteTimeHasClockFromVersion6(t *testing.T) {
	sent := object.WriteTime{Age: time.Second, ClockID: 7, ClockTime: time.Hour}
	for clusterVersion, expected := range map[protocol.Version]object.WriteTime{protocol.V5: {Age: sent.Age}, protocol.V6: sent} {
		store := clienttest.Start(t, clienttest.Options{ClusterVersion: clusterVersion}).NewClient(t, 0)
		_, err := store.GetClusterVersion(t.Context())
		require.NoError(t, err)
		result, err := store.Apply(t.Context(), clientcore.Put("key", clientcore.Bytes([]byte("x"))).WithoutDependency(sent))
		require.NoError(t, err)
		info, err := store.Stat(t.Context(), "key")
		require.NoError(t, err)
		version, actual := info.GetIndependentWrite()
		require.Equal(t, result.Version, version, "cluster version %d", clusterVersion)
		require.Equal(t, expected, actual, "cluster version %d", clusterVersion)
	}
}
