// Package polltest lets a test wait for a condition.
package polltest

import (
	"errors"
	"testing"
	"time"
)

// Poller evaluates a condition every Interval, and fails the test after Timeout.
// Unlike require.Eventually it evaluates on the test's goroutine, so a condition may call t.Fatal.
type Poller struct {
	Timeout, Interval time.Duration
}

var errFalse = errors.New("the condition is false")

// WaitUntil returns once condition is true.
func (p Poller) WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	p.WaitUntilSuccess(t, description, func() error {
		if condition() {
			return nil
		}
		return errFalse
	})
}

// WaitUntilSuccess returns once check returns nil. A timeout reports the last error.
func (p Poller) WaitUntilSuccess(t testing.TB, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(p.Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s: %v", p.Timeout, description, err)
		}
		time.Sleep(p.Interval)
	}
}
