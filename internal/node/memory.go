package node

import (
	"os"
	"runtime/debug"

	"tierstore.example/tierstore/internal/gctuning"
)

const (
	maxBallastBytes = 64 << 20
	// Huge pages keep freed memory resident for longer, so a smaller node uses none.
	minHugePageLimitBytes = 4 << 30
)

// TuneRuntime configures a process that runs one node with limitBytes of memory. GOGC and
// GOMEMLIMIT take precedence. A quarter is left for Pebble's memory outside the Go heap.
func TuneRuntime(limitBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes / 4 * 3)
	}
	gctuning.ReduceCollections(min(limitBytes/32, maxBallastBytes))
	if limitBytes >= minHugePageLimitBytes {
		gctuning.UseHugePages(minHugePageLimitBytes / 2)
	}
	slowMonitorThread()
}
