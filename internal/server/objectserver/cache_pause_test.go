package objectserver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestRejectedLargeReadPausesCacheWritesOnlyOnSaturatedProcessors(t *testing.T) {
	f := startServerFixture(t)
	admitReply := func(schedulingDelay time.Duration) error {
		f.measureSchedulingDelay = func(context.Context) (time.Duration, bool) { return schedulingDelay, true }
		return f.admitReply(t.Context(), new(transport.Request), 1<<20)
	}
	require.NoError(t, admitReply(time.Second))
	require.NoError(t, f.transfers.Acquire(t.Context(), 1<<30, admission.NoMaxWait))
	require.ErrorIs(t, admitReply(0), object.ErrOverloaded)
	require.Zero(t, f.storage.pauseCount)
	require.ErrorIs(t, admitReply(time.Second), object.ErrOverloaded)
	require.Equal(t, 1, f.storage.pauseCount)
}
