package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// IncludesSuspension says that Now advances while the machine is suspended. A process
// must not rely on a lease otherwise.
const IncludesSuspension = true

func readBootTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME, which leases depend on: %v", err))
	}
	return time.Duration(now.Nano())
}
