package node

import (
	"os"
	"runtime/debug"
)

const (
	// gcPercent trades memory for fewer collections until the memory limit applies.
	gcPercent       = 200
	maxBallastBytes = 64 << 20
)

// ballast is never touched, so it is not resident. It keeps a node with a small
// heap from collecting many times a second.
var ballast []byte

// LimitMemory tunes the process's garbage collector for limitBytes, unless GOGC
// or GOMEMLIMIT is set. A quarter is left for Pebble's memory outside the Go heap.
func LimitMemory(limitBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes / 4 * 3)
	}
	if os.Getenv("GOGC") == "" && ballast == nil {
		debug.SetGCPercent(gcPercent)
		ballast = make([]byte, min(limitBytes/32, maxBallastBytes))
	}
}
