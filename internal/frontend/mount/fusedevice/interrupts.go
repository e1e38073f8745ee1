package fusedevice

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
)

const (
	// earlyInterruptCount is the number of later requests for which an interrupt is remembered at least.
	earlyInterruptCount = 4096
	signalCheckInterval = 200 * time.Millisecond
)

// signal requires Server.mutex.
func (c *waitingCall) signal() {
	close(c.interrupted)
	// Two timers that are due together may fire in either order, and the timeout must win.
	if !c.hasUsedTimeout(clock.Now() + InterruptDelay) {
		time.AfterFunc(InterruptDelay, func() { c.cancel(unix.EINTR) })
	}
}

// getEarlyInterrupt requires Server.mutex. The kernel's request IDs are even.
func (s *Server) getEarlyInterrupt(unique uint64) *uint64 {
	return &s.earlyInterrupts[unique/2%earlyInterruptCount]
}

func (s *Server) interruptCall(unique uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := s.waitingCalls[unique]
	if call == nil {
		// The request has ended, or its handler has yet to wait.
		*s.getEarlyInterrupt(unique) = unique
		return
	}
	if !call.isInterrupted && call.ctx != nil {
		call.signal()
	}
	call.isInterrupted = true
}

// watchSignals finds the signals that reached a caller before its request reached an
// entry. With io_uring the kernel sends no interrupt for those.
func (s *Server) watchSignals() {
	ticker := time.NewTicker(signalCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.stopped:
			return
		case <-ticker.C:
		}
		for unique, threadID := range s.takeUncheckedThreads() {
			// request_wait_answer sleeps interruptibly until the first signal, and in state D after it.
			if strings.HasPrefix(callers.ReadStatus(threadID).GetText("State"), "D") {
				s.interruptCall(unique)
			}
		}
	}
}

// takeUncheckedThreads returns by request ID, and only once, the callers that have waited for a while.
func (s *Server) takeUncheckedThreads() map[uint64]uint32 {
	threadIDs, now := make(map[uint64]uint32), clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for unique, call := range s.waitingCalls {
		if call.uncheckedThreadID != 0 && now-call.startedAt > signalCheckInterval {
			threadIDs[unique], call.uncheckedThreadID = call.uncheckedThreadID, 0
		}
	}
	return threadIDs
}
