package executor_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/executor/executortest"
	"tierstore.example/tierstore/internal/metadata/watermark"
)

// A page that is read in one piece keeps a processor from requests for tens of milliseconds.
func TestExportPausesWithinAPage(t *testing.T) {
	const keyCount, maxKeysPerStep = 10_000, 1024
	store, partition, pauseCount := executortest.NewStore(), cluster.Partition{Count: 1}, 0
	e, err := executor.Open(executor.Config{
		Partition: partition, Store: store, Stable: new(watermark.Watermark), PageSize: 2 << 20, Pause: func() { pauseCount++ },
	})
	require.NoError(t, err)
	for index := range keyCount {
		require.NoError(t, store.Write([]executor.Pair{{Key: fmt.Appendf(nil, "rkey%05d", index), Value: []byte{1}}}))
	}
	page, err := e.Export(0, executor.PageRequest{Partition: partition})
	require.NoError(t, err)
	require.Len(t, page.Pairs, keyCount)
	require.GreaterOrEqual(t, pauseCount, keyCount/maxKeysPerStep, "pauses in a page of %d keys", keyCount)
}
