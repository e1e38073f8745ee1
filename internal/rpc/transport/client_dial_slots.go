package transport

import (
	"context"
	"sync"
)

// maxClientDials bounds the concurrent dials of all clients in this process to one node. Thousands at once
// would delay each other beyond their timeouts, and then all be repeated. A dial that waits costs nothing, and may be canceled.
const maxClientDials = 16

// clientDialKey separates the dials from other sites, which a busy node serves last.
type clientDialKey struct{ address, serverName string }

type clientDialQueue struct {
	slots chan struct{}
	// userCount is the number of dials that hold or await a slot.
	userCount int
}

// clientDialSlots has a queue for each key with a dial in progress. The zero value is ready.
type clientDialSlots struct {
	mutex  sync.Mutex
	queues map[clientDialKey]*clientDialQueue
}

var processDialSlots clientDialSlots

// acquire waits for a slot, or until ctx ends.
func (s *clientDialSlots) acquire(ctx context.Context, key clientDialKey) (release func()) {
	s.mutex.Lock()
	queue := s.queues[key]
	if queue == nil {
		if s.queues == nil {
			s.queues = make(map[clientDialKey]*clientDialQueue)
		}
		queue = &clientDialQueue{slots: make(chan struct{}, maxClientDials)}
		s.queues[key] = queue
	}
	queue.userCount++
	s.mutex.Unlock()
	releaseSlot := acquireSlot(ctx, queue.slots)
	return func() {
		releaseSlot()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		queue.userCount--
		if queue.userCount == 0 {
			delete(s.queues, key)
		}
	}
}
