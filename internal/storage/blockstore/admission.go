package blockstore

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Priority orders the requests that wait for a node's disk.
type Priority uint8

// The priorities, highest first.
const (
	// PriorityClient is for a read that a client waits for.
	PriorityClient Priority = iota
	// PriorityBulk is for a client's read of a large object, and for prefetching.
	PriorityBulk
	// PriorityBackground is for repair, compaction and checks.
	PriorityBackground
	priorityCount
)

// GetClass returns the connection that requests of the priority use.
func (p Priority) GetClass() transport.TrafficClass {
	if p == PriorityClient {
		return transport.ClassRequest
	}
	return transport.ClassBulk
}

type queuedRequest struct {
	request *transport.Request
	serve   func()
}

// Admission runs a bounded number of requests at once. A bounded number wait,
// and start in priority order; the rest are rejected with ErrOverloaded (I8).
type Admission struct {
	name                  string
	maxRunning, maxQueued int
	rejectedCount         atomic.Int64
	workers               workerpool.Pool

	mutex sync.Mutex
	// runningCounts is indexed by priority. Each priority below PriorityClient is
	// limited to a third of maxRunning, so a slot is always left for clients.
	runningCounts [priorityCount]int
	queues        [priorityCount][]queuedRequest
	isClosed      bool
}

// NewAdmission returns an Admission that queues maxQueued requests per priority.
func NewAdmission(name string, maxRunning, maxQueued int) *Admission {
	return &Admission{name: name, maxRunning: maxRunning, maxQueued: maxQueued}
}

// Submit runs serve on another goroutine, or fails request. It never blocks.
func (a *Admission) Submit(priority Priority, request *transport.Request, serve func()) {
	var err error
	a.mutex.Lock()
	switch {
	case a.isClosed:
		err = fmt.Errorf("%s: the node is stopping: %w", a.name, object.ErrUnavailable)
	case a.hasSlot(priority):
		a.runningCounts[priority]++
		a.workers.Run(func() { a.runWorker(priority, serve) })
	case len(a.queues[priority]) < a.maxQueued:
		a.queues[priority] = append(a.queues[priority], queuedRequest{request, serve})
	default:
		a.rejectedCount.Add(1)
		err = fmt.Errorf("%s: %d requests are queued: %w", a.name, a.maxQueued, object.ErrOverloaded)
	}
	a.mutex.Unlock()
	if err != nil {
		request.Fail(err)
	}
}

func (a *Admission) hasSlot(priority Priority) bool {
	total := 0
	for _, count := range a.runningCounts {
		total += count
	}
	return total < a.maxRunning && (priority == PriorityClient || a.runningCounts[priority] < max(1, a.maxRunning/3))
}

func (a *Admission) runWorker(priority Priority, serve func()) {
	for serve != nil {
		serve()
		priority, serve = a.takeNext(priority)
	}
}

// takeNext frees a slot of priority finished and gives it to a queued request.
func (a *Admission) takeNext(finished Priority) (Priority, func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.runningCounts[finished]--
	for priority := range priorityCount {
		queue := a.queues[priority]
		if len(queue) == 0 || !a.hasSlot(priority) {
			continue
		}
		next := queue[0]
		queue[0] = queuedRequest{}
		a.queues[priority] = queue[1:]
		a.runningCounts[priority]++
		if deadline := next.request.Deadline; a.isClosed || !deadline.IsZero() && time.Now().After(deadline) {
			return priority, func() {
				next.request.Fail(fmt.Errorf("%s: the request did not leave the queue in time: %w", a.name, object.ErrOverloaded))
			}
		}
		return priority, next.serve
	}
	return 0, nil
}

// GetRejectedCount returns the number of requests that found the queue full.
func (a *Admission) GetRejectedCount() int64 { return a.rejectedCount.Load() }

// Close fails the queued requests and waits for the running ones.
func (a *Admission) Close() {
	a.mutex.Lock()
	a.isClosed = true
	a.mutex.Unlock()
	a.workers.Close()
}
