package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHolesHideNoGarbage(t *testing.T) {
	const holeBytes = 1 << 30
	var estimate garbageEstimate
	require.False(t, estimate.exceedsTolerance(holeBytes, 0, 0), "a sparse file")
	require.False(t, estimate.exceedsTolerance(holeBytes+1000, 1000, 0), "new objects")
	require.False(t, estimate.exceedsTolerance(holeBytes+950, 1000, 0), "5% deleted")
	require.True(t, estimate.exceedsTolerance(holeBytes+600, 1000, 0), "40% deleted")
	estimate.recordCollection(holeBytes+600, 600)
	require.True(t, estimate.exceedsTolerance(holeBytes+600, 1000, 0), "the garbage was too young to delete")
	require.False(t, estimate.exceedsTolerance(holeBytes+600, 600, 0), "the garbage is gone")
	require.True(t, estimate.exceedsTolerance(600, 600, 0), "the sparse file is deleted")
	estimate.recordCollection(600, 600)
	require.False(t, estimate.exceedsTolerance(600, 600, 0), "a collection has found no garbage")
}

func TestMissingCopiesHideNoGarbage(t *testing.T) {
	var estimate garbageEstimate
	require.False(t, estimate.exceedsTolerance(1000, 500, 0), "half of the copies are deferred")
	require.True(t, estimate.exceedsTolerance(600, 500, 0), "40% deleted")
}
