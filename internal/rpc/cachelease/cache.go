package cachelease

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
)

const (
	// If for maxLateTime every renewal arrives with less than half of it left, the grantor
	// is too far away or too busy. Bindings would then delay writes and answer few
	// reads, so the cache asks for none during suspensionTime.
	maxLateTime, suspensionTime = 250 * time.Millisecond, 2 * time.Second
	// entryOverheadBytes is a table's memory for one key.
	entryOverheadBytes = 128
)

// NewTable returns a Table that holds about maxBytes.
func NewTable[R comparable](maxBytes int64, getRecordSize func(R) int) *otter.Cache[string, Entry[R]] {
	return otter.Must(&otter.Options[string, Entry[R]]{
		MaximumWeight: uint64(maxBytes),
		Weigher: func(key string, entry Entry[R]) uint32 {
			return uint32(entryOverheadBytes + len(key) + getRecordSize(entry.Record))
		},
	})
}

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
	// lateSince is zero if the last renewal arrived in time.
	lateSince, suspendedUntil atomic.Int64
	// roundTrip follows the median of the samples of RecordRoundTrip.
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

// RecordRoundTrip takes a sample from reply, which has just arrived from call.Grantor. The
// estimate moves by a fixed fraction, so that a handshake or a pause hardly changes it.
func (c *Cache[R]) RecordRoundTrip(call *Call, reply *Reply) {
	const minStep = 50 * time.Microsecond
	roundTrip := &c.getGrantor(call.Grantor).roundTrip
	step := max(call.RoundTrip/8, minStep)
	sample := c.environment.Now() - call.SentAt - reply.Wait
	roundTrip.Store(int64(max(0, call.RoundTrip-step, min(sample, call.RoundTrip+step))))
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
	isLate := c.followGrant(call, &reply.Grant)
	if isLate {
		// Lookups that queue cannot keep the lease, and without it still more of them would queue.
		c.StartRenewal(call.Grantor)
	}
}

// IsSuspended reports whether lookups should ask the grantor id for no binding.
func (c *Cache[R]) IsSuspended(now time.Duration, id cluster.NodeID) bool {
	return c.getGrantor(id).isSuspended(now)
}

func (g *grantor) isSuspended(now time.Duration) bool { return int64(now) < g.suspendedUntil.Load() }

func (g *grantor) recordRenewal(now time.Duration, isLate bool) {
	switch lateSince := time.Duration(g.lateSince.Load()); {
	case !isLate:
		g.lateSince.Store(0)
	case lateSince == 0:
		g.lateSince.Store(int64(now))
	case now-lateSince > maxLateTime:
		g.lateSince.Store(0)
		g.suspendedUntil.Store(int64(now + suspensionTime))
	}
}

// followGrant starts the watch that grant, the accepted reply to call, asks for. It reports
// whether the grant arrived with less than half of its lease left.
func (c *Cache[R]) followGrant(call *Call, grant *Grant) (isLate bool) {
	if !grant.IsPushed || grant.Duration == 0 {
		return false
	}
	g := c.getGrantor(call.Grantor)
	if !g.isWatching.Load() && g.isWatching.CompareAndSwap(false, true) {
		c.startWatch(g)
	}
	return c.environment.Now() > call.SentAt+grant.Duration/2
}

// StartRenewal extends the lease of the grantor id, unless a renewal is in flight. If that
// fails, lookups take over.
func (c *Cache[R]) StartRenewal(id cluster.NodeID) {
	g, now := c.getGrantor(id), c.environment.Now()
	if g.isRenewing.Load() || g.isSuspended(now) || !g.isRenewing.CompareAndSwap(false, true) {
		return
	}
	call := c.NewCall(now, id)
	c.environment.SendRenewal(&call, func(grant Grant) {
		// The first hit under the new lease may already ask for the next renewal.
		g.isRenewing.Store(false)
		c.AcceptGrant(&call, &grant)
		g.recordRenewal(c.environment.Now(), c.followGrant(&call, &grant))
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
