package runtimeconfig

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testSlack = 321 * time.Microsecond

func init() { RaiseTimerSlack(testSlack) }

func TestThreadsFromBeforeInitHaveSlack(t *testing.T) {
	// So many locked goroutines occupy every thread that can run one.
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	slacks := make([]time.Duration, threadCount)
	var measured sync.WaitGroup
	measured.Add(threadCount)
	for index := range slacks {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			slacks[index] = getTimerSlack()
			measured.Done()
			measured.Wait()
		}()
	}
	measured.Wait()
	for _, slack := range slacks {
		require.GreaterOrEqual(t, slack, testSlack)
	}
}
