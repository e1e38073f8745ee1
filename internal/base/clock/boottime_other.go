//go:build !linux

package clock

import "time"

// IncludesSuspension is false because Go's monotonic clock may stop while the machine is suspended.
const IncludesSuspension = false

func readBootTime() time.Duration { return time.Second + GetUptime() }
