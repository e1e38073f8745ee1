package mount

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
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
	// the p99 of reads. busyGCPercent spaces them out, for about 600 MiB more.
	busyRequestRate, busyGCPercent = 50_000, 700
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

// paceCollections uses busyGCPercent while the mount is busy, unless GOGC is set.
func paceCollections(ctx context.Context, getRequestCount func() uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	wasBusy, otherPercent := false, busyGCPercent
	for previous := getRequestCount(); clock.Sleep(ctx, time.Second) == nil; {
		current := getRequestCount()
		if isBusy := current-previous > busyRequestRate; isBusy != wasBusy {
			wasBusy, otherPercent = isBusy, debug.SetGCPercent(otherPercent)
		}
		previous = current
	}
}
