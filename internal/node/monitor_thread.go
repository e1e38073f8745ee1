package node

import (
	"os"
	"runtime"
)

// slowMonitorThread lets the kernel wake the Go runtime's monitor thread up to 1 ms late.
// Each blocking system call, such as a log write, otherwise makes it poll every 70 µs. It
// needs CAP_SYS_NICE, and without it has no effect. See journal/request-path.md.
func slowMonitorThread() {
	const slackNanoseconds = "1000000"
	// The monitor frees the processor of a blocked thread, which is urgent if there are few.
	const minProcessorCount = 3
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer tasks.Close()
	// The directory lists threads in order of creation, and the monitor follows the main thread.
	if ids, _ := tasks.Readdirnames(2); len(ids) == 2 && runtime.GOMAXPROCS(0) >= minProcessorCount {
		_ = os.WriteFile("/proc/"+ids[1]+"/timerslack_ns", []byte(slackNanoseconds), 0)
	}
}
