package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

// A process that starts to starve after the first check of the detour finishes everything late.
func TestDirectAttemptThatPrecedesTheDetourIsNoCut(t *testing.T) {
	const secondDetourTime = 3 * time.Second
	for directTime, expected := range map[time.Duration]bool{time.Millisecond: false, secondDetourTime: false, time.Hour: true} {
		virtualtime.Run(t, func(t *testing.T) {
			detourTime := time.Millisecond
			isDetourUp := func() bool {
				time.Sleep(detourTime)
				detourTime = secondDetourTime
				return true
			}
			require.Equal(t, expected, checkDirectPathFails(isDetourUp, func() *linkAttempts {
				return startLinkAttempts(t.Context(), 1, func(ctx context.Context, _ int) error { return clock.Sleep(ctx, directTime) })
			}), "directTime=%v", directTime)
		})
	}
}

type cutLinks struct{}

func (cutLinks) IsCut(_, _ cluster.NodeID) bool      { return true }
func (cutLinks) GetLinkDelay(_, _ int) time.Duration { return 0 }

// A timeout in wall time would expire during a pause of the process, and fail all attempts at once.
func TestDirectAttemptsEndOnlyWithTheirCheck(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const timeout = time.Minute
		network := &Network{ctx: t.Context(), self: &security.Credential{Node: 1}, config: Config{Faults: cutLinks{}}}
		m, start := &linkMonitor{network: network, targets: []*cluster.Node{{ID: 2, Site: 1}}}, time.Now()
		require.False(t, m.isDirectPathUp(timeout))
		require.Equal(t, timeout, time.Since(start))
	})
}
