package load

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

var garbage []byte

func countCollections(allocatedBytes int) uint32 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range allocatedBytes >> 20 {
		garbage = make([]byte, 1<<20)
	}
	runtime.ReadMemStats(&after)
	return after.NumGC - before.NumGC
}

func TestHeapReserveDefersCollectionsUntilItIsUsedOrReleased(t *testing.T) {
	const reserveBytes = 96 << 20
	limit := debug.SetMemoryLimit(-1)
	var reserve heapReserve
	reserve.prepare(t.Context(), heapSizes{reserveBytes, reserveBytes / 4})()
	require.Zero(t, countCollections(reserveBytes/2), "within the reserve")
	require.NotZero(t, countCollections(reserveBytes), "beyond the reserve")
	reserve.release()
	require.Equal(t, limit, debug.SetMemoryLimit(-1))
	require.NotZero(t, countCollections(reserveBytes/2), "after the release")
}
