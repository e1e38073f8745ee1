package mount

import (
	"os"
	"runtime"

	"tierstore.example/tierstore/internal/gctuning"
)

// See journal/mount-speed.md for these values.
const (
	// The reader of the device keeps a processor while it starts to wait, so the
	// network needs another. Beyond maxProcessors they only add spinning threads.
	minProcessors, maxProcessors = 2, 8
	heapBallastSize              = 64 << 20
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
