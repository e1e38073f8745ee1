package objectserver

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// A read-modify-write of one key can succeed about once per commit latency, so
// a site lets one contender try at a time. The advisory lock orders attempts
// and protects nothing, so it may be lost or skipped at any time.
const (
	maxAdvisoryLockQueueCount  = 8192
	maxAdvisoryLockQueueLength = 1024
	// maxLockHoldTime ends the advisory lock of a holder that is slow or gone.
	maxLockHoldTime = 500 * time.Millisecond
	// advisoryLockQueueRetention is how long an idle queue keeps its fairness state.
	advisoryLockQueueRetention = time.Second
	initialLockHoldTime        = 50 * time.Millisecond
)

var errAdvisoryLockQueueFull = fmt.Errorf("the contenders for the key cannot all be served before the deadline: %w",
	object.ErrConflict)

type advisoryLockWaiter struct {
	owner   uint64
	request *transport.Request
}

// advisoryLockQueue is one site's contenders for one key.
type advisoryLockQueue struct {
	waiters []advisoryLockWaiter
	// holder is the owner of the current advisory lock, or zero.
	holder uint64
	// changedAt is when the advisory lock was granted, or when the queue became idle.
	changedAt time.Time
	timer     *time.Timer
	// holdTime is a moving average of the duration of an advisory lock.
	holdTime time.Duration
	fairness fairness
}

type advisoryLockTable struct {
	mutex  sync.Mutex
	queues map[string]*advisoryLockQueue
}

func (s *Server) decodeAdvisoryLockRequest(
	request *transport.Request,
) (advisoryLock clientwire.AdvisoryLockRequest, isValid bool) {
	if !s.decodeRequest(request, &advisoryLock) {
		return advisoryLock, false
	}
	err := checkWritable(request)
	if err == nil {
		err = checkKey(request, advisoryLock.Key)
	}
	if err != nil {
		s.failRequest(request, err)
	}
	return advisoryLock, err == nil
}

func (s *Server) handleAcquireAdvisoryLock(request *transport.Request) {
	advisoryLock, isValid := s.decodeAdvisoryLockRequest(request)
	if !isValid {
		return
	}
	err := s.checkServing()
	if err == nil {
		err = s.advisoryLocks.addWaiter(advisoryLock.Key, advisoryLockWaiter{advisoryLock.Owner, request})
	}
	if err != nil {
		s.failRequest(request, err)
	}
}

func (s *Server) handleReleaseAdvisoryLock(request *transport.Request) {
	if advisoryLock, isValid := s.decodeAdvisoryLockRequest(request); isValid {
		s.advisoryLocks.releaseAdvisoryLock(&advisoryLock)
		request.Reply(new(codec.Empty))
	}
}

func (t *advisoryLockTable) addWaiter(key string, waiter advisoryLockWaiter) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	if queue == nil {
		if len(t.queues) == maxAdvisoryLockQueueCount {
			waiter.request.Reply(new(clientwire.AdvisoryLockReply))
			return nil
		}
		queue = &advisoryLockQueue{holdTime: initialLockHoldTime}
		queue.timer = time.AfterFunc(maxLockHoldTime, func() { t.handleTimeout(key, queue) })
		t.queues[key] = queue
	}
	count, deadline := len(queue.waiters), waiter.request.Deadline
	if count == maxAdvisoryLockQueueLength ||
		count > 0 && !deadline.IsZero() && time.Duration(count)*queue.holdTime > time.Until(deadline) {
		return errAdvisoryLockQueueFull
	}
	queue.waiters = append(queue.waiters, waiter)
	if queue.holder == 0 {
		queue.grantNextAdvisoryLock()
	}
	return nil
}

// releaseAdvisoryLock ends the owner's advisory lock, or withdraws it from the queue.
func (t *advisoryLockTable) releaseAdvisoryLock(advisoryLock *clientwire.AdvisoryLockRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[advisoryLock.Key]
	if queue == nil {
		return
	}
	if queue.holder != advisoryLock.Owner {
		if index := slices.IndexFunc(queue.waiters,
			func(waiter advisoryLockWaiter) bool { return waiter.owner == advisoryLock.Owner }); index >= 0 {
			queue.waiters[index].request.Fail(errAdvisoryLockQueueFull)
			queue.waiters = slices.Delete(queue.waiters, index, index+1)
		}
		return
	}
	queue.holdTime += (time.Since(queue.changedAt) - queue.holdTime) / 4
	queue.fairness.recordResult(advisoryLock.Result, advisoryLock.CommitTime)
	queue.grantNextAdvisoryLock()
}

func (t *advisoryLockTable) handleTimeout(key string, queue *advisoryLockQueue) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	elapsed := time.Since(queue.changedAt)
	if queue.holder != 0 && elapsed >= maxLockHoldTime {
		queue.grantNextAdvisoryLock()
	} else if queue.holder == 0 && elapsed >= advisoryLockQueueRetention && t.queues[key] == queue {
		delete(t.queues, key)
	}
}

// grantAll lets every waiter proceed.
func (t *advisoryLockTable) grantAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, queue := range t.queues {
		for len(queue.waiters) > 0 {
			queue.grantNextAdvisoryLock()
		}
		queue.timer.Stop()
	}
	clear(t.queues)
}

func (q *advisoryLockQueue) grantNextAdvisoryLock() {
	q.holder, q.changedAt = 0, time.Now()
	for len(q.waiters) > 0 {
		waiter := q.waiters[0]
		q.waiters = slices.Delete(q.waiters, 0, 1)
		if deadline := waiter.request.Deadline; !deadline.IsZero() && deadline.Before(q.changedAt) {
			waiter.request.Fail(errAdvisoryLockQueueFull)
			continue
		}
		q.holder = waiter.owner
		q.timer.Reset(maxLockHoldTime)
		waiter.request.Reply(&clientwire.AdvisoryLockReply{CommitDelay: q.fairness.getCommitDelay()})
		return
	}
	q.timer.Reset(advisoryLockQueueRetention)
}
