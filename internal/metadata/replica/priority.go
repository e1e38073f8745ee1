package replica

import "sync"

// priorityMutex lets heartbeats overtake other waiters (I8). On a saturated node each of
// a dozen events may hold the lock for 100 ms, and a heartbeat behind them all would cause
// an election, or the eviction of the peer that sent it. See journal/data-size.md.
type priorityMutex struct {
	// queue admits one caller of Lock at a time to the wait for mutex.
	queue, mutex sync.Mutex
}

func (m *priorityMutex) Lock() {
	if m.mutex.TryLock() {
		return
	}
	m.queue.Lock()
	defer m.queue.Unlock()
	m.mutex.Lock()
}

// LockUrgently competes with at most one waiting caller of Lock.
func (m *priorityMutex) LockUrgently() { m.mutex.Lock() }

func (m *priorityMutex) Unlock() { m.mutex.Unlock() }
