package runtimeconfig

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// RaiseTimerSlack slows the runtime's monitor thread, which after each blocking system call, such
// as a log write, polls every 20 µs plus its timer slack. See journal/node-cpu.md.
//
// It gives every thread of the process at least slack, by which the kernel may then delay its
// sleeps and the runtime's timers, but no timerfd. Without CAP_SYS_NICE a thread can set only its
// own slack, and the monitor runs no Go code. So it executes the program again, whose threads
// inherit it. Only an init function may call it, as the parent death signal belongs to the main thread.
func RaiseTimerSlack(slack time.Duration) {
	if getTimerSlack() >= slack {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // A real-time thread ignores it without an error.
	path, err := os.Executable()
	if err == nil && getTimerSlack() >= slack {
		_ = syscall.Exec(path, os.Args, os.Environ()) // The process only uses more CPU time without it.
	}
}

func getTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // A failure returns zero.
	return time.Duration(nanoseconds)
}
