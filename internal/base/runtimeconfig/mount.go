package runtimeconfig

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// See journal/mount-speed.md for these values.
const (
	// The reader of the device keeps a processor while it starts to wait, so the
	// network needs another. Beyond maxProcessors they only add spinning threads.
	minProcessors, maxProcessors = 2, 8
	// Above busyRequestRate a second, a collection every two or three seconds decides
	// the p99 of reads. The heap may then grow by busyHeapGrowth between collections, or by
	// minBusyPercent, which is more once the cache is full (journal/direct-speed.md).
	busyRequestRate, busyHeapGrowth, minBusyPercent = 15_000, 768 << 20, 500
)

// LimitMountProcessors configures a process that only serves a mount.
func LimitMountProcessors() {
	processorCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		processorCount = min(processorCount, maxProcessors)
	}
	runtime.GOMAXPROCS(max(processorCount, minProcessors))
}

// LimitMountHeap configures the collector of a process that only serves a mount.
func LimitMountHeap(limitBytes int64) { configureCollector(limitBytes, limitBytes/24) }

// AddMountProcessors adds processors for the network and the collector, because the device's
// readers never yield theirs during a backlog.
func AddMountProcessors() {
	processorCount := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(processorCount + processorCount/2)
}

// PaceCollections spaces collections out while the mount is busy, unless GOGC is set.
func PaceCollections(ctx context.Context, getRequestCount func() uint64) {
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
			percent = max(percent, minBusyPercent, busyHeapGrowth/max(samples[1].Value.Uint64(), maxBallastBytes)*100)
		}
		previous = current
		if percent != samples[0].Value.Uint64() {
			debug.SetGCPercent(int(percent))
		}
	}
}
