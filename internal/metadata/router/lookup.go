package router

import (
	"context"
	"errors"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// TryLookup implements object.Metadata.
func (r *Router) TryLookup(request object.LookupRequest) (object.LookupResult, bool) {
	if request.At != 0 {
		return object.LookupResult{}, false
	}
	hit := r.findInMemory(request.Key, request.RequestedValidity)
	return object.LookupResult{Record: hit.Record, Validity: hit.Validity}, hit.IsFresh
}

// findInMemory asks the local executor, and then the node's bindings.
func (r *Router) findInMemory(key string, requestedValidity time.Duration) recordHit {
	if local := r.getReplica(); local != nil {
		record, reply, ok := local.TryLookup(&replica.Lookup{
			Key: key, Request: cachelease.Request{RequestedValidity: requestedValidity},
		})
		if ok {
			return recordHit{Record: record, IsFresh: true, Validity: reply.Validity}
		}
	}
	if r.holder == nil {
		return recordHit{}
	}
	hit := r.holder.Get(clock.Now(), key, requestedValidity)
	if hit.IsFresh {
		r.hitCount.Inc()
	}
	return hit
}

// StartLookup implements object.Metadata.
func (r *Router) StartLookup(request object.LookupRequest, done func(object.LookupResult, error)) {
	var hit recordHit
	if request.At == 0 {
		hit = r.findInMemory(request.Key, request.RequestedValidity)
		if hit.IsFresh {
			done(object.LookupResult{Record: hit.Record, Validity: hit.Validity}, nil)
			return
		}
	}
	r.sendLookup(request, hit.Record, done)
}

// pendingLookup is a lookup that memory could not answer at once.
type pendingLookup struct {
	firstAttempt
	router   *Router
	slots    cluster.SlotSet
	request  lookupRequest
	response lookupResponse
	cached   *object.Record
	lease    cachelease.Call
	done     func(object.LookupResult, error)
	// slot is nil unless other reads may share the lookup. followers holds their done functions.
	slot      *lookupSlot
	followers []func(object.LookupResult, error)
}

func (l *pendingLookup) deliverResult(result object.LookupResult, err error) {
	if l.slot != nil {
		l.slot.release()
	}
	l.done(result, err)
	for _, done := range l.followers {
		done(result, err)
	}
}

// sendLookup never waits for a request that is already in flight, which
// may predate a completed write (H14). The transport puts the requests that are
// queued together into one write.
func (r *Router) sendLookup(
	request object.LookupRequest, cached *object.Record, done func(object.LookupResult, error),
) {
	key, at := request.Key, request.At
	if err := r.checkSnapshot(at); err != nil {
		done(object.LookupResult{}, err)
		return
	}
	if at != 0 {
		cached = r.getCached(key)
	}
	l := &pendingLookup{router: r, cached: cached, done: done}
	l.owner, l.startedAt = l, clock.Now()
	l.lease.SentAt = l.startedAt
	l.request = lookupRequest{Lookup: replica.Lookup{Key: key, At: at}, CachedRevision: cached.GetRevision()}
	l.request.RequestedValidity = request.RequestedValidity
	if local := r.getReplica(); local != nil {
		l.node, l.hedgeAt = r.config.Self, l.startedAt+timeouts.SlowHedge
		if local.StartLookup(&l.request.Lookup, l.acceptLocal) == nil {
			r.firstAttempts.add(&l.firstAttempt)
			return
		}
	}
	if at == 0 {
		l.slot = r.lookupSlots.getSlot(key)
	}
	if l.slot == nil || l.slot.admit(l) {
		l.sendRemote()
	}
}

func (l *pendingLookup) sendRemote() {
	r, key, at := l.router, l.request.Key, l.request.At
	clusterMap := r.GetMap()
	l.startedAt = clock.Now()
	l.lease.SentAt = l.startedAt
	l.slots = clusterMap.GetKeySlots(key)
	l.node = r.selectPeer(transport.MethodMetadataLookup, l.slots)
	if l.node == 0 {
		l.startEscalation(escalation{})
		return
	}
	l.node = r.admitLookup(l.startedAt, l.slots, l.node)
	if l.node == 0 {
		l.fail(errLookupThrottled)
		return
	}
	// H11: a lease from another site would end before its reply arrives.
	if r.holder != nil && at == 0 && r.getTier(clusterMap, l.node) == object.TierNeighbor {
		l.lease = r.holder.NewCall(l.startedAt, l.node)
		l.request.Renewal = l.lease.Renewal
		if l.request.RequestedValidity > 0 {
			// The reader has allowed only for its round trip to this node.
			l.request.RequestedValidity += min(l.lease.RoundTrip, object.DefaultValidity)
		}
	}
	l.hedgeAt = l.startedAt + timeouts.ReadHedge + r.getCongestionDelay()
	r.lookupCount.Inc()
	r.config.Network.Go(l.node, transport.ClassRequest, transport.MethodMetadataLookup, &l.request, timeouts.Request,
		l.acceptRemote)
	r.firstAttempts.add(&l.firstAttempt)
}

func (l *pendingLookup) fail(err error) {
	l.hasFailed.Store(true)
	if l.node != 0 && errors.Is(err, object.ErrOverloaded) {
		// The executor is not avoided, because its throttle moves only the excess to its partners.
		l.router.failoverCount.Inc()
		l.startEscalation(escalation{shedErr: err})
	} else if l.router.failAttempt(&l.firstAttempt, err) {
		l.deliverResult(object.LookupResult{}, err)
	}
}

func (l *pendingLookup) acceptLocal(record *object.Record, reply cachelease.Reply, err error) {
	if err != nil {
		l.fail(err)
	} else if l.finish() {
		l.router.budget.RecordSuccess()
		l.deliverResult(object.LookupResult{Record: record, Validity: reply.Validity}, nil)
	}
}

func (l *pendingLookup) acceptRemote(payload []byte, err error) {
	l.router.getLookupTarget(l.node).recordResult(l.startedAt+l.router.getCongestionDelay(), clock.Now(), err)
	l.router.recordReply(l.node, transport.MethodMetadataLookup, l.slots, err)
	if err == nil {
		err = codec.Decode(payload, &l.response)
	}
	if err == nil && l.lease.Holder != 0 {
		l.router.holder.RecordRoundTrip(&l.lease, &l.response.Reply)
	} else if err == nil {
		l.router.recordRemoteLookup(l.node, clock.Now()-l.startedAt)
	}
	if err != nil {
		l.fail(err)
	} else {
		result := l.acceptResponse(l.node, &l.response)
		if l.finish() {
			l.deliverResult(result, nil)
		}
	}
}

func (l *pendingLookup) acceptResponse(node cluster.NodeID, response *lookupResponse) object.LookupResult {
	r, result := l.router, object.LookupResult{Record: l.cached, Validity: response.Validity}
	if !response.IsUnchanged {
		result.Record, result.Tier = response.Record, r.getTier(r.GetMap(), node)
	}
	if r.holder != nil && node != r.config.Self && (l.request.At == 0 || result.Record.GetRevision() > l.cached.GetRevision()) {
		r.holder.AcceptLookup(&l.lease, &response.Reply, l.request.Key, l.cached, result.Record)
	}
	return result
}

// escalate asks for no binding, because a lease belongs to one grantor.
func (l *pendingLookup) escalate(cause escalation) {
	var response lookupResponse
	request, escalatedAt := l.request, clock.Now()
	request.Request = cachelease.Request{RequestedValidity: request.RequestedValidity}
	node, isFirst, err := l.router.routeAfter(&l.firstAttempt, cause,
		newReadCall(transport.MethodMetadataLookup, l.router.GetMap().GetKeySlots(request.Key), &request, &response))
	if isFirst && err != nil {
		l.deliverResult(object.LookupResult{}, err)
	} else if isFirst {
		if l.node != 0 && !l.hasFailed.Load() {
			l.router.getLookupTarget(l.node).hedges.recordWin(clock.Now() - escalatedAt)
		}
		response.Grant = cachelease.Grant{}
		l.deliverResult(l.acceptResponse(node, &response), nil)
	}
}

func (r *Router) getTier(clusterMap *cluster.Map, source cluster.NodeID) object.Tier {
	if source == r.config.Self {
		return object.TierMemory
	}
	if node := clusterMap.GetNode(source); node != nil && node.Site == r.getSite(clusterMap) {
		return object.TierNeighbor
	}
	return object.TierRemote
}

func (r *Router) getCached(key string) *object.Record {
	if r.cache == nil {
		return nil
	}
	entry, _ := r.cache.GetIfPresent(key)
	return entry.Record
}

// Peek implements object.Metadata. Its record may not be stable, so it is never cached.
func (r *Router) Peek(ctx context.Context, key string) (*object.Record, error) {
	hit := r.findInMemory(key, 0)
	if hit.IsFresh {
		return hit.Record, nil
	}
	var response lookupResponse
	request := &lookupRequest{Lookup: replica.Lookup{Key: key}, CachedRevision: hit.Record.GetRevision()}
	if _, err := r.route(ctx,
		newReadCall(transport.MethodMetadataPeek, r.GetMap().GetKeySlots(key), request, &response)); err != nil {
		return nil, err
	}
	if response.IsUnchanged {
		return hit.Record, nil
	}
	return response.Record, nil
}
