// Package unfair has a mutex for goroutines that are locked to their threads.
package unfair

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	unlocked, locked, contended = 0, 1, 2
	// spinCount loads take about as long as parking and waking a locked thread.
	spinCount = 30_000
	// These are FUTEX_WAIT_PRIVATE and FUTEX_WAKE_PRIVATE.
	futexWait, futexWake = 128, 129
)

// A waiter first blocks its thread, because the runtime wakes parked ones in series and through two
// other threads each. After maxThreadWait it parks, since the holder may need its processor.
var maxThreadWait = unix.NsecToTimespec(int64(2 * time.Millisecond))

// Mutex is never handed to a sleeping waiter. A sync.Mutex is, once one has waited for 1 ms.
// It then stays locked during each wakeup, which for a locked thread takes so long that every
// later wait exceeds 1 ms too (journal/mount-io-uring.md). The zero value is unlocked.
type Mutex struct {
	state atomic.Int32
	// wakeups holds at most one wakeup. getWakeups creates it.
	wakeups chan struct{}
	once    sync.Once
}

func (m *Mutex) getWakeups() chan struct{} {
	m.once.Do(func() { m.wakeups = make(chan struct{}, 1) })
	return m.wakeups
}

// Lock suits critical sections of a few microseconds.
func (m *Mutex) Lock() {
	if m.state.CompareAndSwap(unlocked, locked) {
		return
	}
	// A woken waiter sets contended, because it cannot tell whether others still sleep.
	mayBlockThread := true
	for state := int32(locked); !m.spinToLock(state) && m.state.Swap(contended) != unlocked; state = contended {
		if mayBlockThread {
			errno := m.callFutex(futexWait, contended, &maxThreadWait)
			mayBlockThread = errno == 0 || errno == unix.EAGAIN
		} else {
			<-m.getWakeups()
		}
	}
}

func (m *Mutex) callFutex(operation, value uintptr, timeout *unix.Timespec) unix.Errno {
	_, _, errno := unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&m.state)), operation, value,
		uintptr(unsafe.Pointer(timeout)), 0, 0)
	return errno
}

func (m *Mutex) spinToLock(state int32) bool {
	for range spinCount {
		if m.state.Load() == unlocked && m.state.CompareAndSwap(unlocked, state) {
			return true
		}
	}
	return false
}

// Unlock panics if m is not locked.
func (m *Mutex) Unlock() {
	switch m.state.Swap(unlocked) {
	case unlocked:
		panic("unlock of an unlocked unfair.Mutex")
	case contended:
		_ = m.callFutex(futexWake, math.MaxInt32, nil)
		select {
		case m.getWakeups() <- struct{}{}:
		default:
		}
	}
}
