package admission

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	// Once a waiter has timed out or the queue is full, the overload is
	// sustained and a long queue only adds latency. So until sheddingDuration has
	// passed without a rejection, new requests wait for sheddingMaxWait at most.
	sheddingDuration = time.Second
	sheddingMaxWait  = 100 * time.Millisecond
	// A queue is full at maxWaiterCount, or at longQueueCount if it is also slow. So
	// neither a few slow callers nor many fast ones are rejected.
	maxWaiterCount, longQueueCount = 4096, 256
	slowQueueWait                  = 2 * time.Second
)

// NoMaxWait is the maxWait of work that continues an admitted operation. Shedding
// it would waste the work that is already done. The caller bounds such waiters.
const NoMaxWait time.Duration = -1

// Semaphore is a weighted first-in, first-out semaphore with an adjustable limit.
// A request starts while the cost in use is below the limit, whatever its own
// cost, so that shedding does not favor cheap requests.
type Semaphore struct {
	minimum atomic.Int64
	maximum int64
	// maxQueuedCost, if not zero, bounds the queue instead of maxWaiterCount.
	maxQueuedCost int64
	// upcomingCount is the number of requests that a Pacer has been told to expect.
	upcomingCount atomic.Int64
	getTime       func() time.Duration
	rejection     error

	mutex        sync.Mutex
	limit, inUse int64
	// Invariant: waiters is empty or inUse >= limit.
	waiters list.List
	// sheddableCount and sheddableCost cover the waiters with a maxWait.
	sheddableCount, sheddableCost int64
	sheddingEnd                   time.Duration
}

type waiter struct {
	cost              int64
	queuedAt, maxWait time.Duration
	start             func(error)
	// element is nil once the waiter has left the queue, and err is then the argument of start.
	element *list.Element
	err     error
}

// NewSemaphore returns a semaphore whose rejections name kind.
func NewSemaphore(kind string, minimum, initial, maximum int64) *Semaphore {
	origin := time.Now()
	s := &Semaphore{
		maximum: maximum, limit: initial,
		getTime:   func() time.Duration { return time.Since(origin) },
		rejection: fmt.Errorf("%s in flight reached their limit, and none ended in time: %w", kind, object.ErrOverloaded),
	}
	s.SetMinimum(minimum)
	return s
}

// Acquire returns object.ErrOverloaded after maxWait, and ctx.Err() if ctx ends
// first. After nil the caller must call Release with the same cost.
func (s *Semaphore) Acquire(ctx context.Context, cost int64, maxWait time.Duration) error {
	s.mutex.Lock()
	w, err := s.admitOrEnqueue(cost, maxWait)
	if w == nil {
		s.mutex.Unlock()
		return err
	}
	result := make(chan error, 1)
	w.start = func(err error) { result <- err }
	s.mutex.Unlock()
	var timeout <-chan time.Time
	if w.maxWait != NoMaxWait {
		timeout = time.After(w.maxWait)
	}
	select {
	case err := <-result:
		return err
	case <-timeout:
	case <-ctx.Done():
	}
	s.cancelWaiter(w, ctx.Err())
	return <-result
}

// cancelWaiter fails w, unless it has left the queue, with cause or else with a rejection.
func (s *Semaphore) cancelWaiter(w *waiter, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.element == nil {
		return
	}
	s.removeWaiter(w)
	if cause == nil {
		cause = s.recordRejection()
	}
	w.start(cause)
}

// Enter is Acquire without a goroutine or a timer. It calls start once, now or from
// a later Release, AdjustLimit or RejectExpired, which notice that maxWait has passed.
// start must not block.
func (s *Semaphore) Enter(cost int64, maxWait time.Duration, start func(error)) {
	s.mutex.Lock()
	w, err := s.admitOrEnqueue(cost, maxWait)
	if w != nil {
		w.start = start
	}
	s.mutex.Unlock()
	if w == nil {
		start(err)
	}
}

// admitOrEnqueue returns a queued waiter, or else nil and the request's result.
func (s *Semaphore) admitOrEnqueue(cost int64, maxWait time.Duration) (*waiter, error) {
	if s.inUse < s.limit {
		s.inUse += cost
		return nil, nil
	}
	now := s.getTime()
	if maxWait != NoMaxWait {
		if s.isFull(now) {
			return nil, s.recordRejection()
		}
		// While requests are upcoming, Pacer.ShedEarly bounds the queue instead.
		if now < s.sheddingEnd && s.upcomingCount.Load() == 0 {
			maxWait = min(maxWait, sheddingMaxWait)
		}
		s.sheddableCount++
		s.sheddableCost += cost
	}
	w := &waiter{cost: cost, queuedAt: now, maxWait: maxWait}
	w.element = s.waiters.PushBack(w)
	return w, nil
}

func (s *Semaphore) getOldestWaiter() *waiter {
	oldest, _ := s.waiters.Front().Value.(*waiter)
	return oldest
}

func (s *Semaphore) removeWaiter(w *waiter) {
	s.waiters.Remove(w.element)
	w.element = nil
	if w.maxWait != NoMaxWait {
		s.sheddableCount--
		s.sheddableCost -= w.cost
	}
}

func (s *Semaphore) isFull(now time.Duration) bool {
	if s.maxQueuedCost > 0 {
		return s.sheddableCost >= s.maxQueuedCost
	}
	return s.sheddableCount >= maxWaiterCount ||
		s.sheddableCount >= longQueueCount && now-s.getOldestWaiter().queuedAt > slowQueueWait
}

func (s *Semaphore) recordRejection() error {
	s.sheddingEnd = s.getTime() + sheddingDuration
	return s.rejection
}

// Release ends a request that was admitted with cost.
func (s *Semaphore) Release(cost int64) {
	s.mutex.Lock()
	s.inUse -= cost
	s.dispatchAndUnlock()
}

// RejectExpired rejects the oldest waiters whose maxWait has passed. A caller of Enter
// calls it periodically, since no request may end for a long time.
func (s *Semaphore) RejectExpired() { s.Release(0) }

// dispatchAndUnlock starts or rejects waiters, oldest first.
func (s *Semaphore) dispatchAndUnlock() {
	removed := make([]*waiter, 0, 4)
	for s.waiters.Len() > 0 {
		w := s.getOldestWaiter()
		isExpired := w.maxWait != NoMaxWait && s.getTime()-w.queuedAt > w.maxWait
		if !isExpired && s.inUse >= s.limit {
			break
		}
		if isExpired {
			w.err = s.recordRejection()
		} else {
			s.inUse += w.cost
		}
		s.removeWaiter(w)
		removed = append(removed, w)
	}
	s.mutex.Unlock()
	for _, w := range removed {
		w.start(w.err)
	}
}

// AdjustLimit replaces the limit by the result of getLimit, within the bounds.
// Requests wait if inUse >= limit.
func (s *Semaphore) AdjustLimit(getLimit func(limit, inUse int64) int64) {
	s.mutex.Lock()
	s.setLimit(getLimit(s.limit, s.inUse))
	s.dispatchAndUnlock()
}

// SetMinimum changes the lower bound for the next adjustments of the limit. The upper bound takes precedence.
func (s *Semaphore) SetMinimum(minimum int64) {
	if s.minimum.Load() != minimum {
		s.minimum.Store(minimum)
	}
}

func (s *Semaphore) setLimit(limit int64) { s.limit = min(max(limit, s.minimum.Load()), s.maximum) }

// GetUsage returns the limit and the cost in use.
func (s *Semaphore) GetUsage() (limit, inUse int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.limit, s.inUse
}
