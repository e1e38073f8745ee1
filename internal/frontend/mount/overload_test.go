package mount

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
)

func TestLargeOpenIsShedOnlyBehindShortOperations(t *testing.T) {
	limiter := largeFileLimiter{maxRequestCount: 32}
	task := fstree.BackgroundTask{Ctx: t.Context()}
	small, old, recent := new(openFile), &openFile{countedUntil: 1}, &openFile{countedUntil: clock.Now() + time.Hour}
	for range limiter.maxRequestCount - 1 {
		limiter.countRequest(small, 0)
		limiter.countRequest(old, 0)
		limiter.countRequest(recent, maxCountedOffset)
		limiter.countRequest(recent, 0)
	}
	check(t, limiter.admitOpen(task, 0))
	expectErrno(t, "open above the limit", limiter.admitOpen(task, time.Millisecond), unix.EBUSY)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := limiter.admitOpen(fstree.BackgroundTask{Ctx: ctx}, time.Hour)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("interrupted open: error = %v, expected that of its context", err)
	}
	result := make(chan error)
	go func() { result <- limiter.admitOpen(task, time.Hour) }()
	waitUntil(t, "the open waits", func() bool { return limiter.opens.current.Load() != nil })
	limiter.endRequest()
	check(t, <-result)
}
