package fusedevice

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/slowlog"
)

const (
	// MaxBlockedRequests bounds the requests that are blocked or suspended at one time.
	MaxBlockedRequests = 4096
	// InterruptDelay is how long a request goes on after a signal to its caller.
	// Programs do not expect EINTR from a disk, and a signal such as a profiler's
	// timer is not meant to end the call.
	InterruptDelay = time.Second
	// Suspended is the result of a handler that has called Request.Suspend.
	Suspended = ^unix.Errno(0)
	// maxSuspendedTime is the age from which a request blocks instead, so that
	// signals and the timeout apply to it.
	maxSuspendedTime = 200 * time.Millisecond
)

// waitingCall is the cancellation state of a request that is blocked or suspended.
type waitingCall struct {
	// These are clock times.
	startedAt, deadline time.Duration
	// kernelWait estimates how long the call had waited for an inode's lock at startedAt.
	kernelWait time.Duration
	// trace is nil until the request blocks, and is the parent of ctx.
	trace *slowlog.Trace
	// refusal, unless zero, ends the call as soon as it blocks.
	refusal       unix.Errno
	isInterrupted bool
	// endsOnlyWithCaller says that a cancellation may drop accepted writes, so that only a fatal signal causes one.
	endsOnlyWithCaller atomic.Bool
	// threadID is the caller, or zero if the kernel does not name one.
	threadID uint32
	// isShortened says that the call spent most of its timeout before this request.
	isShortened bool
	// These are nil until the request blocks. Server.mutex guards setting them.
	ctx         context.Context
	cancel      context.CancelCauseFunc
	timer       *time.Timer
	interrupted chan struct{}
}

// hasUsedTimeout allows for a handler that gives up shortly before the deadline.
func (c *waitingCall) hasUsedTimeout(now time.Duration) bool { return now > c.deadline-handoverTime }

func (s *Server) addCall(request *Request) {
	if request.call != nil {
		return
	}
	request.call = &waitingCall{startedAt: clock.Now(), threadID: request.Pid}
	request.call.endsOnlyWithCaller.Store(request.isWriting())
	s.queues.setDeadline(request, s.timeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitingCalls[request.Unique] = request.call
	request.call.isInterrupted = *s.getEarlyInterrupt(request.Unique) == request.Unique
	if len(s.waitingCalls) > MaxBlockedRequests {
		request.call.refusal = unix.EBUSY
	}
}

func (s *Server) finishCall(request *Request) {
	call := request.call
	if call == nil {
		return
	}
	s.mutex.Lock()
	delete(s.waitingCalls, request.Unique)
	s.mutex.Unlock()
	request.call = nil
	if call.ctx != nil {
		call.timer.Stop()
		call.cancel(nil)
	}
}

func (s *Server) abortWaitingCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range s.waitingCalls {
		if call.ctx != nil {
			call.cancel(unix.ENOTCONN)
		}
	}
}

func (r *Request) isBlocked() bool { return r.call != nil && r.call.ctx != nil }

// GetContext passes the receiving of requests to another goroutine, so a handler
// must call it before it blocks. The context ends at the server's timeout,
// shortly after a signal to the caller, or at once if too many requests are
// blocked or the call has used its timeout in the kernel; context.Cause then is
// ETIMEDOUT, EINTR or EBUSY.
func (r *Request) GetContext() context.Context {
	if r.isBlocked() {
		return r.call.ctx
	}
	s := r.server
	// A request is suspended only for reads.
	trace := slowlog.NewTrace(r.GetWaitTime())
	s.addCall(r)
	call := r.call
	call.trace = trace
	ctx, cancel := context.WithCancelCause(trace)
	call.timer = time.AfterFunc(call.deadline-clock.Now(), func() { cancel(cmp.Or(call.refusal, unix.ETIMEDOUT)) })
	s.mutex.Lock()
	call.ctx, call.cancel, call.interrupted = ctx, cancel, make(chan struct{})
	if call.isInterrupted {
		call.signal()
	}
	s.mutex.Unlock()
	if call.refusal != 0 {
		cancel(call.refusal)
	} else if r.reader != nil {
		s.releaseReader(r)
	}
	if s.hasStopped() {
		cancel(unix.ENOTCONN)
	}
	return ctx
}

// IgnoreHandledSignals precedes a wait whose cancellation would drop accepted writes. From then on, only a fatal signal ends the context.
func (r *Request) IgnoreHandledSignals() {
	if !r.isWriting() {
		r.server.addCall(r)
		r.call.endsOnlyWithCaller.Store(true)
	}
}

func (r *Request) isWriting() bool {
	return r.Opcode == OpWrite || r.Opcode == OpFlush || r.Opcode == OpFsync
}

// BlockWithoutLimit precedes a wait that outlasts the request's context, even if that has ended at
// once. The wait must end when stopped is closed.
func (r *Request) BlockWithoutLimit() (stopped <-chan struct{}) {
	r.GetContext()
	if r.reader != nil {
		r.server.releaseReader(r)
	}
	return r.server.stopped
}

// GetWaitTime returns the time since the request first blocked or was suspended, or zero.
func (r *Request) GetWaitTime() time.Duration {
	if r.call == nil {
		return 0
	}
	return clock.Now() - r.call.startedAt
}

// GetAbortCause returns the cause that ended the request's context, or nil.
func (r *Request) GetAbortCause() error {
	if !r.isBlocked() {
		return nil
	}
	return context.Cause(r.call.ctx)
}

// Sleep waits for duration or for wake, and then restarts the request's timeout.
// A signal to the caller ends it at once with EINTR, and a pause with Deferred.
func (r *Request) Sleep(duration time.Duration, wake <-chan struct{}) error {
	ctx := r.GetContext()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	startedAt := r.call.trace.BeginWait(slowlog.WaitLock, clock.Now())
	defer func() { r.call.trace.EndWait(slowlog.WaitLock, startedAt, clock.Now(), "", "") }()
	select {
	case <-r.call.interrupted:
		return unix.EINTR
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-r.server.pause.getStarted():
		return Deferred
	case <-timer.C:
	case <-wake:
	}
	r.server.mutex.Lock()
	defer r.server.mutex.Unlock()
	r.call.deadline = clock.Now() + r.server.timeout
	r.call.timer.Reset(r.server.timeout)
	return nil
}

var suspendedRequests = sync.Pool{New: func() any { return newRequest(nil) }}

// CanSuspend reports whether the request has never blocked.
func (r *Request) CanSuspend() bool { return !r.isBlocked() }

// Suspend lets a handler wait without a goroutine. It must return Suspended
// without using r again, and arrange for one prompt call of Resume or
// ResumeBlocking on the result. It returns nil, and calls the latter itself, if
// the request must end or has been suspended for too long.
func (r *Request) Suspend() *Request {
	s, suspended := r.server, r
	s.addCall(r)
	if r.reader != nil {
		suspended = suspendedRequests.Get().(*Request)
		suspended.copyMessage(r.message)
		suspended.server, suspended.call, suspended.State = s, r.call, r.State
		r.call, r.State, r.CallState = nil, nil, nil
		s.tasks.Add(1)
	}
	if call := suspended.call; call.refusal != 0 || clock.Now()-call.startedAt > maxSuspendedTime {
		suspended.ResumeBlocking()
		return nil
	}
	return suspended
}

// Resume runs the handler again on this goroutine, where it must not block.
func (r *Request) Resume() {
	if s := r.server; s.answerRequest(r) {
		suspendedRequests.Put(r)
		s.tasks.Done()
	}
}

// ResumeBlocking runs the handler again on a new goroutine, without State.
func (r *Request) ResumeBlocking() {
	r.State = nil
	r.GetContext()
	go r.Resume()
}
