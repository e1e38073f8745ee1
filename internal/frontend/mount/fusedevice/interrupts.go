package fusedevice

import (
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
)

// earlyInterruptCount is the number of later requests for which an interrupt is remembered at least.
const earlyInterruptCount = 4096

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
