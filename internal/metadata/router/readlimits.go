package router

import (
	"context"
	"runtime"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// maxShortReadLength is the number of keys up to which a read is short.
	maxShortReadLength = 256
	// maxReadWait leaves a queued read time to finish within timeouts.Request.
	maxReadWait = 2 * time.Second
)

// readLimits keeps reads of many keys from taking the processors and the memory that
// execution and leases need. Short reads never queue behind long ones. See journal/read-isolation.md.
type readLimits struct {
	// shortReads and longReads bound the reads that run in this node's executors.
	shortReads, longReads *admission.Semaphore
	// scanPages bounds the pages of scans, which wait instead of failing.
	scanPages *admission.Semaphore
	// shortListings and longListings bound the listings whose pages this node holds and merges.
	shortListings, longListings *admission.Semaphore
}

func newReadLimits() readLimits {
	newSemaphore := func(kind string, limit int) *admission.Semaphore {
		return admission.NewSemaphore(kind, int64(limit), int64(limit), int64(limit))
	}
	// A short listing mostly waits for the log, and holds about 200 KiB.
	const maxShortListingCount = 256
	processorCount := runtime.GOMAXPROCS(0)
	return readLimits{
		shortReads:    newSemaphore("short reads of a partition", max(2, processorCount/2)),
		longReads:     newSemaphore("long reads of a partition", max(1, processorCount/4)),
		scanPages:     newSemaphore("pages of scans", max(2, processorCount/4)),
		shortListings: newSemaphore("short listings", maxShortListingCount),
		longListings:  newSemaphore("long listings", max(2, processorCount/4)),
	}
}

// startRead calls start, which searches the pending writes, as a short read instead of on the
// connection's goroutine. start passes the read of keyCount keys to its argument.
func (l *readLimits) startRead(request *transport.Request, keyCount int, start func(spawn func(func()))) {
	semaphore := l.shortReads
	if keyCount > maxShortReadLength {
		semaphore = l.longReads
	}
	go runAdmitted(l.shortReads, request, func() {
		start(func(read func()) { go runAdmitted(semaphore, request, read) })
	})
}

// runAdmitted calls run once semaphore admits it, or fails request.
func runAdmitted(semaphore *admission.Semaphore, request *transport.Request, run func()) {
	if err := semaphore.Acquire(context.Background(), 1, maxReadWait); err != nil {
		request.Fail(err)
		return
	}
	defer semaphore.Release(1)
	run()
}
