package throttle

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/test/polltest"
)

func TestPermitsAreInOrderUntilACallerGivesUp(t *testing.T) {
	for hasGivenUp, expected := range map[bool][]uint32{false: {1, 2, 3, 4}, true: {1, 4, 3, 2}} {
		var queue permitQueue
		for index := range len(expected) {
			go queue.waitForPermit(t.Context(), uint32(index+1), time.Hour)
			waitUntil(t, "the caller has queued", func() bool {
				queue.mutex.Lock()
				defer queue.mutex.Unlock()
				return queue.current.Load() != nil && len(queue.waiting) == index
			})
		}
		if hasGivenUp && queue.waitForPermit(t.Context(), 9, 0) != nil {
			t.Fatal("a caller got its permit before the earlier ones")
		}
		if queue.shedding.until.Load() != 0 {
			queue.shedding.Activate(time.Hour)
		}
		var actual []uint32
		for current := queue.current.Load(); current != nil; current = queue.current.Load() {
			actual = append(actual, current.threadID)
			queue.releasePermitOf(current.threadID)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("hasGivenUp=%t: the permits went to threads %v, expected %v", hasGivenUp, actual, expected)
		}
	}
}

func TestCongestedLockAdmitsOneCreatingOpenPerQueue(t *testing.T) {
	// The stall keeps permits from timing out.
	lock := DirectoryLock{stall: make(chan struct{})}
	lock.markCongested()
	tryAcquirePermit := func(threadID uint32) bool {
		return lock.waitForPermit(fstree.BackgroundTask{Ctx: t.Context()}, threadID, callers.CreatingUse, 0)
	}
	for threadID := range uint32(openQueueCount) {
		if !tryAcquirePermit(threadID) || tryAcquirePermit(threadID+openQueueCount) {
			t.Fatalf("expected a permit for thread %d, and none for the next of its queue", threadID)
		}
	}
	for threadID := range uint32(openQueueCount) {
		lock.recordArrival(threadID, 0)
		if !tryAcquirePermit(threadID + openQueueCount) {
			t.Errorf("the lookup of thread %d did not end its permit", threadID)
		}
		lock.recordArrival(threadID+openQueueCount, 0)
	}
}

func TestLargeOpenIsShedOnlyBehindShortOperations(t *testing.T) {
	limiter := LargeFileLimiter{MaxRequestCount: 32}
	task := fstree.BackgroundTask{Ctx: t.Context()}
	small, old, recent := time.Duration(0), time.Duration(1), clock.Now()+time.Hour
	for range limiter.MaxRequestCount - 1 {
		limiter.CountRequest(small, 0)
		limiter.CountRequest(old, 0)
		limiter.CountRequest(recent, maxCountedOffset)
		limiter.CountRequest(recent, 0)
	}
	require.NoError(t, limiter.AdmitOpen(task, 0))
	require.ErrorIs(t, limiter.AdmitOpen(task, time.Millisecond), unix.EBUSY)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := limiter.AdmitOpen(fstree.BackgroundTask{Ctx: ctx}, time.Hour)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("interrupted open: error = %v, expected that of its context", err)
	}
	result := make(chan error)
	go func() { result <- limiter.AdmitOpen(task, time.Hour) }()
	waitUntil(t, "the open waits", func() bool { return limiter.opens.current.Load() != nil })
	limiter.EndRequest()
	require.NoError(t, <-result)
}

var waitUntil = polltest.Poller{Timeout: 30 * time.Second, Interval: time.Millisecond}.WaitUntil
