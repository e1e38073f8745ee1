package throttle

import (
	"cmp"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

const (
	// MinLargeFileSize is the size from which an open waits while MaxRequestCount requests on such files are in progress.
	MinLargeFileSize = 256 << 10
	// Nobody can wait for a long stream, so those past maxCountedOffset do not count,
	// nor those of a descriptor that is older than maxCountedAge.
	maxCountedOffset                        = 4 << 20
	maxCountedAge, largeRequestPollInterval = 10 * time.Second, time.Millisecond
)

// LargeFileLimiter sheds whole operations on large files at their opens, reads and writes alike. A
// call that is refused later has cost work already, and a delayed writer delays the readers of its file.
type LargeFileLimiter struct {
	MaxRequestCount int32
	requestCount    atomic.Int32
	opens           permitQueue
}

// AdmitOpen returns EBUSY after maxWait. After nil the caller must call EndRequest.
func (l *LargeFileLimiter) AdmitOpen(w fstree.Waiter, maxWait time.Duration) error {
	if l.opens.current.Load() != nil || l.requestCount.Load() >= l.MaxRequestCount {
		ctx, deadline := w.GetContext(), clock.Now()+maxWait
		granted := l.opens.waitForPermit(ctx, 0, maxWait)
		defer l.opens.releasePermit(granted)
		for granted == nil || l.requestCount.Load() >= l.MaxRequestCount {
			if granted == nil || clock.Now() > deadline || clock.Sleep(ctx, largeRequestPollInterval) != nil {
				return cmp.Or[error](ctx.Err(), unix.EBUSY)
			}
		}
	}
	l.requestCount.Add(1)
	return nil
}

// CountRequest reports whether the caller must call EndRequest. countedUntil is the result of GetCountingDeadline at the open.
func (l *LargeFileLimiter) CountRequest(countedUntil time.Duration, offset uint64) bool {
	isCounted := countedUntil != 0 && offset < maxCountedOffset && clock.Now() < countedUntil
	if isCounted {
		l.requestCount.Add(1)
	}
	return isCounted
}

// EndRequest follows the reply to a counted request.
func (l *LargeFileLimiter) EndRequest() { l.requestCount.Add(-1) }

// GetCountingDeadline takes the size of a file that is being opened, and returns a clock time or zero.
func GetCountingDeadline(size int64) time.Duration {
	if size < MinLargeFileSize {
		return 0
	}
	return clock.Now() + maxCountedAge
}
