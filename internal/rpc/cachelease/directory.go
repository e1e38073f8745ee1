package cachelease

import (
	"container/list"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// NoLimit is the receipt limit while no write waits for a lease.
const NoLimit = object.Timestamp(math.MaxUint64)

// Client stands for the node of a holder in a client. A client's invalidations are
// always pushed, so it normally delays a receipt by one round trip inside its site.
const Client cluster.NodeID = 0

// The memory of an entry apart from its key, and of each of its holders.
const entrySize, holderSize = 200, 32

// maxSeparateBarriers bounds the work of GetReceiptLimit after a large transaction.
const maxSeparateBarriers = 256

// Config configures a Directory. The zero value grants nothing.
type Config struct {
	// LeaseDuration is the length of a cache lease on a fast network. If zero, no key is bound.
	LeaseDuration time.Duration
	// IsPushed asks holders to watch for invalidations, which a long lease needs.
	IsPushed bool
	// ClientLeaseDuration is LeaseDuration for a Client.
	ClientLeaseDuration time.Duration
	// Validity is the longest lease on one key, at most object.MaxValidity.
	Validity time.Duration
	// MaxSize bounds the memory of the bindings in bytes.
	MaxSize int
	// SlotCount is the size of the table that holds validities.
	SlotCount int
	// MaxLeaseDuration is how far a lease grows with its round trip. At a high write rate
	// nearly every receipt waits for a lease or its acknowledgement. See journal/lease-length.md.
	MaxLeaseDuration time.Duration
	// MaxDelay bounds the validity of a key that is frequently written. If zero, Validity is the
	// only bound. See journal/read-routing.md.
	MaxDelay time.Duration
}

// Source is the process's view of the log.
type Source interface {
	// IsSettled reports whether the process may answer reads of key, record is
	// its stable record, and no later one is applied or pending (H13, H19). Each
	// change that it does not see yet must reach Directory.Invalidate afterwards.
	IsSettled(key string, record *object.Record) bool
	// ReleaseReceipts says that an acknowledgement may have raised the receipt
	// limit. Only Grant, Renew and Watch call it.
	ReleaseReceipts()
}

// Statistics counts the work of a Directory since its start.
type Statistics struct {
	// LookupCount counts the lookups that were given a binding. Each causes at
	// most one invalidation.
	LookupCount, InvalidationCount, RenewalCount int64
	// HeldCount counts the timestamps whose receipt a validity or a node has held back.
	HeldCount int64
	// Size is the current memory of the bindings in bytes.
	Size int
}

// revocation is a binding whose holder may use it until it acknowledges
// invalidation number sequence or its lease ends (H17).
type revocation struct {
	session  *session
	sequence uint64
	until    time.Duration
	// heldAt is the first timestamp that waits, or NoLimit. A write does not wait for holders that
	// were recorded after its receipt, since they got no binding (H13). It could wait for ever.
	heldAt object.Timestamp
}

// entry stays in the directory while it has revocations, because streams arrive
// out of timestamp order and an earlier write must wait for them too.
type entry struct {
	key     string
	holders []*session
	// isAbsent says that a holder was told that the key does not exist.
	isAbsent bool
	// position is in Directory.bound, or nil without holders.
	position    *list.Element
	revocations []revocation
}

// receiptBarrier keeps the receipts from timestamp on back until a time.
type receiptBarrier struct {
	timestamp object.Timestamp
	until     time.Duration
}

// Directory is the grantor in one metadata process. It is safe for concurrent use.
type Directory struct {
	config       Config
	source       Source
	slots        []slot
	rosterExpiry atomic.Int64

	mutex    sync.Mutex
	sessions map[sessionKey]*session
	entries  map[string]*entry
	// bound lists the entries with holders, oldest first, and revoking those with revocations.
	bound      list.List
	revoking   []*entry
	barriers   []receiptBarrier
	notified   []*session
	isReleased bool
	lastEpoch  uint64
	// lastExpiry is the end of the latest lease of any session.
	lastExpiry, nextSweepAt time.Duration
	statistics              Statistics
	// lastHeld is the last timestamp that counts in Statistics.HeldCount.
	lastHeld object.Timestamp
}

// NewDirectory returns an empty directory. incarnation is random, so that no
// other start of the process uses the same epochs (H18).
func NewDirectory(config Config, source Source, incarnation uint64) *Directory {
	d := &Directory{
		config: config, source: source, lastEpoch: incarnation >> 1,
		sessions: make(map[sessionKey]*session), entries: make(map[string]*entry),
	}
	d.slots = make([]slot, max(1, config.SlotCount))
	return d
}

// SetRosterExpiry sets the time after which writes may become visible without
// this process's receipt. No lease that it grants runs past it.
func (d *Directory) SetRosterExpiry(expiry time.Duration) { d.rosterExpiry.Store(int64(expiry)) }

// Grant returns the leases that go with record, which a linearizable read of key
// has found for node. The request arrived no later than arrivedAt.
//
// It registers a lease first and then checks the key. Invalidate runs after the
// key is marked as pending, so at least one of the two sees the other (H15).
func (d *Directory) Grant(arrivedAt, now time.Duration, node cluster.NodeID, key string, record *object.Record, request *Request) (reply Reply) {
	if request.Holder != 0 && d.getLeaseDuration(node, 0) > 0 {
		reply.Grant = d.bindKey(now, node, key, record == nil, &request.Renewal)
	}
	reply.Wait = now - arrivedAt
	if request.RequestedValidity > 0 && d.config.Validity > 0 {
		until := d.grantValidity(now, d.getSlot(hashKey(key), record == nil), request.RequestedValidity)
		reply.Validity = getValidity(until - arrivedAt)
	}
	if (reply.IsBound || reply.Validity > 0) && !d.source.IsSettled(key, record) {
		reply.IsBound, reply.Validity = false, 0
	}
	return reply
}

func (d *Directory) bindKey(now time.Duration, node cluster.NodeID, key string, isAbsent bool, renewal *Renewal) Grant {
	d.mutex.Lock()
	defer d.unlock()
	// An eviction frees its memory only when its leases have ended, so it starts early.
	for count := 0; count < 2 && d.statistics.Size > d.config.MaxSize-d.config.MaxSize/8 && d.bound.Len() > 0; count++ {
		oldest, _ := d.bound.Front().Value.(*entry)
		d.revokeEntry(now, oldest)
	}
	s := d.getSession(now, node, renewal)
	if s == nil {
		return Grant{}
	}
	grant := d.renewLease(now, s)
	if d.statistics.Size+entrySize+len(key)+holderSize > d.config.MaxSize {
		return grant
	}
	e := d.entries[key]
	if e == nil {
		e = &entry{key: key}
		d.entries[key] = e
		d.statistics.Size += entrySize + len(key)
	}
	if e.position == nil {
		e.position = d.bound.PushBack(e)
	}
	if !slices.Contains(e.holders, s) {
		e.holders = append(e.holders, s)
		d.statistics.Size += holderSize
	}
	e.isAbsent, grant.IsBound = e.isAbsent || isAbsent, true
	d.statistics.LookupCount++
	return grant
}

// revokeEntry queues an invalidation for each holder of e and forgets them.
func (d *Directory) revokeEntry(now time.Duration, e *entry) {
	if e.position == nil {
		return
	}
	wasRevoking := len(e.revocations) > 0
	for _, s := range e.holders {
		// A closed session acknowledges nothing, so it never reaches this number.
		sequence := s.sequence + 1
		if !s.isClosed {
			d.queueInvalidation(now, s, e.key)
		}
		if s.expiry > now {
			e.revocations = append(e.revocations, revocation{s, sequence, s.expiry, NoLimit})
		} else {
			d.statistics.Size -= holderSize
		}
	}
	d.bound.Remove(e.position)
	e.holders, e.position = nil, nil
	if !wasRevoking && !d.releaseEntry(e) {
		d.revoking = append(d.revoking, e)
	}
}

// releaseEntry reports whether e has no revocations, and deletes it if it is unused.
func (d *Directory) releaseEntry(e *entry) bool {
	if len(e.revocations) > 0 {
		return false
	}
	if e.position == nil {
		delete(d.entries, e.key)
		d.statistics.Size -= entrySize + len(e.key)
	}
	return true
}

// Invalidate handles the changes of the batch at timestamp, committed or not.
// The process calls it after Source sees them and before GetReceiptLimit (H13).
func (d *Directory) Invalidate(now time.Duration, timestamp object.Timestamp, changes []Change) {
	d.mutex.Lock()
	defer d.unlock()
	for _, change := range changes {
		e := d.entries[change.Key]
		if e != nil && change.Kind == ChangeParent && !e.isAbsent {
			e = nil
		}
		if e != nil {
			d.revokeEntry(now, e)
		}
		if change.Kind == ChangeLayout {
			continue
		}
		for index := 0; e != nil && index < len(e.revocations); index++ {
			e.revocations[index].heldAt = min(e.revocations[index].heldAt, timestamp)
		}
		hash := hashKey(change.Key)
		for _, isAbsent := range [...]bool{true, false} {
			if isAbsent || change.Kind == ChangeVersion {
				s := d.getSlot(hash, isAbsent)
				if leasedUntil := time.Duration(s.leasedUntil.Load()); leasedUntil > now {
					d.addBarrier(receiptBarrier{timestamp, leasedUntil})
				}
				s.recordWrite(now)
			}
		}
	}
}

// addBarrier merges the holds of one timestamp once there are many.
func (d *Directory) addBarrier(added receiptBarrier) {
	if last := len(d.barriers) - 1; last >= maxSeparateBarriers && d.barriers[last].timestamp == added.timestamp {
		d.barriers[last].until = max(d.barriers[last].until, added.until)
		return
	}
	d.barriers = append(d.barriers, added)
}

// Reset ends every session, when Invalidate may miss changes from now on. All
// receipts then wait for the leases that are running (H17, H18). The caller reads
// now after Source has stopped answering for the affected keys.
func (d *Directory) Reset(now time.Duration) {
	d.mutex.Lock()
	defer d.unlock()
	for _, s := range d.sessions {
		d.closeSession(s)
	}
	slices.SortFunc(d.notified, func(a, b *session) int { return int(a.epoch - b.epoch) })
	until := max(now, d.lastExpiry)
	for index := range d.slots {
		until = max(until, time.Duration(d.slots[index].leasedUntil.Load()))
	}
	d.barriers = append(d.barriers, receiptBarrier{timestamp: 1, until: until})
	d.entries, d.revoking, d.statistics.Size = make(map[string]*entry), nil, 0
	d.bound.Init()
}

// GetReceiptLimit returns the highest timestamp whose receipt the process may
// report now, or NoLimit, and the time at which that may rise, or zero. received
// is the timestamp through which it has all streams: a higher limit delays nothing.
func (d *Directory) GetReceiptLimit(now time.Duration, received object.Timestamp) (limit object.Timestamp, releaseAt time.Duration) {
	d.mutex.Lock()
	defer d.unlock()
	d.closeIdleSessions(now)
	first, isHeld := receiptBarrier{timestamp: NoLimit}, false
	include := func(h receiptBarrier) {
		if h.timestamp < first.timestamp || h.timestamp == first.timestamp && h.until > first.until {
			first = h
		}
	}
	d.barriers = slices.DeleteFunc(d.barriers, func(h receiptBarrier) bool { return now >= h.until })
	for _, h := range d.barriers {
		isHeld = isHeld || h.timestamp <= received
		include(h)
	}
	d.revoking = slices.DeleteFunc(d.revoking, func(e *entry) bool {
		count := len(e.revocations)
		e.revocations = slices.DeleteFunc(e.revocations, func(r revocation) bool { return now >= r.until || r.session.acknowledged >= r.sequence })
		d.statistics.Size -= (count - len(e.revocations)) * holderSize
		for _, r := range e.revocations {
			include(receiptBarrier{timestamp: r.heldAt, until: r.until})
			isHeld = isHeld || r.heldAt <= received && r.session.node != Client
		}
		return d.releaseEntry(e)
	})
	if isHeld && received != d.lastHeld {
		d.lastHeld = received
		d.statistics.HeldCount++
	}
	if first.timestamp == NoLimit {
		return NoLimit, 0
	}
	return first.timestamp - 1, first.until
}

// GetHolders returns the nodes that were given a binding of key since its last
// change. A node may have dropped its binding to make room.
func (d *Directory) GetHolders(key string) (nodes []cluster.NodeID) {
	d.mutex.Lock()
	defer d.unlock()
	if e := d.entries[key]; e != nil {
		for _, s := range e.holders {
			if !s.isClosed && s.node != Client {
				nodes = append(nodes, s.node)
			}
		}
	}
	return nodes
}

// GetStatistics returns the current counts.
func (d *Directory) GetStatistics() Statistics {
	d.mutex.Lock()
	defer d.unlock()
	return d.statistics
}
