// Package runtimeconfig tunes the Go runtime of a node or a mount: its garbage collector, its
// processor count and its timer slack. GOGC, GOMEMLIMIT and GOMAXPROCS take precedence.
package runtimeconfig

import (
	"os"
	"runtime/debug"
)

// gcPercent trades memory for fewer collections.
const gcPercent = 200

const maxBallastBytes = 64 << 20

// ballast is never touched, so it is not resident. It keeps a process with a
// small live heap from collecting many times a second.
var ballast []byte

// configureCollector sets the memory limit to limitBytes. Its first call also raises the
// collector's target and allocates a ballast of ballastBytes, up to maxBallastBytes.
func configureCollector(limitBytes, ballastBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes)
	}
	if os.Getenv("GOGC") == "" && ballast == nil {
		debug.SetGCPercent(gcPercent)
		ballast = make([]byte, min(ballastBytes, maxBallastBytes))
	}
}
