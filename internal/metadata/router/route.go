package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// retryInterval separates two passes over the candidates.
	retryInterval = 25 * time.Millisecond
	// avoidanceDuration is how long a node that failed is tried last.
	avoidanceDuration = time.Second
	// refusalAvoidanceDuration applies instead to a node of this site that answered
	// with a refusal. Its gate lease may have lapsed for a millisecond, and asking it
	// again costs far less than reading from another site (journal/scale-runs.md).
	refusalAvoidanceDuration = 20 * time.Millisecond
)

var errNotServing = fmt.Errorf("node cannot reach a metadata replica that has a roster lease: %w", object.ErrUnavailable)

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

	// tried, if not zero, has had the first attempt, and is skipped in the first pass.
	tried cluster.NodeID
	// elapsed is the part of timeout that the first attempt has used.
	elapsed time.Duration

	// mayHaveExecuted is set by route if an attempt has an unknown result (H1).
	mayHaveExecuted bool
}

func decodeInto(response codec.Message) func([]byte) error {
	return func(payload []byte) error { return codec.Decode(payload, response) }
}

// maxPendingAttempts bounds the attempts of one call that are in flight.
const maxPendingAttempts = 6

// route sends c to one candidate after another and returns the node that
// answered. A slow attempt stays in flight while the next candidate is tried,
// because a read of a key that is being written may wait for a failover.
func (r *Router) route(ctx context.Context, c *call) (cluster.NodeID, error) {
	if err := ctx.Err(); err != nil {
		return 0, fmt.Errorf("metadata request not sent: %w: %w", err, object.ErrUnavailable)
	}
	deadline := time.Now().Add(c.timeout - c.elapsed)
	timer := attempt.StartTimer(c.timeout)
	defer attempt.ReleaseTimer(timer)
	attempts := attempt.NewScheduler[cluster.NodeID](maxPendingAttempts)
	attempts.MarkTried(c.tried)
	if c.mayHaveExecuted {
		attempts.RecordUnknownOutcome()
	}
	defer func() { c.mayHaveExecuted = attempts.MayHaveExecuted() }()
	lastError := errors.New("no replica in the roster replied")
	// A lookup sends nothing while awaitedPermit is set.
	var awaitedPermit, heldPermit chan struct{}
	defer func() {
		if heldPermit != nil {
			<-heldPermit
		}
	}()
	for hedgeDelay := c.hedgeDelay; ; {
		remaining, delay := time.Until(deadline), retryInterval
		canSend := r.canSend(c.method)
		if remaining <= 0 {
			r.avoidSlowNodes(c, attempts.GetPending()...)
			return 0, fmt.Errorf("metadata request timed out after %v (%s): %w", c.timeout, lastError.Error(), object.ErrUnavailable)
		}
		if !canSend && !attempts.HasPending() {
			return 0, errNotServing
		}
		if canSend && !attempts.IsFull() && awaitedPermit == nil {
			if node := r.selectNode(c.slots, attempts.GetTried()); node != 0 {
				if attempts.HasPending() {
					r.hedgeCount.Inc()
					hedgeDelay *= 2
				}
				delay = hedgeDelay
				if node == r.config.Self {
					delay = max(delay, timeouts.SlowHedge)
				}
				attempts.MarkTried(node)
				attempts.Start(node)
				r.config.Network.Go(node, c.class, c.method, c.request, remaining, func(payload []byte, err error) {
					attempts.Deliver(attempt.Result[cluster.NodeID]{Peer: node, Payload: payload, Err: err})
				})
			} else if c.method == transport.MethodMetadataHeartbeat && !attempts.HasPending() {
				return 0, errNotServing
			} else {
				attempts.StartPass()
				if c.method == transport.MethodMetadataLookup && heldPermit == nil {
					awaitedPermit = r.repeats.getSemaphore(c.slots)
				}
			}
		}
		if awaitedPermit != nil {
			delay = remaining
		}
		timer.Reset(min(delay, remaining))
		result, event := attempts.Wait(ctx, attempt.Triggers{Timer: timer.C, Semaphore: awaitedPermit})
		switch event {
		case attempt.Canceled:
			return 0, fmt.Errorf("metadata request ended (%s): %w: %w", lastError.Error(), ctx.Err(), object.ErrUnavailable)
		case attempt.TimerExpired:
		case attempt.SemaphoreAcquired:
			awaitedPermit, heldPermit = nil, awaitedPermit
		case attempt.Delivered:
			lastError = result.Err
			if lastError == nil {
				lastError = c.accept(result.Payload)
			}
			if pending := attempts.GetPending(); lastError == nil {
				r.avoidSlowNodes(c, pending[:slices.Index(pending, result.Peer)]...)
			}
			attempts.Finish(result.Peer, lastError)
			if !shouldRetry(lastError, attempts.IsUndecided(c.method == transport.MethodMetadataSubmit)) {
				return result.Peer, lastError
			}
			r.failoverCount.Inc()
			r.avoidFailedNode(result.Peer, lastError)
		}
	}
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
	isRefusal := errors.Is(err, object.ErrUnavailable) && !attempt.IsUnanswered(err)
	if node := clusterMap.GetNode(id); isRefusal && node != nil && node.Site == r.getSite(clusterMap) {
		duration = r.getLookupTarget(id).recordRefusal(clock.Now())
	}
	return duration
}

// selectPeer returns the other node that a first attempt goes to, or zero.
func (r *Router) selectPeer(slots cluster.SlotSet) cluster.NodeID {
	if !r.IsServing() {
		return 0
	}
	return r.selectNode(slots, []cluster.NodeID{r.config.Self})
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
	if r.health.IsSuspected(node.ID) {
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
