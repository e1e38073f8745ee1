package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
)

func countAdmittedLookups(reads *readService, offeredCount int) (count int) {
	for range offeredCount {
		if reads.AdmitLookup() == nil {
			count++
		}
	}
	return count
}

// The log takes a third of the executor's time, and gets only what the lookups leave.
func TestOverloadedExecutorShedsLookupsInsteadOfBeingEvicted(t *testing.T) {
	const capacity, heartbeatCount = 2000, 600
	const logCost, lookupCost = timeouts.Heartbeat / 3, timeouts.Heartbeat * 2 / 3 / capacity
	for _, offeredCount := range []int{capacity * 11 / 10, 2 * capacity, 10 * capacity} {
		var reads readService
		var lag time.Duration
		totalCount := 0
		for range heartbeatCount {
			count := min(countAdmittedLookups(&reads, offeredCount), int(timeouts.Heartbeat/lookupCost))
			logTime := timeouts.Heartbeat - time.Duration(count)*lookupCost
			lag = max(0, lag+timeouts.Heartbeat-logTime*timeouts.Heartbeat/logCost)
			require.Less(t, lag, control.EvictionLag, "lag at %d lookups per heartbeat", offeredCount)
			reads.lookupQuota.adjustLimit(lag)
			totalCount += count
		}
		require.Greater(t, totalCount, capacity*heartbeatCount*2/3, "answers at %d lookups per heartbeat", offeredCount)
	}
}

func TestLagThatLookupsCannotCauseShedsNone(t *testing.T) {
	const processorCount = 5
	var reads readService
	reads.lookupQuota.processorCount = processorCount
	for heartbeat := range 20 {
		require.Equal(t, processorCount*minLookupQuota, countAdmittedLookups(&reads, processorCount*minLookupQuota), "heartbeat %d", heartbeat)
		reads.lookupQuota.adjustLimit(4 * sheddingLag)
	}
}

func TestOnlySustainedLagShedsLookups(t *testing.T) {
	const offeredCount = 10 * minLookupQuota
	s := newScript(t, 1, 3)
	runHeartbeats := func(count int, lag time.Duration) (admittedCount int) {
		for range count {
			s.advanceTime(timeouts.Heartbeat)
			s.log.feedLag = lagTracker{lastDuration: lag, hasReachedTarget: true}
			s.runHeartbeat()
			admittedCount = countAdmittedLookups(s.readService, offeredCount)
		}
		return admittedCount
	}
	require.Equal(t, offeredCount, runHeartbeats(sheddingHeartbeatCount-1, 4*sheddingLag), "after a pause")
	require.Equal(t, offeredCount, runHeartbeats(1, 0))
	require.Equal(t, offeredCount/2, runHeartbeats(sheddingHeartbeatCount, 2*sheddingLag))
	require.Equal(t, minLookupQuota, runHeartbeats(10, 2*sheddingLag), "behind a slow link")
	require.Equal(t, offeredCount, runHeartbeats(30, 0), "after the lag")
	require.Zero(t, s.lookupQuota.limit.Load())
}
