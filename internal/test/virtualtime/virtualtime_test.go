package virtualtime

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With synctest.Test instead of Run, this test crashes the race detector.
func TestGoroutinesRunDueTimersConcurrently(t *testing.T) {
	const goroutineCount, timerCount = 8, 2000
	processorCount := runtime.GOMAXPROCS(0)
	Run(t, func(*testing.T) {
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(func() {
				for range timerCount {
					group.Add(1)
					time.AfterFunc(0, group.Done)
					<-time.After(0)
				}
			})
		}
		group.Wait()
	})
	require.Equal(t, processorCount, runtime.GOMAXPROCS(0))
}

func TestParallelTestIsRejected(t *testing.T) {
	t.Parallel()
	require.Panics(t, func() { Run(t, func(*testing.T) {}) })
}
