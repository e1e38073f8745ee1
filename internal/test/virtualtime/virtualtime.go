// Package virtualtime runs a test in a bubble of testing/synctest. The linter forbids calling synctest.Test directly.
package virtualtime

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test, on one processor if the race detector is enabled. It panics if t or an ancestor is parallel.
//
// Go 1.26 has one race context for all timers of a bubble, and a timer that is already due runs on the thread that
// sets or receives from it. Two such threads corrupt the context, and the process crashes. The detector compares
// happens-before relations, so it finds races on one processor too. See journal/bug-race-detector-in-virtual-time.md.
func Run(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	// Setenv rejects parallel tests, which would confine their peers to the one processor.
	t.Setenv("TIERSTORE_TEST_VIRTUAL_TIME", "1")
	if isRaceEnabled {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the one permitted call.
}
