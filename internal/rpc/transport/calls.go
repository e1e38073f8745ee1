package transport

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	maxPendingCalls = 1 << 16
	// minExpiryInterval limits the rate of scans while calls keep expiring.
	minExpiryInterval = 5 * time.Millisecond
	noDeadline        = time.Duration(math.MaxInt64)
)

var (
	errCallTimeout  = fmt.Errorf("%w: %w", ErrNoReply, context.DeadlineExceeded)
	errTooManyCalls = fmt.Errorf("%w: %d calls are pending: %w", ErrNotSent, maxPendingCalls, object.ErrOverloaded)
)

// callTable holds the calls that await a reply. One timer serves all deadlines.
type callTable struct {
	mutex sync.Mutex
	calls map[uint32]pendingCall
	// count is len(calls), for readers without the mutex.
	count atomic.Int64
	// checkedID is lastID at the last call of checkIdle.
	lastID, checkedID uint32
	timer             *time.Timer
	// timerDeadline is when timer fires, or zero if it is not running.
	timerDeadline time.Duration
	closeErr      error
}

type pendingCall struct {
	done     func(payload []byte, err error)
	deadline time.Duration
}

func (t *callTable) add(timeout time.Duration, done func([]byte, error)) (uint32, error) {
	call := pendingCall{done: done, deadline: noDeadline}
	if timeout != 0 {
		call.deadline = clock.GetUptime() + min(timeout, noDeadline/2)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.closeErr != nil:
		return 0, fmt.Errorf("%w: %w", ErrNotSent, t.closeErr)
	case len(t.calls) >= maxPendingCalls:
		return 0, errTooManyCalls
	case t.calls == nil:
		t.calls = make(map[uint32]pendingCall)
	}
	t.lastID++
	t.calls[t.lastID] = call
	t.count.Store(int64(len(t.calls)))
	t.scheduleExpiry(call.deadline)
	return t.lastID, nil
}

// checkIdle reports whether no call is pending, and none was added since the last checkIdle.
func (t *callTable) checkIdle() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isIdle := len(t.calls) == 0 && t.lastID == t.checkedID
	t.checkedID = t.lastID
	return isIdle
}

// scheduleExpiry makes the timer fire by deadline. The caller holds t.mutex.
func (t *callTable) scheduleExpiry(deadline time.Duration) {
	if deadline == noDeadline || t.timerDeadline != 0 && t.timerDeadline <= deadline {
		return
	}
	t.timerDeadline = deadline
	if t.timer == nil {
		t.timer = time.AfterFunc(deadline-clock.GetUptime(), t.expireCalls)
	} else {
		t.timer.Reset(deadline - clock.GetUptime())
	}
}

func (t *callTable) expireCalls() {
	var expired []pendingCall
	now, earliest := clock.GetUptime(), noDeadline
	t.mutex.Lock()
	for id, call := range t.calls {
		if call.deadline <= now {
			expired = append(expired, call)
			delete(t.calls, id)
		} else {
			earliest = min(earliest, call.deadline)
		}
	}
	t.count.Store(int64(len(t.calls)))
	t.timerDeadline = 0
	t.scheduleExpiry(max(earliest, now+minExpiryInterval))
	t.mutex.Unlock()
	for _, call := range expired {
		call.done(nil, errCallTimeout)
	}
}

// remove returns the callback of call id, or nil if the call has completed.
func (t *callTable) remove(id uint32) func([]byte, error) {
	t.mutex.Lock()
	done := t.calls[id].done
	delete(t.calls, id)
	t.count.Store(int64(len(t.calls)))
	t.mutex.Unlock()
	return done
}

func (t *callTable) complete(kind frameKind, id uint32, payload []byte) {
	done := t.remove(id)
	if done == nil {
		return
	}
	switch kind {
	case frameReply:
		done(payload, nil)
	case frameError:
		remote := new(remoteError)
		if err := codec.Decode(payload, remote); err != nil {
			done(nil, fmt.Errorf("%w: %w", ErrNoReply, err))
			return
		}
		done(nil, remote)
	default:
		done(nil, ErrReplyDropped)
	}
}

// close fails the pending calls with outcome and cause, and refuses new ones.
func (t *callTable) close(outcome, cause error) {
	t.mutex.Lock()
	calls := t.calls
	t.calls, t.closeErr = nil, cause
	t.count.Store(0)
	if t.timer != nil {
		t.timer.Stop()
	}
	t.mutex.Unlock()
	err := fmt.Errorf("%w: %w", outcome, cause)
	for _, call := range calls {
		call.done(nil, err)
	}
}

// callStarter starts a call. done runs exactly once if and only if err is nil.
type callStarter interface {
	startCall(method Method, request codec.Message, timeout time.Duration, done func([]byte, error)) (table *callTable, id uint32, err error)
}

func callAsynchronously(starter callStarter, method Method, request codec.Message, timeout time.Duration, done func([]byte, error)) {
	if _, _, err := starter.startCall(method, request, timeout, done); err != nil {
		// The caller may hold a lock that done acquires.
		go done(nil, err)
	}
}

type callWaiter struct {
	results chan callResult
	done    func([]byte, error)
}

type callResult struct {
	payload []byte
	err     error
}

var callWaiterPool = sync.Pool{New: func() any {
	results := make(chan callResult, 1)
	return &callWaiter{results: results, done: func(payload []byte, err error) { results <- callResult{payload, err} }}
}}

func callAndWait(ctx context.Context, starter callStarter, method Method, request, response codec.Message) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(time.Until(deadline), 1)
	}
	waiter, _ := callWaiterPool.Get().(*callWaiter)
	defer callWaiterPool.Put(waiter)
	table, id, err := starter.startCall(method, request, timeout, waiter.done)
	if err != nil {
		return err
	}
	var result callResult
	select {
	case result = <-waiter.results:
	case <-ctx.Done():
		if table.remove(id) != nil {
			return fmt.Errorf("%w: %w", ErrNoReply, ctx.Err())
		}
		result = <-waiter.results
	}
	if result.err != nil || response == nil {
		return result.err
	}
	if err := codec.Decode(result.payload, response); err != nil {
		return fmt.Errorf("%w: %w", ErrNoReply, err)
	}
	return nil
}
