package runtimeconfig

import (
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/virtualtime"
)

func TestMemoryLimitFollowsTheExcess(t *testing.T) {
	const normalLimit = 1 << 30
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(normalLimit))
	virtualtime.Run(t, func(t *testing.T) {
		var excessBytes atomic.Int64
		go PaceCollections(t.Context(), func() uint64 { return 0 }, excessBytes.Load)
		for _, excess := range []int64{4 * limitStep, 0} {
			excessBytes.Store(excess)
			time.Sleep(time.Minute)
			require.Equal(t, normalLimit+2*excess, debug.SetMemoryLimit(-1))
		}
	})
}
