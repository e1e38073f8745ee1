package slowlog

import (
	"context"
	"sync"
	"time"
)

// Wait is something that a traced request waits for.
type Wait uint8

// The waits. Time in which several overlap belongs to the first.
const (
	WaitCommit Wait = iota
	WaitUpload
	WaitDownload
	WaitRead
	WaitList
	// WaitOtherCall is any other call of a node.
	WaitOtherCall
	// WaitLock is the wait for a file lock or for events, which has no timeout.
	WaitLock
	waitCount
)

var waitNames = [waitCount]string{"commit", "upload", "download", "read", "list", "other_call", "lock"}

// Trace divides the time of one request among its waits, which may run in parallel. It is the
// root context of the request, so the client finds it without another allocation. Times are those of one clock.
type Trace struct {
	context.Context
	mutex        sync.Mutex
	changedAt    time.Duration
	activeCounts [waitCount]int32
	durations    [waitCount]time.Duration
	// node and key are those of the longest call.
	node, key   string
	longestCall time.Duration
}

type traceKey struct{}

// NewTrace returns the trace of a request that has already waited readTime for reads.
func NewTrace(readTime time.Duration) *Trace {
	trace := &Trace{Context: context.Background()}
	trace.durations[WaitRead] = readTime
	return trace
}

// Value implements context.Context.
func (t *Trace) Value(key any) any {
	if key == (traceKey{}) {
		return t
	}
	return nil
}

// GetTrace returns the trace that ctx derives from, or nil.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(traceKey{}).(*Trace)
	return trace
}

func (t *Trace) advance(now time.Duration) {
	now = max(now, t.changedAt)
	for wait, count := range t.activeCounts {
		if count > 0 {
			t.durations[wait] += now - t.changedAt
			break
		}
	}
	t.changedAt = now
}

// BeginWait starts a wait, and returns now for EndWait.
func (t *Trace) BeginWait(wait Wait, now time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advance(now)
	t.activeCounts[wait]++
	return now
}

// EndWait ends the wait that began at startedAt. node and key, which may be empty, describe a call.
func (t *Trace) EndWait(wait Wait, startedAt, now time.Duration, node, key string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advance(now)
	t.activeCounts[wait]--
	if wait != WaitLock && now-startedAt >= t.longestCall {
		t.node, t.key, t.longestCall = node, key, now-startedAt
	}
}

// GetDuration returns the time of the waits of one kind that have ended.
func (t *Trace) GetDuration(wait Wait) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.durations[wait]
}

// Describe returns the time of each wait until now, and the node and the key of the longest call.
func (t *Trace) Describe(now time.Duration) (stages []Stage, node, key string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advance(now)
	for wait, duration := range t.durations {
		if duration > 0 {
			stages = append(stages, Stage{waitNames[wait], duration})
		}
	}
	return stages, t.node, t.key
}
