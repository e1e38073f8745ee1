package gctuning

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"tierstore.example/tierstore/internal/clock"
)

// CollectEarly starts a collection whenever the heap has grown three quarters of the way
// to the collector's goal, until ctx ends. The runtime's own trigger can be as little as
// 4 MiB below the goal. Every goroutine that allocates must then help to mark, which stalls
// the process for the whole collection. See journal/request-path.md.
func CollectEarly(ctx context.Context) {
	const pollInterval = 100 * time.Millisecond
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for clock.Sleep(ctx, pollInterval) == nil {
		metrics.Read(samples)
		if live, goal, current := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(); current > live/4+goal/4*3 {
			runtime.GC()
		}
	}
}
