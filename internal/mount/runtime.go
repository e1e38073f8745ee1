package mount

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/gctuning"
)

// See journal/mount-speed.md for these values.
const (
	// The reader of the device keeps a processor while it starts to wait, so the
	// network needs another. Beyond maxProcessors they only add spinning threads.
	minProcessors, maxProcessors = 2, 8
	heapBallastSize              = 64 << 20
	// Above busyRequestRate a second, a collection every two or three seconds decides
	// the p99 of reads. The heap may then grow by busyHeapGrowth between collections.
	busyRequestRate, busyHeapGrowth = 50_000, 768 << 20
)

// tuneRuntime configures a process that only serves a mount.
func tuneRuntime() {
	processorCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		processorCount = min(processorCount, maxProcessors)
	}
	runtime.GOMAXPROCS(max(processorCount, minProcessors))
	gctuning.ReduceCollections(heapBallastSize)
}

// paceCollections spaces collections out while the mount is busy, unless GOGC is set.
func paceCollections(ctx context.Context, getRequestCount func() uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	normalPercent := samples[0].Value.Uint64()
	for previous := getRequestCount(); clock.Sleep(ctx, time.Second) == nil; {
		metrics.Read(samples)
		current, percent := getRequestCount(), normalPercent
		if current-previous > busyRequestRate {
			// Whole hundreds make a change rare, because each one stops the world.
			percent = max(percent, busyHeapGrowth/max(samples[1].Value.Uint64(), heapBallastSize)*100)
		}
		if previous = current; percent != samples[0].Value.Uint64() {
			debug.SetGCPercent(int(percent))
		}
	}
}
