package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

const (
	requestTimeout = 3 * time.Second
	readHedgeDelay = 100 * time.Millisecond
	// slowHedgeDelay applies to calls that wait for consensus, and to the local replica.
	slowHedgeDelay = 700 * time.Millisecond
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
	class   transport.Class
	request codec.Message
	// slots selects the nodes that own one of them; zero selects all metadata nodes.
	slots cluster.SlotSet
	// hedgeDelay is the wait before the next candidate is also tried. It doubles each time.
	hedgeDelay, timeout time.Duration
	// accept handles a reply on the caller's goroutine. Its error counts as the attempt's.
	accept func(payload []byte) error

	// tried, if not zero, has had the first attempt, and is skipped in the first pass.
	tried cluster.NodeID

	// mayHaveExecuted is set by route if an attempt has an unknown result (H1).
	mayHaveExecuted bool
}

func decodeInto(response codec.Message) func([]byte) error {
	return func(payload []byte) error { return codec.Decode(payload, response) }
}

type attemptResult struct {
	node    cluster.NodeID
	payload []byte
	err     error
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
	deadline := time.Now().Add(c.timeout)
	results := make(chan attemptResult, maxPendingAttempts)
	timer := time.NewTimer(c.timeout)
	defer timer.Stop()
	tried, pending := []cluster.NodeID{c.tried}, []cluster.NodeID(nil)
	defer func() { c.mayHaveExecuted = c.mayHaveExecuted || len(pending) > 0 }()
	lastError := errors.New("no replica replied")
	for hedgeDelay := c.hedgeDelay; ; {
		remaining, delay := time.Until(deadline), retryInterval
		canSend := c.method == methodHeartbeat || r.IsServing()
		if remaining <= 0 {
			r.avoidNodes(pending...)
			return 0, fmt.Errorf("metadata request timed out after %v (%s): %w", c.timeout, lastError.Error(), object.ErrUnavailable)
		}
		if !canSend && len(pending) == 0 {
			return 0, errNotServing
		}
		if canSend && len(pending) < maxPendingAttempts {
			if node := r.selectNode(c.slots, tried); node != 0 {
				if len(pending) > 0 {
					r.hedgeCount.Inc()
					hedgeDelay *= 2
				}
				if delay = hedgeDelay; node == r.config.Self {
					delay = max(delay, slowHedgeDelay)
				}
				tried, pending = append(tried, node), append(pending, node)
				r.config.Network.Go(node, c.class, c.method, c.request, remaining, func(payload []byte, err error) {
					results <- attemptResult{node, payload, err}
				})
			} else if c.method == methodHeartbeat && len(pending) == 0 {
				return 0, errNotServing
			} else {
				tried = append(tried[:0], pending...)
			}
		}
		timer.Reset(min(delay, remaining))
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("metadata request ended (%s): %w: %w", lastError.Error(), ctx.Err(), object.ErrUnavailable)
		case <-timer.C:
		case result := <-results:
			index := slices.Index(pending, result.node)
			if lastError = result.err; lastError == nil {
				if lastError = c.accept(result.payload); lastError == nil {
					r.avoidNodes(pending[:index]...)
				}
			}
			pending = slices.Delete(pending, index, index+1)
			if !c.recordResult(lastError, len(pending)) {
				return result.node, lastError
			}
			r.failoverCount.Inc()
			r.avoidFailedNode(result.node, lastError)
		}
	}
}

// recordResult notes the error of one attempt and reports whether the call continues.
func (c *call) recordResult(err error, pendingCount int) (shouldRetry bool) {
	if err == nil {
		return false
	}
	if errors.Is(err, object.ErrUnknownOutcome) || errors.Is(err, transport.ErrNoReply) || errors.Is(err, codec.ErrMalformed) {
		c.mayHaveExecuted = true
		return true
	}
	if errors.Is(err, object.ErrOverloaded) {
		return pendingCount > 0 || c.method == methodSubmit && c.mayHaveExecuted
	}
	return errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrCorrupt)
}

func (r *Router) avoidNodes(nodes ...cluster.NodeID) {
	for _, node := range nodes {
		r.avoidNode(node, avoidanceDuration)
	}
}

func (r *Router) avoidNode(node cluster.NodeID, duration time.Duration) {
	r.avoidedUntil.Store(node, time.Now().Add(duration))
	r.isAnyAvoided.Store(true)
}

func (r *Router) avoidFailedNode(id cluster.NodeID, err error) {
	clusterMap, duration := r.GetMap(), avoidanceDuration
	isRefusal := errors.Is(err, object.ErrUnavailable) && !errors.Is(err, transport.ErrNoReply) && !errors.Is(err, transport.ErrNotSent)
	if node := clusterMap.GetNode(id); isRefusal && node != nil && node.Site == r.getSite(clusterMap) {
		duration = refusalAvoidanceDuration
	}
	r.avoidNode(id, duration)
}

func (r *Router) isAvoided(node cluster.NodeID) bool {
	if !r.isAnyAvoided.Load() {
		return false
	}
	value, _ := r.avoidedUntil.Load(node)
	until, isPresent := value.(time.Time)
	return isPresent && time.Now().Before(until)
}

// expireAvoidance lets isAvoided skip the table while it is empty.
func (r *Router) expireAvoidance() {
	r.isAnyAvoided.Store(false)
	for node, value := range r.avoidedUntil.Range {
		if until, _ := value.(time.Time); time.Now().Before(until) {
			r.isAnyAvoided.Store(true)
		} else {
			r.avoidedUntil.CompareAndDelete(node, value)
		}
	}
}

// selectPeer returns the other node that a first attempt goes to, or zero.
func (r *Router) selectPeer(slots cluster.SlotSet) cluster.NodeID {
	if !r.IsServing() {
		return 0
	}
	return r.selectNode(slots, []cluster.NodeID{r.config.Self})
}

// selectNode returns the best node for slots that is not excluded, or zero.
func (r *Router) selectNode(slots cluster.SlotSet, excluded []cluster.NodeID) (best cluster.NodeID) {
	clusterMap := r.GetMap()
	site := r.getSite(clusterMap)
	var bestRank int
	var bestOrder uint32
	consider := func(node *cluster.Node) {
		if node == nil || slices.Contains(excluded, node.ID) || node.ID == r.config.Self && !r.isReplicaServing() {
			return
		}
		// The order spreads the callers over nodes of equal rank, and keeps each on one.
		rank, order := r.getRank(clusterMap, site, node), (uint32(node.ID)*0x9e3779b1^uint32(r.config.Self)*0x85ebca6b)*0xc2b2ae35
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
				consider(clusterMap.GetNode(id))
			}
		}
	}
	return best
}

// getRank orders nodes by preference, lowest first.
func (r *Router) getRank(clusterMap *cluster.Map, site int, node *cluster.Node) (rank int) {
	if node.ID == r.config.Self {
		return 0
	}
	if rank = 1; node.Site != site {
		rank++
	}
	if r.isAvoided(node.ID) {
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
