// Package timerfd provides a timer that is precise to microseconds. A runtime
// timer in an idle process is up to a millisecond late.
package timerfd

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer wakes one goroutine through the runtime's poller.
type Timer struct {
	file       *os.File
	raw        syscall.RawConn
	descriptor uintptr
}

// New returns a timer that is not set.
func New() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	t := &Timer{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: uintptr(descriptor)}
	t.raw, err = t.file.SyscallConn()
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	return t, nil
}

// Set makes the timer expire once, after delay. Any goroutine may call it before Close.
func (t *Timer) Set(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Run calls step at once and then after each expiry, until it returns true.
func (t *Timer) Run(step func() (isDone bool)) error {
	// Setting a timerfd clears its readiness, so it never has to be read.
	return t.raw.Read(func(uintptr) bool { return step() })
}

// Close releases the timer.
func (t *Timer) Close() error { return t.file.Close() }
