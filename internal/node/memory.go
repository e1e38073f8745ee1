package node

import (
	"os"
	"runtime/debug"

	"tierstore.example/tierstore/internal/gctuning"
)

const maxBallastBytes = 64 << 20

// LimitMemory tunes the process's garbage collector for limitBytes, unless GOGC
// or GOMEMLIMIT is set. A quarter is left for Pebble's memory outside the Go heap.
func LimitMemory(limitBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes / 4 * 3)
	}
	gctuning.ReduceCollections(min(limitBytes/32, maxBallastBytes))
}
