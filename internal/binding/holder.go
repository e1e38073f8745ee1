package binding

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/roster"
)

// Entry is a cached record, which is a binding if it has a lease. A record with
// neither a lease nor a validity must be confirmed by a lookup before each use (H14).
type Entry struct {
	Record *object.Record
	lease  *lease
	// validUntil is the end of the validity that came with a Record that is not bound.
	validUntil time.Duration
}

// Table stores a holder's entries. It may drop any of them at any time, and must
// be safe for concurrent use if the Holder is used so.
type Table interface {
	GetIfPresent(key string) (Entry, bool)
	Set(key string, entry Entry) (Entry, bool)
	Invalidate(key string) (Entry, bool)
}

// lease is the holder's side of one session. A new epoch gets a new lease, so
// nothing renews the bindings of the old one (H18).
type lease struct {
	grantor cluster.NodeID
	epoch   uint64
	// renewAt is the time from which a hit asks for a renewal.
	expiry, renewAt atomic.Int64
	// delegatedUntil is the end of the validity that hits have passed on.
	delegatedUntil atomic.Int64

	// Holder.mutex guards the fields below.
	processed, acknowledged uint64
	// The invalidations through settling may be acknowledged from settledAt on.
	settling  uint64
	settledAt time.Duration
}

// Holder is the cache of one node. It is safe for concurrent use.
type Holder struct {
	id    uint64
	table Table
	// generation rises after bindings are dropped and before a lease is extended.
	generation atomic.Uint64

	mutex  sync.Mutex
	leases map[cluster.NodeID]*lease
}

// NewHolder returns a holder with an empty table. id is random and not zero.
func NewHolder(id uint64, table Table) *Holder {
	return &Holder{id: id, table: table, leases: make(map[cluster.NodeID]*lease)}
}

// Hit is the result of Holder.Get.
type Hit struct {
	// Record is the cached record. Unless IsFresh, a lookup must confirm it.
	Record  *object.Record
	IsFresh bool
	// Validity is that of object.LookupResult.
	Validity time.Duration
	// RenewFrom, if not zero, is the grantor that the caller must send a renewal
	// to, without waiting for the reply.
	RenewFrom cluster.NodeID
}

// Get answers a read that arrived no later than now (I4). It takes no lock. The
// part of requestedValidity beyond object.DefaultValidity is used up before the
// reader has the result, so a lease that ends within that part gives no hit.
func (h *Holder) Get(now time.Duration, key string, requestedValidity time.Duration) Hit {
	for {
		generation := h.generation.Load()
		entry, _ := h.table.GetIfPresent(key)
		hit, l := Hit{Record: entry.Record}, entry.lease
		if l == nil {
			// A reader that asks for a validity is refreshing its own, which ends as soon.
			hit.IsFresh = requestedValidity == 0 && now < entry.validUntil
			return hit
		}
		expiry := time.Duration(l.expiry.Load())
		if expiry-now <= max(requestedValidity, object.DefaultValidity)-object.DefaultValidity {
			return hit
		}
		if requestedValidity > 0 {
			until := min(expiry, now+min(requestedValidity, object.MaxValidity))
			raiseTime(&l.delegatedUntil, until)
			hit.Validity = getValidity(until - now)
		}
		// Otherwise expiry may come from the Grant that invalidated entry.
		if h.generation.Load() != generation {
			continue
		}
		if renewAt := l.renewAt.Load(); int64(now) >= renewAt && l.renewAt.CompareAndSwap(renewAt, math.MaxInt64) {
			hit.RenewFrom = l.grantor
		}
		hit.IsFresh = true
		return hit
	}
}

// Call is a request to a grantor. The holder needs it to accept the reply.
type Call struct {
	Request
	Grantor cluster.NodeID
	SentAt  time.Duration
	// AcknowledgeAt, if not zero, is the time from which a new call would
	// acknowledge more.
	AcknowledgeAt time.Duration
}

// NewCall prepares a lookup, renewal or watch that is sent after now (I5).
func (h *Holder) NewCall(now time.Duration, grantor cluster.NodeID) Call {
	call := Call{Grantor: grantor, SentAt: now}
	call.Holder = h.id
	h.mutex.Lock()
	defer h.mutex.Unlock()
	l := h.leases[grantor]
	if l == nil {
		return call
	}
	// H17: an acknowledgement releases the write, so it waits for the validity
	// that was passed on while the binding was still in use.
	if now >= l.settledAt && l.acknowledged < l.processed {
		l.acknowledged = l.settling
		if l.startSettling(); now >= l.settledAt {
			l.acknowledged = l.settling
		}
	}
	if l.acknowledged < l.processed {
		call.AcknowledgeAt = l.settledAt
	}
	call.Epoch, call.Processed, call.Acknowledged = l.epoch, l.processed, l.acknowledged
	call.NeedsRenewal = int64(now) >= min(l.renewAt.Load(), l.expiry.Load())
	return call
}

func (l *lease) startSettling() {
	l.settling, l.settledAt = l.processed, time.Duration(l.delegatedUntil.Load())
}

// AcceptGrant applies the reply to a renewal or a watch.
func (h *Holder) AcceptGrant(call *Call, grant *Grant) { h.acceptGrant(call, grant, "", nil) }

// AcceptLookup applies the reply to a lookup of the latest record of key. cached
// is the Hit.Record that the lookup was to confirm.
func (h *Holder) AcceptLookup(call *Call, reply *Reply, key string, cached, record *object.Record) {
	switch isBound := h.acceptGrant(call, &reply.Grant, key, record); {
	case isBound:
	case reply.Validity > 0:
		// A mount that has looked a file up reads its content next.
		h.table.Set(key, Entry{Record: record, validUntil: call.SentAt + reply.Validity})
	case record == cached:
	case record == nil:
		h.table.Invalidate(key)
	default:
		h.table.Set(key, Entry{Record: record})
	}
}

func (h *Holder) acceptGrant(call *Call, grant *Grant, key string, record *object.Record) (isBound bool) {
	if grant.Epoch == 0 {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	l := h.leases[call.Grantor]
	if l == nil || l.epoch != grant.Epoch {
		// A late reply must not restore an epoch whose invalidations are forgotten.
		if l != nil && l.epoch != call.Epoch {
			return false
		}
		l = &lease{grantor: call.Grantor, epoch: grant.Epoch}
		h.leases[call.Grantor] = l
	}
	skipped := grant.Sequence - uint64(len(grant.Invalidated))
	if skipped > l.processed {
		return false
	}
	if grant.Sequence > l.processed {
		for _, invalidated := range grant.Invalidated[l.processed-skipped:] {
			if entry, _ := h.table.GetIfPresent(invalidated); entry.lease == l {
				h.table.Set(invalidated, Entry{Record: entry.Record})
			}
		}
		h.generation.Add(1)
		wasSettled := l.acknowledged == l.processed
		if l.processed = grant.Sequence; wasSettled {
			l.startSettling()
		}
	}
	// H15: a later invalidation that is already processed may be this binding's.
	if isBound = grant.IsBound && key != "" && grant.Sequence == l.processed; isBound {
		h.table.Set(key, Entry{Record: record, lease: l})
	}
	if expiry := roster.GetHolderExpiry(call.SentAt, grant.Duration); grant.Duration > 0 && int64(expiry) > l.expiry.Load() {
		l.expiry.Store(int64(expiry))
		l.renewAt.Store(int64(call.SentAt + grant.Duration*3/4))
	}
	return isBound
}
