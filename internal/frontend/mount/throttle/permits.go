package throttle

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// sheddingTime is how long a permitQueue stays reversed after a caller has given up.
const sheddingTime = 2 * time.Second

// permitQueue lets one caller proceed at a time, in order of arrival. Once a caller has given up
// the newest goes first, so the calls that succeed do so quickly, and the queue ends soon after
// the overload. Unlike admission.Semaphore it never rejects early: a file system's threads would
// return at once, and their failed calls would take the processors.
type permitQueue struct {
	shedding ExpiringFlag
	// current changes under mutex, and is nil only if waiting is empty.
	current atomic.Pointer[permit]
	mutex   sync.Mutex
	waiting []*permit
}

type permit struct {
	threadID uint32
	granted  chan struct{}
}

// waitForPermit returns nil after maxWait or the end of ctx.
func (q *permitQueue) waitForPermit(ctx context.Context, threadID uint32, maxWait time.Duration) *permit {
	own := &permit{threadID, make(chan struct{})}
	q.mutex.Lock()
	q.waiting = append(q.waiting, own)
	q.mutex.Unlock()
	q.releasePermit(nil)
	err := clock.SleepUnlessWoken(ctx, maxWait, own.granted)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiting, own)
	if index < 0 {
		return own
	}
	q.waiting = slices.Delete(q.waiting, index, index+1)
	if err == nil {
		q.shedding.Activate(sheddingTime)
	}
	return nil
}

// releasePermit grants the next permit if ended, which may be nil, is the current one.
func (q *permitQueue) releasePermit(ended *permit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.current.CompareAndSwap(ended, nil) || len(q.waiting) == 0 {
		return
	}
	index := 0
	if q.shedding.IsActive() {
		index = len(q.waiting) - 1
	}
	next := q.waiting[index]
	q.waiting = slices.Delete(q.waiting, index, index+1)
	q.current.Store(next)
	close(next.granted)
}

func (q *permitQueue) releasePermitOf(threadID uint32) {
	current := q.current.Load()
	if current != nil && current.threadID == threadID {
		q.releasePermit(current)
	}
}
