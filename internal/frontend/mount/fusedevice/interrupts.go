package fusedevice

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
)

// earlyInterruptCount is the number of later requests for which an interrupt is remembered at least.
const earlyInterruptCount = 4096

// signal requires Server.mutex.
func (c *waitingCall) signal() {
	close(c.interrupted)
	c.scheduleCancellation(c.deadline)
}

// scheduleCancellation ends the call with EINTR after InterruptDelay. It repeats the delay
// while only ignorable signals are pending, because the kernel sends one interrupt per request.
func (c *waitingCall) scheduleCancellation(deadline time.Duration) {
	// Two timers that are due together may fire in either order, and the timeout must win.
	if clock.Now()+InterruptDelay > deadline-handoverTime {
		return
	}
	time.AfterFunc(InterruptDelay, func() {
		if c.ctx.Err() == nil && hasOnlyIgnorableSignals(c.threadID, c.endsOnlyWithCaller.Load()) {
			c.scheduleCancellation(deadline)
		} else {
			c.cancel(unix.EINTR)
		}
	})
}

// hasOnlyIgnorableSignals reports whether each unblocked pending signal of the thread is one that
// is ignored by default, such as the Go runtime's SIGURG. With onlyFatal, so is each that the thread survives.
// It returns false if /proc does not show the thread.
func hasOnlyIgnorableSignals(threadID uint32, onlyFatal bool) bool {
	const stopMask = 1<<(unix.SIGSTOP-1) | 1<<(unix.SIGTSTP-1) | 1<<(unix.SIGTTIN-1) | 1<<(unix.SIGTTOU-1) | 1<<(unix.SIGCONT-1)
	ignorableMask := uint64(1<<(unix.SIGCHLD-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1))
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	if err != nil {
		return false
	}
	var pendingMask, blockedMask uint64
	for line := range strings.Lines(string(status)) {
		name, value, _ := strings.Cut(line, ":")
		mask, _ := strconv.ParseUint(strings.TrimSpace(value), 16, 64)
		switch name {
		case "SigPnd", "ShdPnd":
			pendingMask |= mask
		case "SigBlk":
			blockedMask = mask
		case "SigCgt":
			if onlyFatal {
				ignorableMask |= mask | stopMask
			}
		}
	}
	return pendingMask&^blockedMask&^ignorableMask == 0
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
