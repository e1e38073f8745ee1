//go:build !linux

// Package timerfd falls back to a runtime timer on systems without timerfd.
package timerfd

import (
	"os"
	"time"
)

// Timer wakes one goroutine.
type Timer struct {
	timer  *time.Timer
	closed chan struct{}
}

// New returns a timer that is not set.
func New() (*Timer, error) {
	t := &Timer{timer: time.NewTimer(time.Hour), closed: make(chan struct{})}
	t.timer.Stop()
	return t, nil
}

// Set makes the timer expire once, after delay. Any goroutine may call it before Close.
func (t *Timer) Set(delay time.Duration) { t.timer.Reset(delay) }

// Run calls step at once and then after each expiry, until it returns true.
func (t *Timer) Run(step func() (isDone bool)) error {
	for !step() {
		select {
		case <-t.timer.C:
		case <-t.closed:
			return os.ErrClosed
		}
	}
	return nil
}

// Close releases the timer. It must be called at most once.
func (t *Timer) Close() error {
	t.timer.Stop()
	close(t.closed)
	return nil
}
