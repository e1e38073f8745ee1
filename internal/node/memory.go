package node

import (
	"os"
	"runtime/debug"

	"tierstore.example/tierstore/internal/config"
	"tierstore.example/tierstore/internal/gctuning"
)

const maxBallastBytes = 64 << 20

// TuneRuntime configures a process that runs one node. GOGC and GOMEMLIMIT take
// precedence. A quarter of the memory is left for Pebble's memory outside the Go heap.
func TuneRuntime(settings *config.Settings) {
	limitBytes := settings.GetMemoryLimit()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes / 4 * 3)
	}
	gctuning.ReduceCollections(min(limitBytes/32, maxBallastBytes))
	if settings.UsesHugePages {
		gctuning.UseHugePages(limitBytes / 2)
	}
	slowMonitorThread()
}
