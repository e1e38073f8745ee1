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
	start := time.Now()
	for err := check(); err != nil; err = check() {
		if time.Since(start) > p.Timeout {
			t.Fatalf("timeout of %v while waiting until %s: %v", p.Timeout, description, err)
		}
		time.Sleep(p.Interval)
	}
	LogMargin(t, description, time.Since(start), p.Timeout)
}

// LogMargin logs a duration that exceeds a tenth of its limit, so that passing runs show which tests are near a failure.
func LogMargin(t testing.TB, description string, duration, limit time.Duration) {
	t.Helper()
	if limit > 0 && duration > limit/10 {
		t.Logf("used %d%% of the limit of %v: %s", 100*duration/limit, limit.Round(time.Second), description)
	}
}
