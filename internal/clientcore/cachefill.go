package clientcore

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	// With minQueuedReads in flight to a node, a read's reply may be too late to renew the lease.
	minQueuedReads = 32
	// sharedValidity outlasts the open and the reads that follow a lookup in a mount.
	sharedValidity = 5 * time.Millisecond
	// minRefreshHitCount exceeds the hits with which a mount reads one small file.
	minRefreshHitCount = 8
	// A key that NeedsValidity has several hits for each use, so only those minUseInterval apart count.
	// Above maxFastRoundTrip a miss is so slow that one hit justifies a refresh.
	minUseInterval, maxFastRoundTrip = time.Millisecond, 10 * time.Millisecond
	// maxTransitMargin allows for a reply that takes longer than the last probe.
	maxTransitMargin = 6 * time.Millisecond
	// A write waits for a validity, so that of a file exceeds object.MaxValidity only up to this
	// fraction of the time that commits take anyway. See journal/mount-slow-site.md.
	commitLatencyDivisor = 4
)

// cacheFill is the part of one read that concerns the cache. The zero value keeps nothing.
type cacheFill struct {
	policy clientwire.BindingPolicy
	// isWorthValidity asks for a validity, which delays the key's writes, if the node cannot bind it.
	isWorthValidity bool
	// cached, if not nil, is the record that the read is to confirm.
	cached *cachedObject
}

// refreshState says when a record under a validity is read again, so that its users need not wait.
type refreshState struct {
	request ReadRequest
	// dueAt is a clock time.
	dueAt             time.Duration
	remainingHitCount atomic.Int32
	// nextCountedAt is the clock time from which a hit counts.
	nextCountedAt atomic.Int64
	isStarted     atomic.Bool
	// isBatched offers the key to the refreshBatch, and isInBatch says that this has accepted it.
	isBatched bool
	isInBatch atomic.Bool
}

// newRefreshState takes a result that has just arrived. The next is due to arrive halfway
// through the rest of its validity.
func newRefreshState(request *ReadRequest, sentAt, validUntil time.Duration) *refreshState {
	now := clock.Now()
	state := &refreshState{request: *request, dueAt: sentAt + (validUntil-now)/2}
	state.request.KnownVersion, state.request.Pin, state.request.IsOptional = 0, false, true
	if !request.NeedsValidity || now-sentAt < maxFastRoundTrip {
		state.remainingHitCount.Store(minRefreshHitCount)
	}
	return state
}

// recordHit returns true at most once, so an idle client sends nothing. s may be nil.
func (s *refreshState) recordHit(now time.Duration) (shouldRefresh bool) {
	if s == nil || s.isStarted.Load() {
		return false
	}
	if s.remainingHitCount.Load() > 0 {
		if int64(now) < s.nextCountedAt.Load() {
			return false
		} else if s.request.NeedsValidity {
			s.nextCountedAt.Store(int64(now + minUseInterval))
		}
		s.remainingHitCount.Add(-1)
		return false
	}
	return now >= s.dueAt && s.isStarted.CompareAndSwap(false, true)
}

// extendValidity adds to needed the part of a validity that passes before the reply of e arrives.
// A probe omits the node's own lookup, and most homes of a large site are rarely probed.
func (c *recordCache) extendValidity(e *endpoint, needed time.Duration) time.Duration {
	if e == nil {
		return needed
	}
	roundTrip, isRemote := time.Duration(e.roundTrip.Load()), e.Site != c.pool.site
	if lookupTime := time.Duration(c.pool.remoteLookupTime.Load()); !isRemote && lookupTime > 0 {
		roundTrip, isRemote = roundTrip+lookupTime, true
	}
	roundTrip = max(roundTrip, c.readLatency.get())
	transitTime := roundTrip + min(roundTrip/2, maxTransitMargin)
	if needed >= object.MaxValidity {
		// A key in constant use must stay valid during its refresh too.
		transitTime *= 2
	}
	if isRemote || needed >= object.MaxValidity {
		return min(needed+transitTime, object.MaxRemoteValidity)
	}
	// A validity that has ended when it arrives makes the open and each read of a file ask again.
	if longest := min(c.commitLatency.get(clock.Now())/commitLatencyDivisor, object.MaxRemoteValidity); longest > object.MaxValidity {
		return min(max(needed+transitTime, 3*roundTrip), longest)
	}
	return min(needed+transitTime, object.MaxValidity)
}

// recordCommit follows a commit that was sent at the clock time startedAt. c may be nil.
func (c *recordCache) recordCommit(startedAt time.Duration) {
	if c != nil && c.isSiteSlow() {
		now := clock.Now()
		c.commitLatency.record(now-startedAt, now)
	}
}

// IsSiteSlow reports whether most reads with IsShared take so long that the tail outlasts an ordinary validity.
func (c *Client) IsSiteSlow() bool { return c.cache != nil && c.cache.isSiteSlow() }

func (c *recordCache) isSiteSlow() bool { return c.readLatency.get() >= maxFastRoundTrip }

// IsFailedOver reports whether requests go to another site than Config.Site, directly or through its nodes.
func (c *Client) IsFailedOver() bool {
	endpoints := c.pool.route.Load().endpoints
	return len(endpoints) > 0 && (endpoints[0].Site != c.pool.site || c.pool.remoteLookupTime.Load() != 0)
}

// prepareReads makes r, which has the reads of requests, ask for the leases of the results that
// are to be kept: bindings if its node can grant them, and otherwise validities.
func (c *recordCache) prepareReads(r *readCall, requests []ReadRequest) {
	if c == nil || r.request.At != 0 {
		return
	}
	for index := range requests {
		if request := &requests[index]; request.IsShared && request.Offset == 0 {
			*r.getFill(index) = cacheFill{clientwire.BindAlways, true, c.Get(r.startTime, request.Key, 0).Record}
		}
	}
	if r.fills == nil {
		return
	}
	if r.firstChoice == nil {
		r.firstChoice = c.pool.chooseReadEndpoint(requests[len(requests)-1].Key, nil, false)
	}
	r.lease.SentAt = r.startTime
	for index := range r.fills {
		if r.fills[index].policy != clientwire.BindNever {
			c.prepareRead(r, &r.fills[index], &r.request.Reads[index])
		}
	}
}

func (c *recordCache) prepareRead(r *readCall, fill *cacheFill, read *clientwire.Read) {
	e := r.firstChoice
	isBindable := e != nil && e.Site == c.pool.site && e.runsExecutor(read.Key) && !e.isUnlisted.Load()
	if isBindable {
		read.Binding = fill.policy
		c.addRenewal(r)
	}
	switch {
	case fill.policy == clientwire.BindAlways:
		// The lease may lapse before the caller has used the result.
		read.RequestedValidity = c.extendValidity(e, max(read.RequestedValidity, sharedValidity))
	case isBindable:
	case fill.isWorthValidity:
		read.RequestedValidity = object.DefaultValidity
	default:
		*fill = cacheFill{}
	}
	if cached := fill.cached; cached != nil && read.KnownVersion == 0 && cached.isComplete() && cached.Size <= read.Length {
		read.KnownVersion = cached.Version
	}
}

func (c *recordCache) addRenewal(r *readCall) {
	if r.lease.Holder != 0 {
		return
	}
	e := r.firstChoice
	r.lease = c.NewCall(r.startTime, e.grantorID)
	r.request.Renewal = r.lease.Renewal
	if r.lease.NeedsRenewal && e.windows[trafficRead].GetCount() >= minQueuedReads {
		c.StartRenewal(e.grantorID)
	}
}

// acceptReply keeps the results of r, and completes them with the cached content that is unchanged.
func (c *recordCache) acceptReply(r *readCall, requests []ReadRequest) {
	var leases cachelease.Reply
	// After a failover the grant is that of a node whose session the call does not describe.
	if r.target == r.firstChoice {
		leases.Grant = r.reply.Grant
	}
	if c != nil && requests[0].IsShared {
		c.readLatency.record(clock.Now() - r.startTime)
	}
	for index := range r.fills {
		fill, request, result := &r.fills[index], &requests[index], &r.reply.Results[index]
		if fill.policy == clientwire.BindNever || result.IsDeferred {
			continue
		}
		record := newCachedObject(request, result, fill.cached, r.startTime)
		if record != fill.cached && record.refresh != nil {
			record.refresh.isBatched = request.NeedsValidity && c.isSiteSlow()
		}
		if known := r.request.Reads[index].KnownVersion; known == record.Version && known != request.KnownVersion {
			result.Data = record.Data
			if !request.IsShared && !r.isBorrowed {
				result.Data = slices.Clone(record.Data)
			}
		}
		if request.NeedsValidity && leases.Epoch == 0 && c.outlasts(record) {
			continue
		}
		leases.IsBound, leases.Validity = result.IsBound, result.Validity
		c.AcceptLookup(&r.lease, &leases, record.Key, fill.cached, record)
	}
}

// outlasts reports whether the kept record of late's key is valid for longer, because its reply overtook that of late.
func (c *recordCache) outlasts(late *cachedObject) bool {
	now := clock.Now()
	kept := c.Get(now, late.Key, 0).Record
	return kept != nil && kept.ValidUntil > max(now, late.ValidUntil)
}

// newCachedObject returns the record for result. It takes the content of previous, which may
// be nil, if that has the same version.
func newCachedObject(
	request *ReadRequest, result *clientwire.Result, previous *cachedObject, sentAt time.Duration,
) *cachedObject {
	isKept := previous != nil && previous.Version == result.Info.Version && previous.isComplete()
	if isKept && result.Validity == 0 {
		return previous
	}
	record := &cachedObject{Object: Object{Key: request.Key, Info: result.Info}}
	if !isKept && int64(len(result.Data)) == record.Size && record.Size <= clientwire.MaxBoundSize {
		record.Data = result.Data
	}
	if !request.IsShared {
		record.Key, record.Data = strings.Clone(record.Key), slices.Clone(record.Data)
		record.Extended = slices.Clone(record.Extended)
	}
	if isKept {
		record.Data = previous.Data
	}
	if result.Validity > 0 {
		record.ValidUntil = sentAt + result.Validity
		if request.IsShared {
			record.refresh = newRefreshState(request, sentAt, record.ValidUntil)
		}
	}
	return record
}
