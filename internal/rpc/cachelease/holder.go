package cachelease

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// recentInvalidationCount is the number of invalidations that may overtake a reply whose
// binding is still accepted.
const recentInvalidationCount = 128

// Entry is a cached record, which is a binding if it has a lease. A record with
// neither a lease nor a validity must be confirmed by a lookup before each use (H14).
type Entry[R comparable] struct {
	Record R
	lease  *lease
	// validUntil is the end of the validity that came with Record, or zero.
	validUntil time.Duration
	// checksum is the result of computeChecksum when Record arrived.
	checksum uint64
}

// computeChecksum returns the checksum of an object.Record, and zero for other types.
func computeChecksum[R comparable](record R) uint64 {
	typed, _ := any(record).(*object.Record)
	return typed.ComputeChecksum()
}

// Table stores a holder's entries. It may drop any of them at any time, and must
// be safe for concurrent use if the Holder is used so.
type Table[R comparable] interface {
	GetIfPresent(key string) (Entry[R], bool)
	Set(key string, entry Entry[R])
	Invalidate(key string)
}

// lease is the holder's side of one session. A new epoch gets a new lease, so
// nothing renews the bindings of the old one (H18).
type lease struct {
	id      uint64
	grantor cluster.NodeID
	epoch   uint64
	// renewAt is the time from which a hit asks for a renewal.
	expiry, renewAt atomic.Int64
	// isRenewedOften says that lookups extend the lease so often that no hit need ask for a renewal.
	isRenewedOften atomic.Bool
	// delegatedUntil is the end of the validity that hits have passed on.
	delegatedUntil atomic.Int64

	// Holder.mutex guards the fields below.
	processed, acknowledged uint64
	// The invalidations through settling may be acknowledged from settledAt on.
	settling  uint64
	settledAt time.Duration
	// recentKeys has the hash of each recent invalidation's key, indexed by its number.
	recentKeys [recentInvalidationCount]uint64
}

// mayHaveInvalidated reports whether a processed invalidation above sequence may name key.
func (l *lease) mayHaveInvalidated(key string, sequence uint64) bool {
	if l.processed-sequence > recentInvalidationCount {
		return true
	}
	hash := hashKey(key)
	for number := sequence + 1; number <= l.processed; number++ {
		if l.recentKeys[number%recentInvalidationCount] == hash {
			return true
		}
	}
	return false
}

// Holder is the cached records of one node or client, of type R. It is safe for concurrent use.
type Holder[R comparable] struct {
	id    uint64
	table Table[R]
	// generation rises after bindings are dropped and before a lease is extended.
	generation atomic.Uint64
	observer   atomic.Pointer[Observer]

	mutex      sync.Mutex
	leases     map[cluster.NodeID]*lease
	leaseCount uint64
}

// NewHolder returns a holder with an empty table. id is random and not zero.
func NewHolder[R comparable](id uint64, table Table[R]) *Holder[R] {
	return &Holder[R]{id: id, table: table, leases: make(map[cluster.NodeID]*lease)}
}

// Hit is the result of Holder.Get.
type Hit[R comparable] struct {
	// Record is the cached record. Unless IsFresh, a lookup must confirm it.
	Record  R
	IsFresh bool
	// IsBound says that Record is a binding, whether or not its lease is running.
	IsBound bool
	// Validity is that of object.LookupResult.
	Validity time.Duration
	// RenewFrom, if not zero, is the grantor that the caller must send a renewal
	// to, without waiting for the reply.
	RenewFrom cluster.NodeID
}

// Get answers a read that arrived no later than now (I4). It takes no lock. The
// part of requestedValidity beyond object.DefaultValidity is used up before the
// reader has the result, so a lease that ends within that part gives no hit.
func (h *Holder[R]) Get(now time.Duration, key string, requestedValidity time.Duration) Hit[R] {
	for {
		generation := h.generation.Load()
		entry, _ := h.table.GetIfPresent(key)
		if computeChecksum(entry.Record) != entry.checksum {
			// I9: a damaged record is a miss.
			h.table.Invalidate(key)
			return Hit[R]{}
		}
		l := entry.lease
		// A reader that asks for a validity is refreshing its own, which ends as soon.
		isValid := requestedValidity == 0 && now < entry.validUntil
		hit := Hit[R]{Record: entry.Record, IsFresh: isValid, IsBound: l != nil}
		if l == nil {
			return hit
		}
		expiry := time.Duration(l.expiry.Load())
		if !isValid && expiry-now <= max(requestedValidity, object.DefaultValidity)-object.DefaultValidity {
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
			h.notifyExtension(l)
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
	// NeedsRenewal says that a renewal is due.
	NeedsRenewal bool
}

// NewCall prepares a lookup, renewal or watch that is sent after now (I5).
func (h *Holder[R]) NewCall(now time.Duration, grantor cluster.NodeID) Call {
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
		l.startSettling()
		if now >= l.settledAt {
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
func (h *Holder[R]) AcceptGrant(call *Call, grant *Grant) { h.acceptGrant(call, grant, "", Entry[R]{}) }

// AcceptLookup applies the reply to a lookup of the latest record of key. cached
// is the Hit.Record that the lookup was to confirm. Several keys may share one Grant.
func (h *Holder[R]) AcceptLookup(call *Call, reply *Reply, key string, cached, record R) {
	entry := Entry[R]{Record: record, checksum: computeChecksum(record)}
	if reply.Validity > 0 {
		entry.validUntil = call.SentAt + reply.Validity
	}
	isBound := h.acceptGrant(call, &reply.Grant, key, entry)
	switch {
	case isBound || reply.Validity <= 0 && record == cached:
	case entry == Entry[R]{}:
		h.table.Invalidate(key)
	default:
		h.table.Set(key, entry)
	}
}

func (h *Holder[R]) acceptGrant(call *Call, grant *Grant, key string, offered Entry[R]) (isBound bool) {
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
		h.leaseCount++
		l = &lease{id: h.leaseCount, grantor: call.Grantor, epoch: grant.Epoch}
		h.leases[call.Grantor] = l
	}
	skipped := grant.Sequence - uint64(len(grant.Invalidated))
	if skipped > l.processed {
		return false
	}
	if grant.Sequence > l.processed {
		for index, invalidated := range grant.Invalidated[l.processed-skipped:] {
			l.recentKeys[(l.processed+1+uint64(index))%recentInvalidationCount] = hashKey(invalidated)
			if entry, _ := h.table.GetIfPresent(invalidated); entry.lease == l {
				h.table.Set(invalidated, Entry[R]{Record: entry.Record, checksum: entry.checksum})
			}
			h.notifyInvalidation(invalidated)
		}
		h.generation.Add(1)
		wasSettled := l.acknowledged == l.processed
		l.processed = grant.Sequence
		if wasSettled {
			l.startSettling()
		}
	}
	// H15: a later invalidation that is already processed may be this binding's.
	isBound = grant.IsBound && key != "" && !l.mayHaveInvalidated(key, grant.Sequence)
	if isBound {
		offered.lease = l
		h.table.Set(key, offered)
	}
	if expiry := clock.GetHolderExpiry(call.SentAt, grant.Duration); grant.Duration > 0 && int64(expiry) > l.expiry.Load() {
		previousExpiry := time.Duration(l.expiry.Swap(int64(expiry)))
		l.isRenewedOften.Store(expiry-previousExpiry < grant.Duration/4)
		// A holder whose lookups queue for longer than its lease sends at most three renewals per lease.
		l.renewAt.Store(int64(call.SentAt + max(grant.Duration/3, grant.Duration-max(grant.Duration/4, 2*call.RoundTrip))))
		h.notifyExtension(l)
	}
	return isBound
}
