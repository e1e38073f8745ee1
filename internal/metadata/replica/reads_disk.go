package replica

import (
	"runtime"
	"sync"
)

// diskLookupQueue bounds the lookups that read the store at once. A heartbeat waits in Go's
// scheduler for all that are runnable. See journal/overload-recovery.md.
type diskLookupQueue struct {
	spawn func(work func())
	// maxWorkerCount is unlimited if zero.
	maxWorkerCount int

	mutex       sync.Mutex
	workerCount int
	// waiting is bounded by the admission of requests.
	waiting []func()
}

func (q *diskLookupQueue) startLookup(lookup func()) {
	q.mutex.Lock()
	if q.maxWorkerCount > 0 && q.workerCount == q.maxWorkerCount {
		q.waiting = append(q.waiting, lookup)
		q.mutex.Unlock()
		return
	}
	q.workerCount++
	q.mutex.Unlock()
	q.spawn(func() {
		lookup()
		for next := q.takeLookup(); next != nil; next = q.takeLookup() {
			runtime.Gosched()
			next()
		}
	})
}

// takeLookup returns nil if the calling worker must end.
func (q *diskLookupQueue) takeLookup() (lookup func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.workerCount--
		return nil
	}
	lookup, q.waiting[0] = q.waiting[0], nil
	q.waiting = q.waiting[1:]
	return lookup
}
