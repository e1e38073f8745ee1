package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/attempt"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// The wait between two passes over the candidates doubles from retryInterval to maxRetryInterval.
	retryInterval, maxRetryInterval = 25 * time.Millisecond, 200 * time.Millisecond
	// avoidanceDuration is how long a node that failed is tried last.
	avoidanceDuration = time.Second
	// refusalAvoidanceDuration applies instead to a node of this site that answered
	// with a refusal. Its gate lease may have lapsed for a millisecond, and asking it
	// again costs far less than reading from another site (journal/scale-runs.md).
	refusalAvoidanceDuration = 20 * time.Millisecond
	// minSubmitTimeout is the least time in which a transaction that all have refused is sent again. An
	// attempt that is still in flight at the call's deadline turns those refusals into an unknown outcome.
	minSubmitTimeout = 200 * time.Millisecond
)

var (
	errNotServing = fmt.Errorf("node cannot reach a metadata replica that has a roster lease: %w", object.ErrUnavailable)
	errNoReplica  = errors.New("no replica in the roster replied")
	errAnswered   = errors.New("the first attempt has been answered")
)

// call is an idempotent request that any of several replicas can answer.
type call struct {
	method  transport.Method
	class   transport.TrafficClass
	request codec.Message
	// slots selects the nodes that own one of them; zero selects all metadata nodes.
	slots cluster.SlotSet
	// hedgeDelay is the wait before the next candidate is also tried. It doubles each time.
	hedgeDelay, timeout time.Duration
	// accept handles a reply on the caller's goroutine. Its error counts as the attempt's.
	accept func(payload []byte) error

	// first, if not nil, is the first attempt, whose node the first pass skips.
	first *firstAttempt
	// isRetryUnpaid says that the first attempt has failed, and that the budget must pay for the next.
	isRetryUnpaid bool
	// shedErr is set once an executor has shed the call, which is a lookup. It then stays in this site.
	shedErr error

	// mayHaveExecuted is set by route if an attempt has an unknown result (H1).
	mayHaveExecuted bool
}

func decodeInto(response codec.Message) func([]byte) error {
	return func(payload []byte) error { return codec.Decode(payload, response) }
}

// maxPendingAttempts bounds the attempts of one call that are in flight.
const maxPendingAttempts = 6

// routing is the progress of a call in route.
type routing struct {
	*call
	router   *Router
	attempts attempt.Scheduler[cluster.NodeID]
	deadline time.Time
	// newest is the node of the last attempt, which began at startedAt, or zero once the next attempt is paid.
	newest    cluster.NodeID
	startedAt time.Duration
	// passInterval is the wait after the next pass that finds no node.
	passInterval time.Duration
	lastError    error
}

// route sends c to one candidate after another and returns the node that
// answered. A slow attempt stays in flight while the next candidate is tried,
// because a read of a key that is being written may wait for a failover.
func (r *Router) route(ctx context.Context, c *call) (cluster.NodeID, error) {
	if err := ctx.Err(); err != nil {
		return 0, fmt.Errorf("metadata request not sent: %w: %w", err, object.ErrUnavailable)
	}
	s := r.newRouting(c)
	defer func() { c.mayHaveExecuted = s.attempts.MayHaveExecuted() }()
	timer := time.NewTimer(c.timeout)
	defer timer.Stop()
	for {
		delay, err := s.startAttempt()
		if err != nil {
			return 0, err
		}
		timer.Reset(min(delay, time.Until(s.deadline)))
		switch result, event := s.attempts.Wait(ctx, attempt.Triggers{Timer: timer.C}); event {
		case attempt.Canceled:
			return 0, fmt.Errorf("metadata request ended (%s): %w: %w", s.lastError.Error(), ctx.Err(), object.ErrUnavailable)
		case attempt.Delivered:
			if s.handleResult(result) {
				return result.Peer, s.lastError
			}
		default:
		}
	}
}

func (r *Router) newRouting(c *call) *routing {
	s := &routing{
		call: c, router: r, attempts: attempt.NewScheduler[cluster.NodeID](maxPendingAttempts),
		deadline: time.Now().Add(c.timeout), passInterval: retryInterval, lastError: errNoReplica,
	}
	if c.first != nil {
		s.deadline = s.deadline.Add(c.first.startedAt - clock.Now())
		s.attempts.MarkTried(c.first.node)
		if c.isRetryUnpaid {
			s.newest = c.first.node
		}
	}
	if c.mayHaveExecuted {
		s.attempts.RecordUnknownOutcome()
	}
	return s
}

// startAttempt sends the next attempt if it can, and returns the time until the one after, or the call's error.
func (s *routing) startAttempt() (delay time.Duration, _ error) {
	r, remaining := s.router, time.Until(s.deadline)
	canSend := r.canSend(s.method)
	switch {
	case s.first != nil && s.first.state.Load() == attemptFinished:
		return 0, errAnswered
	case remaining <= 0, remaining < minSubmitTimeout && s.method == transport.MethodMetadataSubmit && !s.attempts.MayHaveExecuted():
		r.avoidSlowNodes(s.call, 0, s.attempts.GetPending()...)
		return 0, fmt.Errorf("metadata request timed out after %v (%s): %w", s.timeout, s.lastError.Error(), object.ErrUnavailable)
	case !canSend && !s.attempts.HasPending():
		return 0, errNotServing
	case !canSend || s.attempts.IsFull():
		return retryInterval, nil
	}
	node := s.selectNextNode()
	switch {
	case node == 0 && s.shedErr != nil && !s.mayBeAnswered():
		return 0, s.shedErr
	case node == 0 && s.method == transport.MethodMetadataHeartbeat && !s.attempts.HasPending():
		return 0, errNotServing
	case node == 0:
		s.attempts.StartPass()
		delay, s.passInterval = s.passInterval, min(2*s.passInterval, maxRetryInterval)
		return delay/2 + rand.N(delay/2), nil
	case s.payForAttempt():
		return s.sendRequest(node, remaining), nil
	case s.method == transport.MethodMetadataLookup:
		r.getLookupTarget(node).throttle.RecordUnsent(clock.Now())
	}
	if s.mayBeAnswered() {
		return timeouts.ReadHedge, nil
	}
	return 0, fmt.Errorf("metadata request failed (%s), and the node's retry budget is empty: %w", s.lastError.Error(), object.ErrOverloaded)
}

// mayBeAnswered reports whether an attempt is pending, which may be the first one of a lookup.
func (s *routing) mayBeAnswered() bool {
	return s.attempts.HasPending() ||
		s.method == transport.MethodMetadataLookup && s.first != nil && s.first.node != 0 && !s.first.hasFailed.Load()
}

// selectNextNode returns the best node that the current pass has not tried, or zero. A lookup passes over those that would shed it.
func (s *routing) selectNextNode() cluster.NodeID {
	r := s.router
	for {
		node := r.selectAvailableNode(s.method, s.slots, s.attempts.GetTried())
		switch {
		case node == 0 || s.method != transport.MethodMetadataLookup:
			return node
		case s.shedErr != nil && r.getTier(r.GetMap(), node) == object.TierRemote:
		case r.getLookupTarget(node).throttle.Admit(clock.Now()):
			return node
		default:
			s.shedErr = cmp.Or(s.shedErr, errLookupThrottled)
		}
		s.attempts.MarkTried(node)
	}
}

// payForAttempt reports whether another attempt may start. A node that gave up a heartbeat would stop
// serving, and commands are an operator's, so both are free.
func (s *routing) payForAttempt() bool {
	switch {
	case s.newest == 0 || s.method == transport.MethodMetadataHeartbeat || s.method == transport.MethodMetadataPropose:
		return true
	case s.attempts.IsPending(s.newest):
		return s.router.payForHedge(clock.Now(), s.newest, s.startedAt)
	case s.shedErr != nil && s.mayBeAnswered():
		return s.router.budget.TrySpend()
	}
	return s.router.budget.TrySpendWithOverdraft()
}

// sendRequest returns the delay of the next hedge.
func (s *routing) sendRequest(node cluster.NodeID, timeout time.Duration) time.Duration {
	r := s.router
	if s.attempts.HasPending() {
		r.hedgeCount.Inc()
		s.hedgeDelay *= 2
	}
	s.newest, s.startedAt = node, clock.Now()
	s.attempts.MarkTried(node)
	s.attempts.Start(node)
	r.config.Network.Go(node, s.class, s.method, s.request, timeout, func(payload []byte, err error) {
		r.recordReply(node, s.method, s.slots, err)
		if s.method == transport.MethodMetadataLookup {
			r.getLookupTarget(node).throttle.RecordResult(clock.Now(), errors.Is(err, object.ErrOverloaded))
		}
		s.attempts.Deliver(attempt.Result[cluster.NodeID]{Peer: node, Payload: payload, Err: err})
	})
	if node == r.config.Self {
		return max(s.hedgeDelay, timeouts.SlowHedge)
	}
	return s.hedgeDelay
}

// handleResult sets lastError, and reports whether that is the call's result.
func (s *routing) handleResult(result attempt.Result[cluster.NodeID]) (isFinal bool) {
	s.lastError = result.Err
	if s.lastError == nil {
		s.lastError = s.accept(result.Payload)
	}
	if pending := s.attempts.GetPending(); s.lastError == nil {
		s.router.avoidSlowNodes(s.call, result.Peer, pending[:slices.Index(pending, result.Peer)]...)
	}
	s.attempts.Finish(result.Peer, s.lastError)
	isShed := s.method == transport.MethodMetadataLookup && errors.Is(s.lastError, object.ErrOverloaded)
	if !isShed && !shouldRetry(s.lastError, s.attempts.IsUndecided(s.method == transport.MethodMetadataSubmit)) {
		return true
	}
	// The throttles bound the attempts that follow a shed one. Those beside a pending one remain hedges.
	if result.Peer == s.newest && (isFailoverFree(s.lastError) || isShed && !s.mayBeAnswered()) {
		s.newest = 0
	}
	s.router.failoverCount.Inc()
	if isShed {
		s.shedErr = s.lastError
	} else {
		s.router.avoidFailedNode(result.Peer, s.lastError)
	}
	return false
}

// canSend reports whether route starts another attempt. A transaction that is not sent has a known outcome.
func (r *Router) canSend(method transport.Method) bool {
	switch method {
	case transport.MethodMetadataHeartbeat:
		return true
	case transport.MethodMetadataSubmit, transport.MethodMetadataPropose:
		return r.IsServing()
	default:
		return r.canRead()
	}
}

// shouldRetry reports whether a call continues after an attempt has ended with err.
func shouldRetry(err error, isUndecided bool) bool {
	switch {
	case attempt.IsOutcomeUnknown(err):
		return true
	case errors.Is(err, object.ErrOverloaded):
		return isUndecided
	}
	return errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrCorrupt)
}

func (r *Router) avoidFailedNode(id cluster.NodeID, err error) {
	r.health.SuspectFor(id, r.recordFailure(id, err))
}

// recordFailure returns the time for which node id is avoided after it has failed with err.
func (r *Router) recordFailure(id cluster.NodeID, err error) time.Duration {
	clusterMap, duration := r.GetMap(), avoidanceDuration
	if node := clusterMap.GetNode(id); isRefusal(err) && node != nil && node.Site == r.getSite(clusterMap) {
		duration = r.getLookupTarget(id).recordRefusal(clock.Now())
	}
	return duration
}

// selectPeer returns the other node that a first attempt goes to, or zero.
func (r *Router) selectPeer(method transport.Method, slots cluster.SlotSet) cluster.NodeID {
	if !r.IsServing() {
		return 0
	}
	return r.selectAvailableNode(method, slots, []cluster.NodeID{r.config.Self})
}

// selectAvailableNode is selectNode among the nodes whose circuit breaker admits a request.
func (r *Router) selectAvailableNode(method transport.Method, slots cluster.SlotSet, excluded []cluster.NodeID) cluster.NodeID {
	for {
		node := r.selectNode(slots, excluded)
		if node == 0 || r.breakers.admit(clock.Now(), r.getBreakerKey(node, method, slots)) {
			return node
		}
		excluded = append(slices.Clip(excluded), node)
	}
}

// selectNode returns the best node for slots that is not excluded, or zero.
func (r *Router) selectNode(slots cluster.SlotSet, excluded []cluster.NodeID) cluster.NodeID {
	return r.selectNodeInOrder(r.config.Self, slots, excluded)
}

// selectNodeInOrder is selectNode with the preferences of caller. With caller zero, all
// nodes of a site select the same one.
func (r *Router) selectNodeInOrder(
	caller cluster.NodeID, slots cluster.SlotSet, excluded []cluster.NodeID,
) (best cluster.NodeID) {
	clusterMap := r.GetMap()
	site := r.getSite(clusterMap)
	var bestRank int
	var bestOrder uint32
	consider := func(node *cluster.Node) {
		if node == nil || slices.Contains(excluded, node.ID) || node.ID == r.config.Self && r.getServingReplica() == nil {
			return
		}
		// The order spreads the callers over nodes of equal rank, and keeps each on one.
		rank, order := 0, (uint32(node.ID)*0x9e3779b1^uint32(caller)*0x85ebca6b)*0xc2b2ae35
		if node.ID != caller {
			rank = r.getRank(clusterMap, site, node)
		}
		if best == 0 || cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(order, bestOrder)) < 0 {
			best, bestRank, bestOrder = node.ID, rank, order
		}
	}
	if slots == 0 {
		for index := range clusterMap.Nodes {
			if clusterMap.Nodes[index].Metadata {
				consider(&clusterMap.Nodes[index])
			}
		}
	}
	for index, nodes := range clusterMap.Partitions {
		if slots.Overlaps(clusterMap.GetPartition(index).GetSlots()) {
			for _, id := range nodes {
				// An executor outside the roster can only refuse, and needs its CPU time to rejoin.
				if clusterMap.GetMember(id) != nil {
					consider(clusterMap.GetNode(id))
				}
			}
		}
	}
	return best
}

// getRank orders nodes by preference, lowest first.
func (r *Router) getRank(clusterMap *cluster.Map, site int, node *cluster.Node) (rank int) {
	rank = 1
	if node.Site != site {
		rank++
	}
	if r.health.IsSuspected(node.ID) || r.isSilentVoter(node.ID) {
		rank += 2
	}
	if !clusterMap.IsActive(node.ID) {
		rank += 4
	}
	return rank
}

// getSite returns this node's site, or -1 if it has not joined yet.
func (r *Router) getSite(clusterMap *cluster.Map) int {
	if self := clusterMap.GetNode(r.config.Self); self != nil {
		return self.Site
	}
	return -1
}

// getPartitionCount fails until the cluster map is known.
func (r *Router) getPartitionCount() (int, error) {
	if count := len(r.GetMap().Partitions); count > 0 {
		return count, nil
	}
	return 0, errNotServing
}
