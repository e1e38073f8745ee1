package mount

import (
	"cmp"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// See journal/directory-lock.md for these values.
const (
	// A request that takes slowRequestTime shows an overload for overloadTime.
	slowRequestTime, overloadTime = time.Second, 2 * time.Second
	// The open of a file of minLargeFileSize waits while maxRequestCount requests on such files
	// are in progress. Nobody can wait for a long stream, so those past maxCountedOffset do not count,
	// nor those of a descriptor that is older than maxCountedAge.
	minLargeFileSize, maxCountedOffset      = 256 << 10, 4 << 20
	maxCountedAge, largeRequestPollInterval = 10 * time.Second, time.Millisecond
	// readMemoryPerLargeRequest is the share of backend.MemoryLimits.read for each of those requests.
	readMemoryPerLargeRequest = 2 << 20
)

// noteRequestEnd precedes the reply to r.
func noteRequestEnd(r *request, v *volume) {
	switch r.Opcode {
	case fusedevice.OpLookup, fusedevice.OpRead, fusedevice.OpWrite:
		// These never wait for another program.
		if r.GetWaitTime() > slowRequestTime {
			v.overload.activate(overloadTime)
		}
	}
}

// largeFileLimiter sheds whole operations on large files at their opens, reads and writes alike. A
// call that is refused later has cost work already, and a delayed writer delays the readers of its file.
type largeFileLimiter struct {
	maxRequestCount int32
	requestCount    atomic.Int32
	opens           permitQueue
}

// admitOpen returns EBUSY after maxWait. After nil the caller must call endRequest.
func (l *largeFileLimiter) admitOpen(w waiter, maxWait time.Duration) error {
	if l.opens.current.Load() != nil || l.requestCount.Load() >= l.maxRequestCount {
		ctx, deadline := w.GetContext(), clock.Now()+maxWait
		granted := l.opens.waitForPermit(ctx, 0, maxWait)
		defer l.opens.releasePermit(granted)
		for granted == nil || l.requestCount.Load() >= l.maxRequestCount {
			if granted == nil || clock.Now() > deadline || clock.Sleep(ctx, largeRequestPollInterval) != nil {
				return cmp.Or[error](ctx.Err(), unix.EBUSY)
			}
		}
	}
	l.requestCount.Add(1)
	return nil
}

// countRequest reports whether the caller must call endRequest.
func (l *largeFileLimiter) countRequest(open *openFile, offset uint64) bool {
	isCounted := open.countedUntil != 0 && offset < maxCountedOffset && clock.Now() < open.countedUntil
	if isCounted {
		l.requestCount.Add(1)
	}
	return isCounted
}

func (l *largeFileLimiter) endRequest() { l.requestCount.Add(-1) }
