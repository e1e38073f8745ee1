package fusedevice

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clock"
)

const (
	// MaxBlockedRequests bounds the requests that are blocked or suspended at one time.
	MaxBlockedRequests = 4096
	// InterruptDelay is how long a request goes on after a signal to its caller.
	// Programs do not expect EINTR from a disk, and most signals, such as SIGCHLD
	// and the Go runtime's SIGURG, are not meant to end the call.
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
	// refusal, unless zero, ends the call as soon as it blocks.
	refusal       unix.Errno
	isInterrupted bool
	// These are nil until the request blocks. Server.mutex guards setting them.
	ctx         context.Context
	cancel      context.CancelCauseFunc
	timer       *time.Timer
	interrupted chan struct{}
}

// hasUsedTimeout allows for a handler that gives up shortly before the deadline.
func (c *waitingCall) hasUsedTimeout(now time.Duration) bool { return now > c.deadline-handoverTime }

// signal requires Server.mutex.
func (c *waitingCall) signal() {
	close(c.interrupted)
	time.AfterFunc(InterruptDelay, func() { c.cancel(unix.EINTR) })
}

func (s *Server) addCall(request *Request) {
	if request.call != nil {
		return
	}
	request.call = &waitingCall{startedAt: clock.Now()}
	request.call.deadline, request.call.refusal = s.queues.getDeadline(request, request.call.startedAt, s.timeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waitingCalls[request.Unique] = request.call; len(s.waitingCalls) > MaxBlockedRequests {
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
	if request.call = nil; call.ctx != nil {
		call.timer.Stop()
		call.cancel(nil)
	}
}

func (s *Server) interruptCall(unique uint64) (isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := s.waitingCalls[unique]
	if call != nil && !call.isInterrupted {
		if call.isInterrupted = true; call.ctx != nil {
			call.signal()
		}
	}
	return call != nil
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

// GetContext passes the reading of the device to another goroutine, so a handler
// must call it before it blocks. The context ends at the server's timeout,
// shortly after a signal to the caller, or at once if too many requests are
// blocked or the call has used its timeout in the kernel; context.Cause then is
// ETIMEDOUT, EINTR or EBUSY.
func (r *Request) GetContext() context.Context {
	if r.isBlocked() {
		return r.call.ctx
	}
	s := r.server
	s.addCall(r)
	call := r.call
	ctx, cancel := context.WithCancelCause(context.Background())
	call.timer = time.AfterFunc(call.deadline-clock.Now(), func() { cancel(unix.ETIMEDOUT) })
	s.mutex.Lock()
	if call.ctx, call.cancel, call.interrupted = ctx, cancel, make(chan struct{}); call.isInterrupted {
		call.signal()
	}
	s.mutex.Unlock()
	if call.refusal != 0 {
		cancel(call.refusal)
	} else if r.reader != nil {
		s.releaseReader(r)
	}
	select {
	case <-s.stopped:
		cancel(unix.ENOTCONN)
	default:
	}
	return ctx
}

// GetAbortCause returns the cause that ended the request's context, or nil.
func (r *Request) GetAbortCause() error {
	if !r.isBlocked() {
		return nil
	}
	return context.Cause(r.call.ctx)
}

// Sleep waits for duration or for wake, and then restarts the request's timeout.
// A signal to the caller ends it at once with EINTR.
func (r *Request) Sleep(duration time.Duration, wake <-chan struct{}) error {
	ctx := r.GetContext()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-r.call.interrupted:
		return unix.EINTR
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-timer.C:
	case <-wake:
	}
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
	if s.addCall(r); r.reader != nil {
		suspended = suspendedRequests.Get().(*Request)
		suspended.copyMessage(r.message)
		suspended.server, suspended.call, suspended.State = s, r.call, r.State
		r.call, r.State = nil, nil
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
