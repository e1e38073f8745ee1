package router

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/cluster"
)

// sweepInterval is the resolution of the hedge delay of a first attempt.
const sweepInterval = 25 * time.Millisecond

// The states of a firstAttempt.
const (
	attemptPending int32 = iota
	// attemptEscalated says that route runs too.
	attemptEscalated
	attemptFinished
)

// firstAttempt is a lookup or commit at the preferred replica, which needs no
// goroutine or timer. Only if it fails or is slow does the call go through route.
type firstAttempt struct {
	state     atomic.Int32
	hasFailed atomic.Bool
	hedgeTarget
	startedAt, hedgeAt time.Duration
	// isLarge marks a transaction that its node may be pacing. It is hedged early only
	// if that node is evicted, since a copy would add to the congestion.
	isLarge bool
	owner   escalator
}

type escalator interface {
	// escalate finishes the call through route. mayHaveExecuted describes the first attempt.
	escalate(mayHaveExecuted bool)
}

// finish reports whether the caller is the first to have the call's result.
func (a *firstAttempt) finish() bool { return a.state.Swap(attemptFinished) != attemptFinished }

func (a *firstAttempt) startEscalation(mayHaveExecuted bool) bool {
	isStarted := a.state.CompareAndSwap(attemptPending, attemptEscalated)
	if isStarted {
		go a.owner.escalate(mayHaveExecuted)
	}
	return isStarted
}

// failAttempt handles the error of a and reports whether it is the call's result.
func (r *Router) failAttempt(a *firstAttempt, err error) bool {
	var c call
	if !c.recordResult(err, 0) {
		return a.state.CompareAndSwap(attemptPending, attemptFinished)
	}
	r.failoverCount.Inc()
	a.hasFailed.Store(true)
	r.avoidFailedNode(a.node, err)
	a.startEscalation(c.mayHaveExecuted)
	return false
}

// routeAfter runs c after the first attempt a, and reports whether its result is the call's.
func (r *Router) routeAfter(a *firstAttempt, c *call) (node cluster.NodeID, isFirst bool, err error) {
	c.tried, c.timeout = a.node, c.timeout-(clock.Now()-a.startedAt)
	node, err = r.route(r.ctx, c)
	if isFirst = a.finish(); isFirst && a.node != 0 && node != a.node && !a.hasFailed.Load() {
		r.avoidNodes(a.node)
	}
	return node, isFirst, err
}

// attemptList holds the first attempts that may still need a hedge.
type attemptList struct {
	mutex    sync.Mutex
	attempts []*firstAttempt
	// wakeups is signalled when the list stops being empty.
	wakeups chan struct{}
}

func (l *attemptList) add(a *firstAttempt) {
	if a.state.Load() != attemptPending {
		return
	}
	l.mutex.Lock()
	l.attempts = append(l.attempts, a)
	wasEmpty := len(l.attempts) == 1
	l.mutex.Unlock()
	if wasEmpty {
		select {
		case l.wakeups <- struct{}{}:
		default:
		}
	}
}

// hedgeAttempts escalates the attempts that pass their hedgeAt, until ctx ends.
func (r *Router) hedgeAttempts(ctx context.Context) {
	list := &r.firstAttempts
	var watched []*firstAttempt
	var policy hedgePolicy
	for {
		if len(watched) == 0 {
			select {
			case <-ctx.Done():
				return
			case <-list.wakeups:
			}
		}
		time.Sleep(sweepInterval)
		list.mutex.Lock()
		watched = append(watched, list.attempts...)
		clear(list.attempts)
		list.attempts = list.attempts[:0]
		list.mutex.Unlock()
		now := clock.Now()
		watched = slices.DeleteFunc(watched, func(a *firstAttempt) bool {
			switch state := a.state.Load(); {
			case state == attemptFinished && !a.hasFailed.Load():
				policy.recordAnswer(now, a.hedgeTarget)
			case state != attemptPending:
			case ctx.Err() == nil && a.isLarge && now-a.startedAt < maxHedgePostponement && r.GetMap().IsActive(a.node):
				return false
			case ctx.Err() == nil && !policy.shouldHedge(now, a):
				return false
			case a.startEscalation(true):
				r.hedgeCount.Inc()
			}
			return true
		})
	}
}
