package cachelease

import (
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
)

// Environment is the clock and the network of a Cache. No method may block.
type Environment interface {
	Now() time.Duration
	AfterFunc(delay time.Duration, run func())
	// SendRenewal and SendWatch reach Directory.Renew and Directory.Watch at call.Grantor.
	// They call done once, with a zero Grant after an error or a timeout.
	SendRenewal(call *Call, done func(Grant))
	SendWatch(call *Call, done func(Grant))
}

// DecodeGrant adapts the done of an Environment to the result of a remote call.
func DecodeGrant(done func(Grant)) func(payload []byte, err error) {
	return func(payload []byte, err error) {
		var grant Grant
		if err != nil || codec.Decode(payload, &grant) != nil {
			grant = Grant{}
		}
		done(grant)
	}
}

// Cache is a Holder that renews its leases while they answer reads, and acknowledges
// pushed invalidations. Its owner sends the lookups.
type Cache[R comparable] struct {
	*Holder[R]
	environment Environment
	// grantors maps a cluster.NodeID to its *grantor.
	grantors sync.Map
}

// grantor is the state of the calls to one Directory.
type grantor struct {
	id                     cluster.NodeID
	isWatching, isRenewing atomic.Bool
	// missedHitCount counts the lookups since missedHitsFrom that only confirmed a cached record.
	missedHitsFrom, missedHitCount atomic.Int64
	// roundTrip follows the median of the samples of recordRoundTrip.
	roundTrip atomic.Int64
}

// NewCache returns a cache with an empty table. id is random and not zero.
func NewCache[R comparable](id uint64, table Table[R], environment Environment) *Cache[R] {
	return &Cache[R]{Holder: NewHolder(id, table), environment: environment}
}

func (c *Cache[R]) getGrantor(id cluster.NodeID) *grantor {
	stored, exists := c.grantors.Load(id)
	if !exists {
		stored, _ = c.grantors.LoadOrStore(id, &grantor{id: id})
	}
	g, _ := stored.(*grantor)
	return g
}

// NewCall is Holder.NewCall, and asks for a lease that suits the round trip.
func (c *Cache[R]) NewCall(now time.Duration, id cluster.NodeID) Call {
	call := c.Holder.NewCall(now, id)
	call.RoundTrip = time.Duration(c.getGrantor(id).roundTrip.Load())
	return call
}

// recordRoundTrip moves the estimate toward sample by a fixed fraction, so that a handshake or a
// pause hardly changes it. The estimate stays at most maxRoundTrip, so that it falls soon after an overload.
func (g *grantor) recordRoundTrip(sample time.Duration) {
	const minStep, maxRoundTrip = 50 * time.Microsecond, 100 * time.Millisecond
	estimate := time.Duration(g.roundTrip.Load())
	step := max(estimate/8, minStep)
	g.roundTrip.Store(int64(max(0, estimate-step, min(sample, estimate+step, maxRoundTrip))))
}

// recordMissedHit reports whether a lease of duration would have saved more lookups than its renewals cost.
// Otherwise each late lookup of a node with few reads would be followed by a useless renewal.
func (g *grantor) recordMissedHit(sentAt, duration time.Duration) bool {
	const minMissedHitCount = 4
	if (sentAt - time.Duration(g.missedHitsFrom.Load())).Abs() > duration {
		g.missedHitsFrom.Store(int64(sentAt))
		g.missedHitCount.Store(0)
	}
	return g.missedHitCount.Add(1) >= minMissedHitCount
}

// RecordRoundTrip takes a sample from reply, which has just arrived from call.Grantor and has a Wait.
func (c *Cache[R]) RecordRoundTrip(call *Call, reply *Reply) {
	c.getGrantor(call.Grantor).recordRoundTrip(c.environment.Now() - call.SentAt - reply.Wait)
}

// Get is Holder.Get, and sends the renewal.
func (c *Cache[R]) Get(now time.Duration, key string, requestedValidity time.Duration) Hit[R] {
	hit := c.Holder.Get(now, key, requestedValidity)
	if hit.RenewFrom != 0 {
		c.StartRenewal(hit.RenewFrom)
	}
	return hit
}

// AcceptLookup is Holder.AcceptLookup, and sends the calls that its lease needs.
func (c *Cache[R]) AcceptLookup(call *Call, reply *Reply, key string, cached, record R) {
	c.Holder.AcceptLookup(call, reply, key, cached, record)
	if reply.Duration <= 0 {
		return
	}
	g, elapsed := c.getGrantor(call.Grantor), c.environment.Now()-call.SentAt-reply.Wait
	c.followGrant(g, &reply.Grant)
	switch {
	case elapsed > reply.Duration/2:
		// Lookups that queue cannot keep the lease, and without it still more of them would queue.
		isWorthRenewal := reply.IsPushed || record == cached && g.recordMissedHit(call.SentAt, reply.Duration)
		if isWorthRenewal && c.NewCall(c.environment.Now(), call.Grantor).NeedsRenewal {
			c.StartRenewal(call.Grantor)
		}
	case reply.IsPushed && elapsed < call.RoundTrip:
		// A client's reply has no Wait, so elapsed is only an upper bound of the round trip.
		g.recordRoundTrip(elapsed)
	}
}

// followGrant starts the watch that an accepted grant asks for.
func (c *Cache[R]) followGrant(g *grantor, grant *Grant) {
	if grant.IsPushed && grant.Duration > 0 && !g.isWatching.Load() && g.isWatching.CompareAndSwap(false, true) {
		c.startWatch(g)
	}
}

// StartRenewal extends the lease of the grantor id, unless a renewal is in flight. If that
// fails, lookups take over.
func (c *Cache[R]) StartRenewal(id cluster.NodeID) {
	g := c.getGrantor(id)
	if g.isRenewing.Load() || !g.isRenewing.CompareAndSwap(false, true) {
		return
	}
	call := c.NewCall(c.environment.Now(), id)
	c.environment.SendRenewal(&call, func(grant Grant) {
		if grant.IsPushed {
			g.recordRoundTrip(c.environment.Now() - call.SentAt)
		}
		// The first hit under the new lease may already ask for the next renewal.
		g.isRenewing.Store(false)
		c.AcceptGrant(&call, &grant)
		c.followGrant(g, &grant)
	})
}

// startWatch acknowledges each push with the next watch. After an error the next
// lease starts it again.
func (c *Cache[R]) startWatch(g *grantor) {
	call := c.NewCall(c.environment.Now(), g.id)
	if call.AcknowledgeAt == 0 {
		c.sendWatch(g, call)
		return
	}
	c.environment.AfterFunc(call.AcknowledgeAt-call.SentAt, func() {
		c.sendWatch(g, c.NewCall(c.environment.Now(), g.id))
	})
}

func (c *Cache[R]) sendWatch(g *grantor, call Call) {
	c.environment.SendWatch(&call, func(grant Grant) {
		c.AcceptGrant(&call, &grant)
		if grant.Epoch != 0 {
			c.startWatch(g)
		} else {
			g.isWatching.Store(false)
		}
	})
}
