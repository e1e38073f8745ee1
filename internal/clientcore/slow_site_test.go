package clientcore

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

func TestValidityOfAFileIsLongOnlyWhileCommitsAreSlow(t *testing.T) {
	const ms = time.Millisecond
	for _, testCase := range []struct{ read, commit, expected time.Duration }{
		{2 * ms, 400 * ms, 8 * ms},
		{25 * ms, 0, object.MaxValidity},
		{25 * ms, 60 * ms, object.MaxValidity},
		{25 * ms, 200 * ms, 50 * ms},
		{45 * ms, 200 * ms, 50 * ms},
		{25 * ms, 400 * ms, 75 * ms},
		{65 * ms, 2000 * ms, object.MaxRemoteValidity},
	} {
		cache := newTestCache()
		cache.readLatency.excess.Store(int64(testCase.read - minMedianLatency))
		cache.commitLatency.record(testCase.commit, clock.Now()+time.Hour)
		require.Equal(t, testCase.expected, cache.extendValidity(new(endpoint), sharedValidity), "%+v", testCase)
	}
}

func TestLatencyEstimateEndsWithItsSamples(t *testing.T) {
	var latency expiringLatency
	latency.record(time.Second, 0)
	require.Equal(t, time.Second, latency.get(latencyLifetime-1))
	require.Zero(t, latency.get(latencyLifetime))
	latency.record(time.Second/10, latencyLifetime)
	require.Equal(t, time.Second/10, latency.get(latencyLifetime))
}

func TestAsyncReadTimeoutFollowsTheLatency(t *testing.T) {
	cache := newTestCache()
	for latency, expected := range map[time.Duration]time.Duration{
		2 * time.Millisecond: asyncReadTimeout, 65 * time.Millisecond: 260 * time.Millisecond, time.Second: maxAsyncReadTimeout,
	} {
		cache.readLatency.excess.Store(int64(latency - minMedianLatency))
		require.Equal(t, expected, cache.getAsyncReadTimeout(), "median latency %v", latency)
	}
}

func TestRefreshBatchesOverlapWhileTheirKeysAreUsed(t *testing.T) {
	var batch refreshBatch
	use := func(key string, now time.Duration) bool {
		return batch.recordUse(&refreshState{request: ReadRequest{Key: key}}, now)
	}
	use("a/", 0)
	use("b/", refreshBatchInterval)
	require.Len(t, batch.takeDueRequests(refreshBatchInterval), 2)
	require.Empty(t, batch.takeDueRequests(2*refreshBatchInterval-1), "within the interval")
	require.Len(t, batch.takeDueRequests(2*refreshBatchInterval), 2, "before any reply")
	const now = batchedKeyLifetime + 1
	require.Equal(t, []ReadRequest{{Key: "b/"}}, batch.takeDueRequests(now), "after the lifetime of a/")
	for count := 2; count <= 2*maxBatchedKeyCount; count++ {
		require.Equal(t, count <= maxBatchedKeyCount, use(strconv.Itoa(count), now), "key number %d", count)
	}
}
