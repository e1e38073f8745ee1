package unfair

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMutexExcludesAndWakesEveryWaiter(t *testing.T) {
	const goroutineCount, incrementCount = 32, 2000
	var mutex Mutex
	var group sync.WaitGroup
	total := 0
	for range goroutineCount {
		group.Go(func() {
			for index := range incrementCount {
				mutex.Lock()
				previous := total
				if index%500 == 0 {
					// The others exhaust their spinning.
					time.Sleep(200 * time.Microsecond)
				}
				total = previous + 1
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	require.Equal(t, goroutineCount*incrementCount, total)
	require.Panics(t, mutex.Unlock)
}
