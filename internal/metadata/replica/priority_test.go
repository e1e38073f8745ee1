package replica

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitForLockWaiters returns once count goroutines are blocked in a priorityMutex.
func waitForLockWaiters(t *testing.T, count int) {
	require.Eventually(t, func() bool {
		stacks := make([]byte, 1<<20)
		return count == len(slices.DeleteFunc(bytes.Split(stacks[:runtime.Stack(stacks, true)], []byte("\n\n")), func(stack []byte) bool {
			return !bytes.Contains(stack, []byte("[sync.Mutex.Lock")) || !bytes.Contains(stack, []byte("(*priorityMutex)"))
		}))
	}, time.Minute, time.Millisecond)
}

func TestI8HeartbeatOvertakesQueuedEvents(t *testing.T) {
	const eventCount = 8
	var mutex priorityMutex
	var group sync.WaitGroup
	finishedCount, precedingCount := 0, 0
	mutex.Lock()
	for range eventCount {
		group.Go(func() {
			mutex.Lock()
			defer mutex.Unlock()
			finishedCount++
			// A sync.Mutex hands over in order only to waiters that have waited for a millisecond.
			time.Sleep(5 * time.Millisecond)
		})
	}
	waitForLockWaiters(t, eventCount)
	group.Go(func() {
		mutex.LockUrgently()
		defer mutex.Unlock()
		precedingCount = finishedCount
	})
	waitForLockWaiters(t, eventCount+1)
	mutex.Unlock()
	group.Wait()
	require.Less(t, precedingCount, eventCount, "events that ran before the heartbeat")
}
