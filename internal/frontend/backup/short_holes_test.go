package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

func TestRestoreKeepsShortHoles(t *testing.T) {
	const holeLength = minHoleLength / 2
	source, cluster := clienttest.New(t), clienttest.Start(t, clienttest.Options{})
	data, hole := clientcore.Bytes([]byte("data")), clientcore.Zeros(holeLength)
	_, err := source.Apply(t.Context(), clientcore.Put("sparse", clientcore.Concat(data, hole, data, hole, data, hole, data)))
	require.NoError(t, err)
	require.NoError(t, restoreFromPipe(t, cluster.NewClient(t, 0), writeArchive(t, source, ""), Options{}))
	restored, _, err := object.Lookup(t.Context(), cluster.Metadata, "sparse", 0)
	require.NoError(t, err)
	var storedSize int64
	for _, extent := range restored.Value {
		if extent.IsStored() {
			storedSize += extent.Length
		}
	}
	expectedfailure.Run(t, "A restored sparse file takes more space", func(t require.TestingT) { require.Less(t, storedSize, int64(holeLength)) })
}
