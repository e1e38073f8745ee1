package fusedevice

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/test/virtualtime"
)

func TestSignalDoesNotRaceWithTimeout(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		for timeout, expected := range map[time.Duration]error{InterruptDelay: nil, 2 * InterruptDelay: unix.EINTR} {
			call := waitingCall{deadline: clock.Now() + timeout, interrupted: make(chan struct{})}
			call.ctx, call.cancel = context.WithCancelCause(t.Context())
			call.signal()
			time.Sleep(2 * InterruptDelay)
			require.Equal(t, expected, context.Cause(call.ctx), "timeout %v", timeout)
		}
	})
}
