package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func TestOnlyAKeyInConstantUseOrAtADistanceIsRefreshed(t *testing.T) {
	const hitsPerUse = 20
	for name, testCase := range map[string]struct {
		roundTrip, useInterval time.Duration
		expected               bool
	}{
		"constant use": {-time.Minute, minUseInterval, true},
		"rare use":     {-time.Minute, 6 * minUseInterval, false},
		"distant node": {maxFastRoundTrip, 6 * minUseInterval, true},
	} {
		// A negative round trip stays short however long this thread is delayed.
		sentAt := clock.Now() - testCase.roundTrip
		state := newRefreshState(&ReadRequest{NeedsValidity: true}, sentAt, sentAt)
		state.dueAt = sentAt + 10*time.Millisecond
		isRefreshed := false
		for elapsed := time.Duration(0); elapsed < 20*time.Millisecond; elapsed += testCase.useInterval {
			for range hitsPerUse {
				isRefreshed = state.recordHit(sentAt+elapsed) || isRefreshed
			}
		}
		require.Equal(t, testCase.expected, isRefreshed, name)
	}
}

func TestAKeyHasOneRefreshInFlight(t *testing.T) {
	cache, isAccepted := newTestCache(), false
	var inFlight []func([]Object, error)
	refresh := func(key string) int {
		cache.startRefresh(ReadRequest{Key: key}, func(_ []ReadRequest, done func([]Object, error)) bool {
			if isAccepted {
				inFlight = append(inFlight, done)
			}
			return isAccepted
		})
		return len(inFlight)
	}
	refresh("a/")
	isAccepted = true
	require.Equal(t, 1, refresh("a/"), "after a refresh that was not sent")
	require.Equal(t, 1, refresh("a/"), "during a refresh")
	require.Equal(t, 2, refresh("b/"), "another key")
	inFlight[0](nil, ErrUnavailable)
	require.Equal(t, 3, refresh("a/"), "after a failed refresh")
}

func TestLateReplyDoesNotShortenTheValidityOfADirectory(t *testing.T) {
	cache, now := newTestCache(), clock.Now()
	requests := []ReadRequest{{Key: "a/", IsShared: true, NeedsValidity: true}}
	for _, validity := range []time.Duration{time.Hour, 2 * time.Hour, 0, time.Minute} {
		r := &readCall{target: new(endpoint)}
		r.setReads(requests, 0, now)
		cache.prepareReads(r, requests)
		r.reply.Results = []clientwire.Result{{Info: Info{Version: 7}, Validity: validity}}
		cache.acceptReply(r, requests)
	}
	require.True(t, cache.Get(now+2*time.Hour-1, "a/", 0).IsFresh)
	require.False(t, cache.Get(now+2*time.Hour, "a/", 0).IsFresh)
}

func TestValidityCoversTheLatencyOfReadsAtANodeThatWasNotProbed(t *testing.T) {
	cache := newTestCache()
	require.Equal(t, sharedValidity, cache.extendValidity(new(endpoint), sharedValidity))
	for range 100 {
		cache.readLatency.record(8 * time.Millisecond)
	}
	require.Greater(t, cache.extendValidity(new(endpoint), sharedValidity), sharedValidity+8*time.Millisecond)
}
