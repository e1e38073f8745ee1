package mount

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWorkerCrashEndsWaitingCalls(t *testing.T) {
	const waiterCount = 50
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("lock", "x")
	check(t, flock(m.open("lock", unix.O_RDONLY), unix.LOCK_EX))
	results := make(chan error, waiterCount)
	// A signal would add a request to the count, or restart a lock call for the next worker.
	check(t, callWithSignalsBlocked(func() error {
		for range waiterCount {
			waiter := m.open("lock", unix.O_RDONLY)
			expected := m.getStatistics().Requests + 1
			go func() { results <- callWithSignalsBlocked(func() error { return flock(waiter, unix.LOCK_EX) }) }()
			waitUntil(t, "the worker has the lock call", func() bool {
				// Reading the statistics is a request too.
				expected++
				return m.getStatistics().Requests >= expected
			})
		}
		return nil
	}))
	m.crashWorker()
	waitUntil(t, "every lock call has ended", func() bool { return len(results) == waiterCount })
	for range waiterCount {
		expectErrno(t, "flock during the crash", <-results, unix.ECONNABORTED)
	}
}

func TestBusyCallersSurviveWorkerCrashes(t *testing.T) {
	m := startSiteMounts(t, 1, "-supervise")[0]
	m.write("f", "content")
	var isDone atomic.Bool
	// phase is odd from before a kill until the worker has exited.
	var phase atomic.Int32
	var hasRead [64]atomic.Bool
	var group sync.WaitGroup
	defer isDone.Store(true)
	for index := range hasRead {
		group.Go(func() {
			for !isDone.Load() {
				firstPhase := phase.Load()
				content, err := os.ReadFile(m.getPath("f"))
				switch {
				case err == nil && string(content) == "content":
					hasRead[index].Store(true)
				case firstPhase%2 == 0 && phase.Load() == firstPhase:
					t.Errorf("read %q with error %v between crashes, expected the content", content, err)
				case errors.Is(err, unix.EIO):
					// The kernel's copy of a message fails if the worker is killed during it.
				case errors.Is(err, unix.ECONNABORTED), errors.Is(err, unix.ECANCELED), errors.Is(err, unix.ESTALE):
				default:
					t.Errorf("read %q with error %v, expected the content or an error of the crash", content, err)
				}
			}
		})
	}
	for range 10 {
		phase.Add(1)
		m.crashWorker()
		phase.Add(1)
		for index := range hasRead {
			hasRead[index].Store(false)
		}
		for index := range hasRead {
			waitUntil(t, "the caller has read again", hasRead[index].Load)
		}
	}
	isDone.Store(true)
	group.Wait()
}
