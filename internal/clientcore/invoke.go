package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// maxPendingAttempts bounds the nodes that hold one request at the same time.
	maxPendingAttempts = 8
	// maxAttemptTime moves a request off a node that answers probes but not it.
	maxAttemptTime = 4 * time.Second
	// maxOverloadRetries bounds the retries of one request after rejections.
	maxOverloadRetries = 3
	// maxPinnedRedials bounds the retries of a pinned client's request whose connection has closed, as
	// it does when a superseded certificate is revoked.
	maxPinnedRedials = 2
	minBackoff       = 4 * time.Millisecond
	maxBackoff       = 250 * time.Millisecond
)

var (
	errWindowFull = fmt.Errorf("too many requests in flight to every node of the site: %w", ErrOverloaded)
	errClosed     = fmt.Errorf("client is closed: %w", ErrUnavailable)
	errTimeout    = fmt.Errorf("%w: %w", context.DeadlineExceeded, ErrUnavailable)
)

var closedSignal = func() <-chan struct{} {
	signal := make(chan struct{})
	close(signal)
	return signal
}()

// call is one idempotent request with its retries.
type call struct {
	method         transport.Method
	traffic        traffic
	request, reply codec.Message
	// key, if set, selects the node.
	key string
	// cache, if set, ends the call with errCached if it has key after the call has waited for a window.
	cache freshKeys
	// firstChoice, if set, gets the first attempt instead.
	firstChoice *endpoint
	// target, if set, gets a single attempt. invoke sets it to the node that replied.
	target *endpoint
	// payload is set by invoke to the bytes that reply refers to.
	payload []byte
	// deadline is zero for the pool's default.
	deadline time.Time
	// replyDeadline, if set, is how long an attempt that started before deadline may take.
	replyDeadline time.Time
	bulkKind      bulkKind
	// throttle, if set, admitted the call at admittedAt.
	throttle   *admission.Throttle
	admittedAt time.Duration
	// isCommit makes the call return no definite error once an attempt may have
	// reached the log (H1). It then reports that in mayBeSubmitted.
	isCommit, mayBeSubmitted bool
}

// invocation is the progress of a call.
type invocation struct {
	call
	pool     *pool
	attempts attempt.Scheduler[*endpoint]
	// awaited is the newest pending attempt's node, unless that has failed since.
	awaited       *endpoint
	awaitedFailed <-chan struct{}
	// unpaid is the newest attempt's node, until the budget has paid for leaving it.
	unpaid *endpoint
	// isBudgetEmpty says that the budget refused the last call of startAttempt.
	isBudgetEmpty bool
	lastErr       error
	backoffCount  int
	rejectCount   int
	// fullNode is the node with the shortest queue among those whose backlog the last startAttempt found full, or nil.
	fullNode *endpoint
	// waiter is the call's entry in the queue of fullNode, or nil.
	waiter *admission.BacklogWaiter
	// queuedAt is when the call first found the windows of healthy nodes full, or zero.
	queuedAt time.Time
	// hasWaited says that pool.queue has admitted the call.
	hasWaited bool
}

func newInvocation() any {
	return &invocation{attempts: attempt.NewScheduler[*endpoint](maxPendingAttempts)}
}

// invoke sends the call to one node after another until one answers it.
func (p *pool) invoke(ctx context.Context, c *call) error {
	v, _ := p.invocations.Get().(*invocation)
	v.call, v.pool = *c, p
	if v.deadline.IsZero() {
		v.deadline = p.getDeadline(ctx)
	}
	if c.mayBeSubmitted {
		v.attempts.RecordUnknownOutcome()
	}
	err := v.runTraced(ctx)
	c.target, c.payload, c.mayBeSubmitted = v.target, v.payload, v.isCommit && v.attempts.MayHaveExecuted()
	if !v.attempts.HasPending() {
		v.attempts.Reset()
		*v = invocation{attempts: v.attempts}
		p.invocations.Put(v)
	}
	if err != nil && c.mayBeSubmitted {
		return newUnknownOutcomeError(ctx, err.Error())
	}
	return err
}

// newUnknownOutcomeError matches no sentinel that implies that nothing was applied.
func newUnknownOutcomeError(ctx context.Context, cause string) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w (%w): %s", ErrUnknownOutcome, ctx.Err(), cause)
	}
	return fmt.Errorf("%w: %s", ErrUnknownOutcome, cause)
}

func (v *invocation) run(ctx context.Context) error {
	for {
		// The signal is the failure of the awaited node or, during a wait, a reason to try again.
		triggers := attempt.Triggers{Signal: v.awaitedFailed}
		if v.awaited == nil {
			if err := v.checkAlive(ctx); err != nil {
				return err
			}
			routeReplaced := v.pool.route.Load().replaced
			switch {
			case v.startAttempt():
				triggers.Signal = v.awaitedFailed
			case v.mayWait():
				triggers = v.startWaiting(routeReplaced)
			default:
				return v.lastErr
			}
		}
		result, event := v.attempts.Wait(ctx, triggers)
		// Only startWaiting sets a timer.
		if triggers.Timer != nil {
			v.pool.queue.waitingCount.Add(-1)
		}
		if v.waiter != nil {
			isSent, err := v.leaveQueue(ctx, event)
			if err != nil {
				return err
			}
			if isSent {
				continue
			}
		}
		switch {
		case event == attempt.Delivered:
			isFinal, err := v.handleResult(ctx, result)
			if isFinal {
				return err
			}
		case event == attempt.Signaled && v.awaited != nil:
			v.lastErr = cmp.Or(v.awaited.status.GetCause(), errSilent)
			if v.target != nil {
				return v.lastErr
			}
			v.awaited, v.awaitedFailed = nil, nil
			v.pool.monitor.waitForTick()
		case event == attempt.TimerExpired:
			v.attempts.StartPass()
		case event == attempt.Canceled:
			return v.checkAlive(ctx)
		}
	}
}

// checkAlive returns an error once the call must give up.
func (v *invocation) checkAlive(ctx context.Context) error {
	err := ctx.Err()
	if err == nil && time.Until(v.deadline) <= 0 {
		err = context.DeadlineExceeded
	}
	switch {
	case v.pool.ctx.Err() != nil:
		return errClosed
	case err == nil:
		return nil
	case v.lastErr != nil:
		return fmt.Errorf("%w after: %w", err, v.lastErr)
	case errors.Is(err, context.DeadlineExceeded):
		return errTimeout
	}
	return fmt.Errorf("%w: %w", err, ErrUnavailable)
}

// startAttempt sends the request to a node not yet tried, if there is one and the budget allows it.
func (v *invocation) startAttempt() bool {
	v.pool.ensureMonitor()
	v.isBudgetEmpty, v.fullNode = false, nil
	if e := v.unpaid; e != nil && v.attempts.IsPending(e) && e.isHealthy() && !e.isKnownDown() {
		// The node has answered others since its silence, so it will answer this request too.
		v.awaitNode(e)
		return true
	}
	for !v.attempts.IsFull() {
		e, tried := v.target, v.attempts.GetTried()
		// Overload stays inside its site; spilling it would overload the others.
		switch mayLeaveSite := !errors.Is(v.lastErr, ErrOverloaded); {
		case v.firstChoice != nil:
			e, v.firstChoice = v.firstChoice, nil
		case e == nil && v.isCommit:
			e = v.pool.chooseEndpoint(v.key, tried, mayLeaveSite)
		case e == nil && v.method == transport.MethodClientRead:
			e = v.pool.chooseReadEndpoint(v.key, tried, mayLeaveSite)
		case e == nil:
			e = v.pool.rankEndpoints(v.key, true, tried, mayLeaveSite)
		case len(tried) > 0:
			e = nil
		}
		if e == nil {
			break
		}
		if !v.payForAttempt() {
			v.isBudgetEmpty = true
			break
		}
		v.attempts.MarkTried(e)
		sequence, isAcquired := e.tryAcquire(v.traffic)
		if isAcquired {
			v.sendRequest(e, sequence)
			return true
		}
		v.recordFullWindow(e)
	}
	return false
}

// payForAttempt reports whether another attempt may start. Leaving a node that is known to be down is free.
func (v *invocation) payForAttempt() (isPaid bool) {
	switch e := v.unpaid; {
	case e == nil || e.isKnownDown():
		isPaid = true
	case v.attempts.IsPending(e):
		isPaid = v.pool.budget.TrySpend()
	default:
		isPaid = v.pool.budget.TrySpendWithOverdraft()
	}
	if isPaid {
		v.unpaid = nil
	}
	return isPaid
}

// awaitNode makes the call wait for its pending attempt at e, until e is suspected.
func (v *invocation) awaitNode(e *endpoint) {
	v.awaited, v.awaitedFailed = e, nil
	if v.bulkKind != bulkNone && !v.pool.isPinned {
		v.awaitedFailed = *e.longSilences[v.bulkKind].Load()
	} else if !v.pool.isPinned || v.traffic == trafficAdvisoryLock {
		v.awaitedFailed = e.status.GetFailureSignal()
		if v.awaitedFailed == nil && v.target == nil {
			v.awaitedFailed = closedSignal
		}
	}
}

func (v *invocation) sendRequest(e *endpoint, sequence int64) {
	v.pool.ensureMonitor()
	v.attempts.Start(e)
	v.awaitNode(e)
	// Transfers of blocks wait for slots, so their retries replace other attempts and add none.
	if v.traffic != trafficBulk {
		v.unpaid = e
	}
	timeout := max(time.Until(cmp.Or(v.replyDeadline, v.deadline)), time.Millisecond)
	if v.traffic != trafficBulk && v.target == nil && !v.pool.isPinned {
		timeout = min(timeout, maxAttemptTime)
	}
	setFlag(&e.wasUsed)
	e.getPeer(v.traffic).Go(v.method, v.request, timeout, func(payload []byte, err error) {
		e.finishAttempt(v.traffic, sequence, err)
		v.attempts.Deliver(attempt.Result[*endpoint]{Peer: e, Payload: payload, Err: err})
	})
}

// mayWait reports whether the nodes are tried again later. Otherwise the call ends with lastErr.
func (v *invocation) mayWait() bool {
	if v.lastErr == nil {
		v.lastErr = cmp.Or(v.pool.getNodes().candidates[0].status.GetCause(), errSilent)
	}
	switch {
	case v.attempts.IsUndecided(v.isCommit) && v.target == nil:
		// Waiting costs the nodes nothing, and a commit would otherwise end with an unknown outcome.
		return true
	case v.isBudgetEmpty || v.target != nil || errors.Is(v.lastErr, ErrPermission) || errors.Is(v.lastErr, ErrInvalid):
		return false
	case errors.Is(v.lastErr, errWindowFull):
		return v.mayAwaitWindow()
	case v.isQueueClosed() || !v.hasWaited && !v.pool.queue.hasRoomInOutage():
		return false
	case errors.Is(v.lastErr, ErrOverloaded):
		return v.countRejection()
	case v.pool.isPinned:
		return v.backoffCount < maxPinnedRedials && attempt.IsUnanswered(v.lastErr)
	}
	return v.backoffCount > 0 || !v.pool.isOutageLongerThan(time.Until(v.deadline))
}

// startWaiting returns what ends the wait of a call that has found no node.
func (v *invocation) startWaiting(routeReplaced <-chan struct{}) attempt.Triggers {
	v.hasWaited = true
	v.pool.queue.waitingCount.Add(1)
	delay, signal := maxQueueTime, routeReplaced
	if v.fullNode != nil {
		v.waiter = v.fullNode.backlog.Enqueue()
		signal = v.waiter.Ready
	} else {
		v.backoffCount++
		delay = getBackoffDelay(v.backoffCount)
	}
	if v.isBudgetEmpty {
		signal = v.unpaid.getDownSignal()
	}
	return attempt.Triggers{Timer: time.After(min(delay, time.Until(v.deadline))), Signal: signal}
}

func getBackoffDelay(retryCount int) time.Duration {
	limit := min(minBackoff<<min(retryCount, 10), maxBackoff)
	return limit/2 + rand.N(limit/2)
}

// countRejection reports whether a rejected request may be sent again. Fetches are
// already bounded by their slots, and retry until the timeout. uploadBlock retries itself.
func (v *invocation) countRejection() (mayRetry bool) {
	if v.traffic == trafficBulk {
		return v.method != transport.MethodClientUpload
	}
	v.rejectCount++
	return v.rejectCount <= maxOverloadRetries
}

// handleResult reports whether the call ends, and how.
func (v *invocation) handleResult(ctx context.Context, result attempt.Result[*endpoint]) (isFinal bool, _ error) {
	e, err := result.Peer, result.Err
	v.attempts.Finish(e, err)
	if e == v.awaited {
		v.awaited, v.awaitedFailed = nil, nil
	}
	if err == nil {
		v.pool.budget.RecordSuccess()
		err = codec.Decode(result.Payload, v.reply)
		if err != nil {
			v.attempts.RecordUnknownOutcome()
			return true, fmt.Errorf("reply of node %s: %w", e.Name, err)
		}
		if reply, isCommit := v.reply.(*clientwire.CommitReply); !isCommit || !reply.IsDeadlineRefused || !v.attempts.HasPending() {
			v.target, v.payload = e, result.Payload
			return true, nil
		}
		err = errDeadlineRefused
	}
	v.lastErr = fmt.Errorf("node %s: %w", e.Name, err)
	if e == v.unpaid && attempt.IsConnectionLost(err) {
		v.unpaid = nil
	}
	switch {
	case attempt.IsOutcomeUnknown(err):
		v.checkNode(ctx, e)
	case errors.Is(err, ErrOverloaded):
		v.recordSlowRejection()
		return !v.attempts.IsUndecided(v.isCommit) && !v.countRejection(), v.lastErr
	case errors.Is(err, transport.ErrNotSent) && errors.Is(err, ErrTooLarge):
		return true, fmt.Errorf("the request exceeds the limit of %d bytes: %w", transport.MaxPayloadBytes, ErrTooLarge)
	case errors.Is(err, transport.ErrNotSent):
		v.pool.setHealth(e, err)
	case errors.Is(err, ErrUnavailable):
		v.checkNode(ctx, e)
	default:
		// A pending attempt of a commit may still report the outcome.
		return !v.isCommit || !v.attempts.HasPending(), err
	}
	return false, nil
}

// checkNode probes e after a failure. If the next attempt would cost budget, it waits for the
// probe: a node that stops serving fails all its requests at once, before any probe has shown that.
func (v *invocation) checkNode(ctx context.Context, e *endpoint) {
	probeEnded := *e.probeEnded.Load()
	v.pool.startProbe(e)
	if e == v.unpaid && v.target == nil && e.isHealthy() {
		// The loop of run handles the end of ctx.
		_ = clock.SleepUnlessWoken(ctx, min(localSilenceTicks*monitorInterval, time.Until(v.deadline)), probeEnded)
	}
}
