// Package clock reads CLOCK_BOOTTIME, which leases are measured on (I5).
package clock

import (
	"sync/atomic"
	"time"
)

// maxWallSkew is how far the wall clock may move against the monotonic clock
// before Now checks for a suspension. No machine resumes that quickly.
const maxWallSkew = 100 * time.Microsecond

// calibration relates Go's clocks to CLOCK_BOOTTIME.
type calibration struct {
	origin time.Time
	// bootTime is CLOCK_BOOTTIME at origin. It may be too low by the duration
	// of a system call.
	bootTime time.Duration
}

var current atomic.Pointer[calibration]

func init() { current.Store(measureCalibration()) }

// measureCalibration keeps the best of several samples, because the thread may
// be preempted between its readings of the two clocks.
func measureCalibration() *calibration {
	const sampleCount = 5
	best := &calibration{bootTime: readBootTime()}
	best.origin = time.Now()
	for range sampleCount - 1 {
		sample := &calibration{bootTime: readBootTime()}
		sample.origin = time.Now()
		if sample.bootTime > best.convert(sample.origin) {
			best = sample
		}
	}
	return best
}

func (c *calibration) convert(now time.Time) time.Duration { return c.bootTime + now.Sub(c.origin) }

// Now returns a positive time that never decreases and includes suspension.
//
// Go reads its monotonic and wall clocks without a system call, but the
// monotonic one stops during a suspension. The wall clock does not, so Now makes
// a system call only after the two have diverged. A step of the wall clock
// costs that call and does not change the result.
func Now() time.Duration {
	for {
		c, now := current.Load(), time.Now()
		if skew := time.Duration(now.UnixNano()-c.origin.UnixNano()) - now.Sub(c.origin); skew.Abs() <= maxWallSkew {
			return c.convert(now)
		}
		next := measureCalibration()
		next.bootTime = max(next.bootTime, c.convert(next.origin))
		current.CompareAndSwap(c, next)
	}
}
