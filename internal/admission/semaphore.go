package admission

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/object"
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
	minimum, maximum int64
	rejection        error

	mutex        sync.Mutex
	limit, inUse int64
	// Invariant: waiters is empty or inUse >= limit.
	waiters list.List
	// sheddableCount is the number of waiters with a maxWait.
	sheddableCount int
	sheddingEnd    time.Time
}

type waiter struct {
	cost     int64
	queuedAt time.Time
	admitted chan struct{}
}

// NewSemaphore returns a semaphore whose rejections name kind.
func NewSemaphore(kind string, minimum, initial, maximum int64) *Semaphore {
	rejection := fmt.Errorf("%s in flight reached their limit, and none ended in time: %w", kind, object.ErrOverloaded)
	return &Semaphore{minimum: minimum, maximum: maximum, limit: initial, rejection: rejection}
}

// Acquire returns object.ErrOverloaded after maxWait, and ctx.Err() if ctx ends
// first. After nil the caller must call Release with the same cost.
func (s *Semaphore) Acquire(ctx context.Context, cost int64, maxWait time.Duration) error {
	s.mutex.Lock()
	if s.inUse < s.limit {
		s.inUse += cost
		s.mutex.Unlock()
		return nil
	}
	var timeout <-chan time.Time
	if maxWait != NoMaxWait {
		if s.isFull() {
			defer s.mutex.Unlock()
			return s.reject()
		}
		if time.Now().Before(s.sheddingEnd) {
			maxWait = min(maxWait, sheddingMaxWait)
		}
		s.sheddableCount++
		timeout = time.After(maxWait)
	}
	self := waiter{cost, time.Now(), make(chan struct{})}
	element := s.waiters.PushBack(self)
	s.mutex.Unlock()
	select {
	case <-self.admitted:
	case <-timeout:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if timeout != nil {
		s.sheddableCount--
	}
	select {
	case <-self.admitted:
		return nil
	default:
	}
	if s.waiters.Remove(element); ctx.Err() != nil {
		return ctx.Err()
	}
	return s.reject()
}

func (s *Semaphore) isFull() bool {
	if s.sheddableCount < longQueueCount || s.waiters.Len() == 0 {
		return false
	}
	oldest, _ := s.waiters.Front().Value.(waiter)
	return s.sheddableCount >= maxWaiterCount || time.Since(oldest.queuedAt) > slowQueueWait
}

func (s *Semaphore) reject() error {
	s.sheddingEnd = time.Now().Add(sheddingDuration)
	return s.rejection
}

// Release ends a request that Acquire admitted with cost.
func (s *Semaphore) Release(cost int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inUse -= cost
	s.admitWaiters()
}

func (s *Semaphore) admitWaiters() {
	for s.waiters.Len() > 0 && s.inUse < s.limit {
		next, _ := s.waiters.Remove(s.waiters.Front()).(waiter)
		s.inUse += next.cost
		close(next.admitted)
	}
}

// AdjustLimit replaces the limit by the result of getLimit, within the bounds.
// Requests wait if inUse >= limit.
func (s *Semaphore) AdjustLimit(getLimit func(limit, inUse int64) int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = min(max(getLimit(s.limit, s.inUse), s.minimum), s.maximum)
	s.admitWaiters()
}

// GetUsage returns the limit and the cost in use.
func (s *Semaphore) GetUsage() (limit, inUse int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.limit, s.inUse
}
