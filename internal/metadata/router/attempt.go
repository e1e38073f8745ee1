package router

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/transport"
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
	state              atomic.Int32
	hasFailed          atomic.Bool
	node               cluster.NodeID
	startedAt, hedgeAt time.Duration
	owner              escalator
	// isPostponed says that a hedgeCredit has denied the hedge. It belongs to hedgeAttempts.
	isPostponed bool
}

type escalator interface {
	// escalate finishes the call through route.
	escalate(escalation)
}

// escalation describes the first attempt of a call that needs another. Its fields are those of call.
type escalation struct {
	mayHaveExecuted, isRetryUnpaid bool
	shedErr                        error
}

// finish reports whether the caller is the first to have the call's result.
func (a *firstAttempt) finish() bool { return a.state.Swap(attemptFinished) != attemptFinished }

func (a *firstAttempt) startEscalation(cause escalation) bool {
	isStarted := a.state.CompareAndSwap(attemptPending, attemptEscalated)
	if isStarted {
		go a.owner.escalate(cause)
	}
	return isStarted
}

// failAttempt handles the error of a and reports whether it is the call's result.
func (r *Router) failAttempt(a *firstAttempt, err error) bool {
	if !shouldRetry(err, false) {
		return a.state.CompareAndSwap(attemptPending, attemptFinished)
	}
	r.failoverCount.Inc()
	a.hasFailed.Store(true)
	r.avoidFailedNode(a.node, err)
	a.startEscalation(escalation{mayHaveExecuted: attempt.IsOutcomeUnknown(err), isRetryUnpaid: !isFailoverFree(err)})
	return false
}

// routeAfter runs c after the first attempt a, and reports whether its result is the call's.
func (r *Router) routeAfter(a *firstAttempt, cause escalation, c *call) (node cluster.NodeID, isFirst bool, err error) {
	c.first, c.mayHaveExecuted, c.isRetryUnpaid, c.shedErr = a, cause.mayHaveExecuted, cause.isRetryUnpaid, cause.shedErr
	node, err = r.route(r.ctx, c)
	isFirst = a.finish()
	if isFirst && a.node != 0 && node != a.node && !a.hasFailed.Load() {
		r.avoidSlowNodes(c, node, a.node)
	}
	return node, isFirst, err
}

// attemptList holds the first attempts that may still need a hedge.
type attemptList struct {
	mutex    sync.Mutex
	attempts []*firstAttempt
	// wakeups is signalled when the list stops being empty.
	wakeups chan struct{}
	// sweepRequests ends the wait for the next sweep.
	sweepRequests chan struct{}
}

func (l *attemptList) requestSweep() {
	select {
	case l.sweepRequests <- struct{}{}:
	default:
	}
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

// reviewAttempt reports whether the pending attempt a must be escalated now. A commit is
// sent again only if its coordinator seems lost, since every copy is appended to the log
// and adds to the congestion that delays the first. Otherwise its hedge carries only its ID.
func (r *Router) reviewAttempt(now time.Duration, a *firstAttempt, probes coordinatorProbes) bool {
	age := now - a.startedAt
	s, isSubmit := a.owner.(*pendingSubmit)
	switch {
	case age >= timeouts.Request || r.isSilentVoter(a.node):
		return true
	case !isSubmit:
		return now >= a.hedgeAt && r.payForLookupHedge(now, a)
	case age < timeouts.SlowHedge-timeouts.CoordinatorProbe:
		return false
	}
	isLost := r.probeCoordinator(now, a.node, probes) || !r.GetMap().IsActive(a.node)
	switch {
	case now < a.hedgeAt:
	case isLost:
		return r.payForHedge(now, a.node, a.startedAt)
	case !s.isHedged && r.budget.TrySpend():
		s.isHedged = true
		s.hedgeByID()
	}
	return false
}

// probeCoordinator sends node a heartbeat if one is due, and reports whether the last one failed.
func (r *Router) probeCoordinator(now time.Duration, node cluster.NodeID, probes coordinatorProbes) bool {
	if probes[node] == nil {
		probes[node] = new(coordinatorProbe)
	}
	probe := probes[node]
	if now-probe.sentAt >= timeouts.CoordinatorProbe {
		probe.sentAt = now
		heartbeat := r.newHeartbeat(r.GetMap())
		r.config.Network.Go(node, transport.ClassControl, transport.MethodMetadataHeartbeat, heartbeat,
			timeouts.CoordinatorProbe,
			func(_ []byte, err error) { probe.hasFailed.Store(err != nil) })
	}
	return probe.hasFailed.Load()
}

// hedgeAttempts escalates the attempts that pass their hedgeAt, until ctx ends.
func (r *Router) hedgeAttempts(ctx context.Context) {
	list := &r.firstAttempts
	var watched []*firstAttempt
	probes := make(coordinatorProbes)
	for {
		if len(watched) == 0 {
			select {
			case <-ctx.Done():
				return
			case <-list.wakeups:
			}
		}
		// The sweep escalates every attempt once ctx has ended.
		_ = clock.SleepUnlessWoken(context.WithoutCancel(ctx), sweepInterval, list.sweepRequests)
		list.mutex.Lock()
		watched = append(watched, list.attempts...)
		clear(list.attempts)
		list.attempts = list.attempts[:0]
		list.mutex.Unlock()
		now := clock.Now()
		var silentNode cluster.NodeID
		watched = slices.DeleteFunc(watched, func(a *firstAttempt) bool {
			switch {
			case a.state.Load() != attemptPending:
			case ctx.Err() == nil && !r.reviewAttempt(now, a, probes):
				if silentNode == 0 && r.needsInquiry(now, a) {
					silentNode = a.node
				}
				return false
			case a.startEscalation(escalation{mayHaveExecuted: true}):
				r.hedgeCount.Inc()
			}
			return true
		})
		if silentNode != 0 {
			r.askSibling(now, silentNode)
		}
	}
}
