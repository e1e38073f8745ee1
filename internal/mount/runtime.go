package mount

import (
	"os"
	"runtime"
	"runtime/debug"
)

// See journal/mount-speed.md for these values.
const (
	// The reader of the device keeps a processor while it starts to wait, so the
	// network needs another. Beyond maxProcessors they only add spinning threads.
	minProcessors, maxProcessors = 2, 6
	gcPercent                    = 200
	heapBallastSize              = 64 << 20
)

// heapBallast is never touched. The live heap is small, and without it the
// garbage collector would run every few large reads.
var heapBallast []byte

// tuneRuntime configures a process that only serves a mount.
func tuneRuntime() {
	processorCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		processorCount = min(processorCount, maxProcessors)
	}
	runtime.GOMAXPROCS(max(processorCount, minProcessors))
	if os.Getenv("GOGC") == "" && heapBallast == nil {
		debug.SetGCPercent(gcPercent)
		heapBallast = make([]byte, heapBallastSize)
	}
}
