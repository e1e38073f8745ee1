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

// See journal/mount-speed.md and journal/mount-latency.md for these values.
const (
	// The reader of the device keeps a processor while it starts to wait, so the
	// network needs another. Beyond maxProcessors they only add spinning threads.
	minProcessors, maxProcessors = 2, 12
	// Above busyRequestRate a second, a collection every two or three seconds decides
	// the p99 of reads. The heap may then grow by busyHeapGrowth between collections, or by
	// minBusyPercent, which is more once the cache is full (journal/direct-speed.md).
	busyRequestRate, busyHeapGrowth, minBusyPercent = 15_000, 768 << 20, 500
	// limitStep makes changes of the memory limit rare.
	limitStep = 32 << 20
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

// PaceCollections spaces collections out while the mount is busy, unless GOGC is set. It also raises the memory limit
// by twice getExcessBytes, which the mount cannot free: the collector would otherwise run without a pause.
func PaceCollections(ctx context.Context, getRequestCount func() uint64, getExcessBytes func() int64) {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	normalPercent, normalLimit := samples[0].Value.Uint64(), int64(samples[2].Value.Uint64())
	for previous := getRequestCount(); clock.Sleep(ctx, time.Second) == nil; {
		metrics.Read(samples)
		current, percent := getRequestCount(), normalPercent
		if current-previous > busyRequestRate {
			// Whole hundreds make a change rare, because each one stops the world.
			percent = max(percent, minBusyPercent, busyHeapGrowth/max(samples[1].Value.Uint64(), maxBallastBytes)*100)
		}
		previous = current
		if percent != samples[0].Value.Uint64() && os.Getenv("GOGC") == "" {
			debug.SetGCPercent(int(percent))
		}
		limit := normalLimit + 2*getExcessBytes()/limitStep*limitStep
		if limit != int64(samples[2].Value.Uint64()) && os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(limit)
		}
	}
}
