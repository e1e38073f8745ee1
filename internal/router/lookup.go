package router

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/replica"
	"tierstore.example/tierstore/internal/transport"
)

// TryLookup implements object.Metadata.
func (r *Router) TryLookup(key string) (*object.Record, bool) {
	hit := r.findInMemory(key, 0)
	return hit.Record, hit.IsFresh
}

// TryLookupLeased implements object.Metadata.
func (r *Router) TryLookupLeased(key string, requested time.Duration) (*object.Record, time.Duration, bool) {
	hit := r.findInMemory(key, requested)
	return hit.Record, hit.Validity, hit.IsFresh
}

// findInMemory asks the local executor, and then the node's bindings.
func (r *Router) findInMemory(key string, requestedValidity time.Duration) binding.Hit {
	if local := r.getReplica(); local != nil {
		if record, reply, ok := local.TryLookup(&replica.Lookup{Key: key, Request: binding.Request{RequestedValidity: requestedValidity}}); ok {
			return binding.Hit{Record: record, IsFresh: true, Validity: reply.Validity}
		}
	}
	if r.holder == nil {
		return binding.Hit{}
	}
	hit := r.holder.Get(clock.Now(), key, requestedValidity)
	if hit.IsFresh {
		r.hitCount.Inc()
	}
	if hit.RenewFrom != 0 {
		r.startRenewal(hit.RenewFrom)
	}
	return hit
}

// Lookup implements object.Metadata.
func (r *Router) Lookup(ctx context.Context, key string, at object.Timestamp) (*object.Record, object.Tier, error) {
	var hit binding.Hit
	if at == 0 {
		if hit = r.findInMemory(key, 0); hit.IsFresh {
			return hit.Record, object.TierMemory, nil
		}
	}
	var result object.LookupResult
	errs := make(chan error, 1)
	r.sendLookup(key, at, 0, hit.Record, func(found object.LookupResult, err error) {
		result = found
		errs <- err
	})
	select {
	case err := <-errs:
		return result.Record, result.Tier, err
	case <-ctx.Done():
		return nil, 0, fmt.Errorf("lookup of key %q ended: %w: %w", key, ctx.Err(), object.ErrUnavailable)
	}
}

// StartLookup implements object.Metadata.
func (r *Router) StartLookup(key string, at object.Timestamp, requestedValidity time.Duration, done func(object.LookupResult, error)) {
	var hit binding.Hit
	if at == 0 {
		if hit = r.findInMemory(key, requestedValidity); hit.IsFresh {
			done(object.LookupResult{Record: hit.Record, Validity: hit.Validity}, nil)
			return
		}
	}
	r.sendLookup(key, at, requestedValidity, hit.Record, done)
}

// pendingLookup is a lookup that memory could not answer at once.
type pendingLookup struct {
	firstAttempt
	router   *Router
	request  lookupRequest
	response lookupResponse
	cached   *object.Record
	lease    binding.Call
	done     func(object.LookupResult, error)
}

// sendLookup sends a request of its own, because one that is already in flight
// may predate a completed write (H14). The transport puts the requests that are
// queued together into one write.
func (r *Router) sendLookup(key string, at object.Timestamp, requestedValidity time.Duration, cached *object.Record, done func(object.LookupResult, error)) {
	if at != 0 {
		cached = r.getCached(key)
	}
	l := &pendingLookup{router: r, cached: cached, done: done}
	l.owner, l.startedAt = l, clock.Now()
	l.lease.SentAt = l.startedAt
	l.request = lookupRequest{Lookup: replica.Lookup{Key: key, At: at}, CachedRevision: cached.GetRevision()}
	l.request.RequestedValidity = requestedValidity
	if local := r.getReplica(); local != nil {
		l.node, l.hedgeAt = r.config.Self, l.startedAt+slowHedgeDelay
		if local.StartLookup(&l.request.Lookup, l.acceptLocal) == nil {
			r.firstAttempts.add(&l.firstAttempt)
			return
		}
	}
	clusterMap := r.GetMap()
	if l.node = r.selectPeer(clusterMap.GetKeySlots(key)); l.node == 0 {
		l.startEscalation(false)
		return
	}
	// H11: a lease from another site would end before its reply arrives. A reader
	// that needs a long validity would get no hit from a binding.
	if r.holder != nil && at == 0 && requestedValidity <= 2*object.DefaultValidity && r.getTier(clusterMap, l.node) == object.TierNeighbor {
		l.lease = r.holder.NewCall(l.startedAt, l.node)
		l.request.Renewal, l.request.NeedsRenewal = l.lease.Renewal, l.lease.NeedsRenewal
	}
	l.hedgeAt = l.startedAt + readHedgeDelay
	r.lookupCount.Inc()
	r.config.Network.Go(l.node, transport.ClassRequest, methodLookup, &l.request, requestTimeout, l.acceptRemote)
	r.firstAttempts.add(&l.firstAttempt)
}

func (l *pendingLookup) fail(err error) {
	if l.router.failAttempt(&l.firstAttempt, err) {
		l.done(object.LookupResult{}, err)
	}
}

func (l *pendingLookup) acceptLocal(record *object.Record, reply binding.Reply, err error) {
	if err != nil {
		l.fail(err)
	} else if l.finish() {
		l.done(object.LookupResult{Record: record, Validity: reply.Validity}, nil)
	}
}

func (l *pendingLookup) acceptRemote(payload []byte, err error) {
	if err == nil {
		err = codec.Decode(payload, &l.response)
	}
	if err != nil {
		l.fail(err)
	} else if result := l.acceptResponse(l.node, &l.response); l.finish() {
		l.done(result, nil)
	}
}

func (l *pendingLookup) acceptResponse(node cluster.NodeID, response *lookupResponse) object.LookupResult {
	r, result := l.router, object.LookupResult{Record: l.cached, Validity: response.Validity}
	if !response.IsUnchanged {
		result.Record, result.Tier = response.Record, r.getTier(r.GetMap(), node)
	}
	if r.holder != nil && node != r.config.Self && (l.request.At == 0 || result.Record.GetRevision() > l.cached.GetRevision()) {
		r.holder.AcceptLookup(&l.lease, &response.Reply, l.request.Key, l.cached, result.Record)
		r.watchGrantor(node, &response.Grant)
	}
	return result
}

// escalate asks for no binding, because a lease belongs to one grantor.
func (l *pendingLookup) escalate(bool) {
	var response lookupResponse
	request := l.request
	request.Request = binding.Request{RequestedValidity: request.RequestedValidity}
	node, isFirst, err := l.router.routeAfter(&l.firstAttempt, newReadCall(methodLookup, l.router.GetMap().GetKeySlots(request.Key), &request, &response))
	if isFirst && err != nil {
		l.done(object.LookupResult{}, err)
	} else if isFirst {
		response.Grant = binding.Grant{}
		l.done(l.acceptResponse(node, &response), nil)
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
	if _, err := r.route(ctx, newReadCall(methodPeek, r.GetMap().GetKeySlots(key), request, &response)); err != nil {
		return nil, err
	}
	if response.IsUnchanged {
		return hit.Record, nil
	}
	return response.Record, nil
}
