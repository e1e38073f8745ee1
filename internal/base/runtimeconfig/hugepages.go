package runtimeconfig

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages asks the kernel to back the next heapBytes of the heap with transparent
// huge pages. The runtime leaves that to the system's default, which is often "madvise".
// A ballast must be allocated before it, because reused address space is cleared. See journal/request-path.md.
func useHugePages(heapBytes int64) {
	// The advice belongs to the mapping, which the runtime keeps after it frees the slice.
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE) // It fails on a kernel without them.
	debug.FreeOSMemory()
}
