// Package gctuning configures the garbage collector of a serving process.
package gctuning

import (
	"os"
	"runtime/debug"
)

// gcPercent trades memory for fewer collections.
const gcPercent = 200

// ballast is never touched, so it is not resident. It keeps a process with a
// small live heap from collecting many times a second.
var ballast []byte

// ReduceCollections raises the collector's target and allocates a ballast of
// ballastBytes. It does nothing if GOGC is set or it has been called before.
func ReduceCollections(ballastBytes int64) {
	if os.Getenv("GOGC") == "" && ballast == nil {
		debug.SetGCPercent(gcPercent)
		ballast = make([]byte, ballastBytes)
	}
}
