package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaggingExecutorAdmitsTheLookupsOfAPause(t *testing.T) {
	const usualCount, pauseHeartbeats = minLookupQuota / 2, 5
	var reads readService
	runHeartbeat := func(offeredCount int) int {
		defer reads.lookupQuota.adjustLimit(4 * sheddingLag)
		return countAdmittedLookups(&reads, offeredCount)
	}
	for range 2 * savedQuotaHeartbeats {
		runHeartbeat(usualCount)
	}
	require.Equal(t, pauseHeartbeats*usualCount, runHeartbeat(pauseHeartbeats*usualCount))
	const overloadCount = 2 * savedQuotaHeartbeats * minLookupQuota
	require.Less(t, runHeartbeat(overloadCount), overloadCount)
	require.Equal(t, minLookupQuota, runHeartbeat(overloadCount), "under a sustained overload")
}
