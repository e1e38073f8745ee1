package clock

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	return SleepUnlessWoken(ctx, duration, nil)
}

// SleepUnlessWoken is Sleep, and also ends when it can receive from wake.
func SleepUnlessWoken(ctx context.Context, duration time.Duration, wake <-chan struct{}) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-wake:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

var processStart = time.Now()

// GetUptime returns the monotonic time since the process started. It is cheaper
// than Now but omits suspension, so no lease may use it.
func GetUptime() time.Duration { return time.Since(processStart) }

// System is the real clock, for code that takes its clock as an interface.
type System struct{}

// Now returns the package's Now.
func (System) Now() time.Duration { return Now() }

// AfterFunc calls run on a new goroutine after delay.
func (System) AfterFunc(delay time.Duration, run func()) { time.AfterFunc(delay, run) }
