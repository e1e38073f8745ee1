// Package changefeed lets many watchers share one poll for events. A node has a Feed that polls the
// executors, and a client has one that polls a node. A watcher is only a cursor, so a slow one delays nothing.
package changefeed

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// pollWait is the Wait of the shared poll.
	pollWait = time.Second
	// minPollInterval combines the batches of a busy log, and retryInterval follows a failed poll.
	minPollInterval, retryInterval = 2 * time.Millisecond, 50 * time.Millisecond
	// idleTimeout is the time without a reader after which the poll ends.
	idleTimeout = 30 * time.Second
	// overloadTimeout is the time for which rejected polls are repeated without an error.
	overloadTimeout = 5 * time.Second
	// maxDirectReadCount bounds the reads that the buffer cannot answer.
	maxDirectReadCount = 8
)

// Source answers a request as Feed.Read does, but may return an empty page before its Wait has passed.
type Source func(context.Context, object.EventRequest) (object.EventPage, error)

// Feed polls its source for the common prefix of its readers, and buffers the recent events. It is safe for concurrent use.
type Feed struct {
	ctx         context.Context
	source      Source
	bufferLimit int
	directReads chan struct{}

	mutex           sync.Mutex
	isPolling       bool
	prefix          string
	cancelPoll      context.CancelFunc
	usedAt          time.Duration
	isStarting      bool
	nextStart, poll *result
	hasFailed       bool
	bufferSize      int
	// events has all those under prefix in (after, through]. Its elements never change. through is zero until the first poll.
	events         []object.Event
	after, through object.Timestamp
	// waiters is indexed by prefix. prefixCounts counts its keys by their length, so an event needs one lookup for each length.
	waiters      map[string]map[*waiter]struct{}
	prefixCounts map[int]int
}

// result is that of a call of the source, once done is closed.
type result struct {
	done    chan struct{}
	through object.Timestamp
	err     error
}

func newResult() *result { return &result{done: make(chan struct{})} }

func (r *result) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waiter ends with the next event under prefix. Its through is the position up to which there was none.
type waiter struct {
	result
	prefix string
}

// New returns a Feed that buffers bufferLimit bytes, and polls until ctx ends.
func New(ctx context.Context, source Source, bufferLimit int) *Feed {
	return &Feed{
		ctx: ctx, source: source, bufferLimit: bufferLimit, directReads: make(chan struct{}, maxDirectReadCount),
		poll: newResult(), waiters: make(map[string]map[*waiter]struct{}), prefixCounts: make(map[int]int),
	}
}

// Read returns the next events of request, in whole transactions. A page without events
// that follows a wait proves that the source has answered at the end of that wait.
func (f *Feed) Read(ctx context.Context, request object.EventRequest) (object.EventPage, error) {
	if request.After == 0 {
		return f.readStart(ctx)
	}
	for deadline := clock.Now() + request.Wait; ; {
		page, isFresh, err := f.readOnce(ctx, request, deadline)
		if err != nil || len(page.Events) > 0 || isFresh && clock.Now() >= deadline {
			return page, err
		}
		request.After = page.Through
	}
}

func (f *Feed) readOnce(ctx context.Context, request object.EventRequest, deadline time.Duration) (_ object.EventPage, isFresh bool, _ error) {
	// maxCursorLead is the distance from which only the source can tell whether a cursor is in the future.
	const maxCursorLead = time.Second
	f.mutex.Lock()
	f.includePrefix(request.Prefix)
	events, through, poll := f.events, f.through, f.poll
	switch {
	case through == 0 || f.hasFailed:
		f.mutex.Unlock()
		return object.EventPage{Through: request.After}, false, poll.wait(ctx)
	case request.After < f.after || request.Wait == 0 && request.After > through.Add(maxCursorLead):
		f.mutex.Unlock()
		page, err := f.readDirectly(ctx, request)
		return page, true, err
	}
	w := f.addWaiter(request.Prefix)
	f.mutex.Unlock()
	page := selectEvents(events, request, through)
	if len(page.Events) > 0 || request.Wait == 0 {
		f.removeWaiter(w)
		return page, true, nil
	}
	isFresh, err := f.await(ctx, w, deadline)
	page.Through = max(page.Through, w.through)
	return page, isFresh, err
}

// await ends w at its event, or with hasTimedOut at the first poll after deadline.
func (f *Feed) await(ctx context.Context, w *waiter, deadline time.Duration) (hasTimedOut bool, err error) {
	timer := time.NewTimer(deadline - clock.Now())
	defer timer.Stop()
	select {
	case <-w.done:
	case <-ctx.Done():
		err = ctx.Err()
	case <-timer.C:
		f.mutex.Lock()
		poll := f.poll
		f.mutex.Unlock()
		select {
		case <-w.done:
		case <-poll.done:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if f.removeWaiter(w) {
		return true, err
	}
	return false, w.err
}

// selectEvents returns the page of request from events, which are complete through a position.
func selectEvents(events []object.Event, request object.EventRequest, through object.Timestamp) object.EventPage {
	page, size := object.EventPage{Through: max(through, request.After)}, 0
	for _, event := range events[object.CountEventsThrough(events, request.After):] {
		if size > object.MaxEventPageSize && event.Version != page.Events[len(page.Events)-1].Version {
			page.Through = event.Version - 1
			break
		}
		if strings.HasPrefix(event.Key, request.Prefix) {
			page.Events, size = append(page.Events, event), size+object.GetEventSize(&event)
		}
	}
	page.Truncate()
	return page
}

func (f *Feed) readDirectly(ctx context.Context, request object.EventRequest) (object.EventPage, error) {
	select {
	case f.directReads <- struct{}{}:
		defer func() { <-f.directReads }()
	case <-ctx.Done():
		return object.EventPage{}, ctx.Err()
	}
	page, err := f.source(ctx, object.EventRequest{Prefix: request.Prefix, After: request.After})
	if err == nil && page.Through == request.After && request.Wait > 0 {
		// The source is behind the one that filled the buffer.
		err = clock.Sleep(ctx, minPollInterval)
	}
	return page, err
}

// readStart returns the current position. Concurrent callers share a call of the source that begins after theirs.
func (f *Feed) readStart(ctx context.Context) (object.EventPage, error) {
	f.mutex.Lock()
	if f.nextStart == nil {
		f.nextStart = newResult()
	}
	start := f.nextStart
	if !f.isStarting {
		f.isStarting = true
		go f.runStarts()
	}
	f.mutex.Unlock()
	if err := start.wait(ctx); err != nil {
		return object.EventPage{}, err
	}
	return object.EventPage{Through: start.through}, nil
}

func (f *Feed) runStarts() {
	for {
		f.mutex.Lock()
		start := f.nextStart
		f.nextStart, f.isStarting = nil, start != nil
		f.mutex.Unlock()
		if start == nil {
			return
		}
		page, err := f.source(f.ctx, object.EventRequest{})
		start.through, start.err = page.Through, err
		close(start.done)
	}
}

// includePrefix makes the poll cover prefix. The caller holds mutex.
func (f *Feed) includePrefix(prefix string) {
	f.usedAt = clock.Now()
	switch {
	case !f.isPolling:
		f.isPolling, f.prefix, f.cancelPoll = true, prefix, func() {}
		go f.runPolls()
	case !strings.HasPrefix(prefix, f.prefix):
		f.prefix = object.GetCommonPrefix(f.prefix, prefix)
		f.resetBuffer(f.through)
		f.cancelPoll()
	}
}

func (f *Feed) resetBuffer(position object.Timestamp) {
	f.events, f.bufferSize, f.after, f.through = nil, 0, position, position
}

func (f *Feed) runPolls() {
	for answeredAt := clock.Now(); ; {
		startedAt := clock.Now()
		ctx, cancel := context.WithCancel(f.ctx)
		f.mutex.Lock()
		request := object.EventRequest{Prefix: f.prefix, After: f.through, Wait: pollWait}
		f.cancelPoll = cancel
		f.mutex.Unlock()
		page, err := f.source(ctx, request)
		cancel()
		if err == nil {
			answeredAt = clock.Now()
		}
		isRetried := errors.Is(err, object.ErrOverloaded) && clock.Now()-answeredAt < overloadTimeout
		if !isRetried && !f.finishPoll(request, page, err) {
			return
		}
		if err != nil && request.Prefix == f.getPrefix() {
			_ = clock.Sleep(f.ctx, retryInterval)
		} else {
			time.Sleep(startedAt + minPollInterval - clock.Now())
		}
	}
}

func (f *Feed) getPrefix() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.prefix
}

// finishPoll publishes the result of request, and reports whether to poll again.
func (f *Feed) finishPoll(request object.EventRequest, page object.EventPage, err error) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.ctx.Err() != nil:
		err = fmt.Errorf("the feed of events has been closed: %w", object.ErrUnavailable)
		f.endWaiters(err)
	case request.Prefix != f.prefix:
		return true
	case errors.Is(err, object.ErrExpired) && request.After != 0:
		// Each reader finds out whether its own cursor has expired.
		f.endWaiters(nil)
		f.resetBuffer(0)
		err = nil
	case err != nil:
		f.endWaiters(err)
	case request.After == 0:
		f.resetBuffer(page.Through)
	default:
		f.addPage(page)
	}
	f.hasFailed, f.poll.err = err != nil, err
	close(f.poll.done)
	f.poll = newResult()
	if len(f.waiters) == 0 && (f.ctx.Err() != nil || clock.Now()-f.usedAt > idleTimeout) {
		f.isPolling, f.hasFailed = false, false
		f.resetBuffer(0)
	}
	return f.isPolling
}

func (f *Feed) addPage(page object.EventPage) {
	for index := range page.Events {
		key := page.Events[index].Key
		f.bufferSize += object.GetEventSize(&page.Events[index])
		for length := range f.prefixCounts {
			for w := range f.waiters[key[:min(length, len(key))]] {
				f.endWaiter(w, nil)
			}
		}
	}
	f.events, f.through = append(f.events, page.Events...), page.Through
	for f.bufferSize > f.bufferLimit {
		f.after, f.bufferSize = f.events[0].Version, f.bufferSize-object.GetEventSize(&f.events[0])
		f.events = f.events[1:]
	}
}

func (f *Feed) addWaiter(prefix string) *waiter {
	w := &waiter{result{done: make(chan struct{})}, prefix}
	if f.waiters[prefix] == nil {
		f.waiters[prefix] = make(map[*waiter]struct{})
		f.prefixCounts[len(prefix)]++
	}
	f.waiters[prefix][w] = struct{}{}
	return w
}

// removeWaiter ends w, and reports whether it was still waiting.
func (f *Feed) removeWaiter(w *waiter) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, isWaiting := f.waiters[w.prefix][w]
	if isWaiting {
		f.endWaiter(w, nil)
	}
	return isWaiting
}

func (f *Feed) endWaiter(w *waiter, err error) {
	delete(f.waiters[w.prefix], w)
	if length := len(w.prefix); len(f.waiters[w.prefix]) == 0 {
		delete(f.waiters, w.prefix)
		f.prefixCounts[length]--
		if f.prefixCounts[length] == 0 {
			delete(f.prefixCounts, length)
		}
	}
	w.through, w.err = f.through, err
	close(w.done)
}

func (f *Feed) endWaiters(err error) {
	for _, waiters := range f.waiters {
		for w := range waiters {
			f.endWaiter(w, err)
		}
	}
}
