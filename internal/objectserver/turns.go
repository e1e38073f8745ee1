package objectserver

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// A read-modify-write of one key can succeed about once per commit latency, so
// a site lets one contender try at a time. A turn is advice: it orders attempts
// and protects nothing, so it may be lost or skipped at any time.
const (
	maxTurnQueueCount  = 8192
	maxTurnQueueLength = 1024
	// maxTurnTime ends the turn of a holder that is slow or gone.
	maxTurnTime = 500 * time.Millisecond
	// turnQueueRetention is how long an idle queue keeps its fairness state.
	turnQueueRetention = time.Second
	initialTurnTime    = 50 * time.Millisecond
)

var errTurnQueueFull = fmt.Errorf("the contenders for the key cannot all be served before the deadline: %w", object.ErrConflict)

type turnWaiter struct {
	owner   uint64
	request *transport.Request
}

// turnQueue is one site's contenders for one key.
type turnQueue struct {
	waiters []turnWaiter
	// holder is the owner of the current turn, or zero.
	holder uint64
	// changedAt is when the turn was granted, or when the queue became idle.
	changedAt time.Time
	timer     *time.Timer
	// turnTime is a moving average of the duration of a turn.
	turnTime time.Duration
	fairness fairness
}

type turnTable struct {
	mutex  sync.Mutex
	queues map[string]*turnQueue
}

func (s *Server) decodeTurnRequest(request *transport.Request) (turn clientwire.TurnRequest, isValid bool) {
	if !s.decodeRequest(request, &turn) {
		return turn, false
	}
	err := checkWritable(request)
	if err == nil {
		err = checkKey(request, turn.Key)
	}
	if err != nil {
		s.failRequest(request, err)
	}
	return turn, err == nil
}

func (s *Server) handleAcquireTurn(request *transport.Request) {
	turn, isValid := s.decodeTurnRequest(request)
	if !isValid {
		return
	}
	err := s.checkServing()
	if err == nil {
		err = s.turns.addWaiter(turn.Key, turnWaiter{turn.Owner, request})
	}
	if err != nil {
		s.failRequest(request, err)
	}
}

func (s *Server) handleReleaseTurn(request *transport.Request) {
	if turn, isValid := s.decodeTurnRequest(request); isValid {
		s.turns.releaseTurn(&turn)
		request.Reply(new(codec.Empty))
	}
}

func (t *turnTable) addWaiter(key string, waiter turnWaiter) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[key]
	if queue == nil {
		if len(t.queues) == maxTurnQueueCount {
			waiter.request.Reply(new(clientwire.TurnReply))
			return nil
		}
		queue = &turnQueue{turnTime: initialTurnTime}
		queue.timer = time.AfterFunc(maxTurnTime, func() { t.handleTimeout(key, queue) })
		t.queues[key] = queue
	}
	count, deadline := len(queue.waiters), waiter.request.Deadline
	if count == maxTurnQueueLength || count > 0 && !deadline.IsZero() && time.Duration(count)*queue.turnTime > time.Until(deadline) {
		return errTurnQueueFull
	}
	if queue.waiters = append(queue.waiters, waiter); queue.holder == 0 {
		queue.grantNextTurn()
	}
	return nil
}

// releaseTurn ends the owner's turn, or withdraws it from the queue.
func (t *turnTable) releaseTurn(turn *clientwire.TurnRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[turn.Key]
	if queue == nil {
		return
	}
	if queue.holder != turn.Owner {
		if index := slices.IndexFunc(queue.waiters, func(waiter turnWaiter) bool { return waiter.owner == turn.Owner }); index >= 0 {
			queue.waiters[index].request.Fail(errTurnQueueFull)
			queue.waiters = slices.Delete(queue.waiters, index, index+1)
		}
		return
	}
	queue.turnTime += (time.Since(queue.changedAt) - queue.turnTime) / 4
	queue.fairness.recordResult(turn.Result, turn.CommitTime)
	queue.grantNextTurn()
}

func (t *turnTable) handleTimeout(key string, queue *turnQueue) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	elapsed := time.Since(queue.changedAt)
	if queue.holder != 0 && elapsed >= maxTurnTime {
		queue.grantNextTurn()
	} else if queue.holder == 0 && elapsed >= turnQueueRetention && t.queues[key] == queue {
		delete(t.queues, key)
	}
}

// grantAll lets every waiter proceed.
func (t *turnTable) grantAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, queue := range t.queues {
		for len(queue.waiters) > 0 {
			queue.grantNextTurn()
		}
		queue.timer.Stop()
	}
	clear(t.queues)
}

func (q *turnQueue) grantNextTurn() {
	q.holder, q.changedAt = 0, time.Now()
	for len(q.waiters) > 0 {
		waiter := q.waiters[0]
		q.waiters = slices.Delete(q.waiters, 0, 1)
		if deadline := waiter.request.Deadline; !deadline.IsZero() && deadline.Before(q.changedAt) {
			waiter.request.Fail(errTurnQueueFull)
			continue
		}
		q.holder = waiter.owner
		q.timer.Reset(maxTurnTime)
		waiter.request.Reply(&clientwire.TurnReply{CommitDelay: q.fairness.getCommitDelay()})
		return
	}
	q.timer.Reset(turnQueueRetention)
}
