package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

func TestLastPingOfADetourEndsOnlyIfItsRelayStaysSilent(t *testing.T) {
	const replyTime = 10 * time.Second
	for _, testCase := range []struct {
		silence    time.Duration
		isCanceled bool
	}{{0, false}, {timeouts.Suspicion, false}, {time.Hour, true}} {
		virtualtime.Run(t, func(t *testing.T) {
			start := time.Now()
			isRelaySilent := func() bool { return time.Since(start) < testCase.silence }
			err := pingDetour(t.Context(), isRelaySilent, func(ctx context.Context) error { return clock.Sleep(ctx, replyTime) })
			require.Equal(t, testCase.isCanceled, err != nil, "%+v", testCase)
			require.Equal(t, testCase.isCanceled, time.Since(start) < timeouts.Eviction, "%+v", testCase)
		})
	}
}
