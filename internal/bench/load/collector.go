package load

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"tierstore.example/tierstore/internal/clock"
)

// limitProcessors runs the process on processorCount processors until ctx ends, but collects
// garbage on all of them, just before the runtime would. Each goroutine that allocates during
// a collection first helps to mark, and thousands do, so no operation proceeds until the
// marking has ended. See journal/load-generator.md.
func limitProcessors(ctx context.Context, processorCount int) {
	const pollInterval = 100 * time.Millisecond
	allCount := runtime.GOMAXPROCS(processorCount)
	defer runtime.GOMAXPROCS(allCount)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for processorCount < allCount && clock.Sleep(ctx, pollInterval) == nil {
		metrics.Read(samples)
		if live, goal, current := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(); current > live/8+goal/8*7 {
			runtime.GOMAXPROCS(allCount)
			runtime.GC()
			runtime.GOMAXPROCS(processorCount)
		}
	}
}
