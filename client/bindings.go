package client

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/binding"
	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/object"
)

// DefaultCacheBytes is the default of Config.CacheBytes.
const DefaultCacheBytes = 128 << 20

const (
	// maxReadInterval is the longest pause between reads at which a client still asks
	// for bindings. With longer ones its leases would end between the reads.
	maxReadInterval = 2 * time.Millisecond
	// missCount is about the number of misses within which a key must recur to be kept.
	missCount = 1 << 16
	firstMiss = time.Duration(math.MaxInt64)
	// With minQueuedReads in flight to a node, a read's reply may be too late to renew the lease.
	minQueuedReads = 32
	// entryOverheadBytes is the table's memory for one key.
	entryOverheadBytes = 128
)

// bindings answers reads of small objects from the client's own memory, under the
// cache lease of a node of its site that runs the key's executor, or else under a
// validity. Each record has its whole content inline.
// See journal/client-bindings.md.
type bindings struct {
	pool   *pool
	holder *binding.Holder
	// lastReadTime is coarse, so that few reads write it.
	lastReadTime atomic.Int64
	// An element of misses has the high half of a key's hash, and a time in microseconds.
	misses [missCount]atomic.Uint64
}

func newBindings(nodePool *pool, cacheBytes int64) *bindings {
	if cacheBytes < 0 || nodePool.isPinned {
		return nil
	}
	table := otter.Must(&otter.Options[string, binding.Entry]{
		MaximumWeight: uint64(cacheBytes),
		Weigher: func(key string, entry binding.Entry) uint32 {
			return uint32(entryOverheadBytes + len(key) + entry.Record.GetMemorySize())
		},
	})
	return &bindings{pool: nodePool, holder: binding.NewHolder(rand.Uint64()|1, table)}
}

// copyRecord returns a record that shares no memory with result.
func copyRecord(result *clientwire.Result) *object.Record {
	record := object.NewSingleExtentRecord()
	record.Info = result.Info
	record.Extended = slices.Clone(result.Info.Extended)
	record.Value = append(record.Value, object.Extent{Length: result.Info.Size, Data: slices.Clone(result.Data)})
	return record
}

func getContent(record *object.Record) []byte { return record.Value[0].Data }

// readFromMemory answers request with copies of info and of a range of the whole
// content, unless the request is invalid or needs a layout.
func readFromMemory(request *ReadRequest, info *Info, content []byte) (result Object, ok bool) {
	isWhole := request.Offset == 0 && request.Length >= info.Size
	if request.Offset < 0 || request.Length < 0 || (request.Pin || request.IsOptional) && !isWhole {
		return result, false
	}
	result = Object{Key: request.Key, Info: *info, offset: request.Offset}
	result.Extended, result.IsUnchanged = slices.Clone(info.Extended), result.Exists() && info.Version == request.KnownVersion
	if length := min(request.Length, info.Size-request.Offset); length > 0 && !result.IsUnchanged {
		result.Data = slices.Clone(content[request.Offset:][:length])
	}
	return result, true
}

// boundRead is a read that may ask for a lease. The zero value asks for none.
type boundRead struct {
	bindings *bindings
	// cached, if not nil, is the record that the read is to confirm.
	cached *object.Record
	// missInterval is the time since the key's previous miss.
	missInterval time.Duration
	call         binding.Call
}

// tryRead answers a request that began by now. Otherwise it sets read if the key
// is worth keeping.
func (b *bindings) tryRead(read *boundRead, request *ReadRequest, now time.Duration) (result Object, isHit bool) {
	if b == nil {
		return result, false
	}
	interval := now - time.Duration(b.lastReadTime.Load())
	if interval > maxReadInterval/8 {
		b.lastReadTime.Store(int64(now))
	}
	hit := b.holder.Get(now, request.Key, 0)
	if hit.RenewFrom != 0 {
		b.pool.endpoints[hit.RenewFrom-1].grantor.startRenewal(b.holder)
	}
	switch {
	case hit.IsFresh && hit.Record == nil:
		return readFromMemory(request, new(Info), nil)
	case hit.IsFresh:
		return readFromMemory(request, &hit.Record.Info, getContent(hit.Record))
	}
	mayBeWhole := request.Offset == 0 && request.Length > 0 && (hit.Record == nil || request.Length >= hit.Record.Size)
	if mayBeWhole && request.KnownVersion == 0 && !request.IsOptional && interval <= maxReadInterval {
		// Many keys are read only once, and keeping them would cost both ends memory and time.
		if missInterval := b.recordMiss(request.Key, now); missInterval != firstMiss || hit.Record != nil {
			*read = boundRead{bindings: b, cached: hit.Record, missInterval: missInterval}
		}
	}
	return result, false
}

// recordMiss returns the time since the previous miss of key, modulo 71 minutes, or firstMiss.
func (b *bindings) recordMiss(key string, now time.Duration) time.Duration {
	hash, microseconds := xxh3.HashString(key), uint32(now.Microseconds())
	previous := b.misses[hash%missCount].Swap(hash&^math.MaxUint32 | uint64(microseconds))
	if previous>>32 != hash>>32 {
		return firstMiss
	}
	return time.Duration(microseconds-uint32(previous)) * time.Microsecond
}

// isHot reports whether the key is read often enough to be worth a validity, which
// delays its writes. A kept key misses only once its last validity has ended.
func (read *boundRead) isHot() bool {
	return read.missInterval < object.DefaultValidity/2 || read.cached != nil && read.missInterval < object.DefaultValidity*3/2
}

// prepare makes r ask for a binding if its node can grant one, or else for the
// validity of a hot key.
func (read *boundRead) prepare(r *readCall) {
	b, wire := read.bindings, &r.reads[0]
	if b == nil {
		return
	}
	e := b.pool.chooseReadEndpoint(wire.Key, nil, false)
	switch r.firstChoice = e; {
	case e != nil && e.Site == b.pool.site && e.runsExecutor(wire.Key) && !e.grantor.isSuspended(r.startTime):
		read.call = b.holder.NewCall(r.startTime, e.grantor.id)
		if read.call.NeedsRenewal && e.windows[trafficRead].GetInFlight() >= minQueuedReads {
			e.grantor.startRenewal(b.holder)
		}
	case read.isHot():
		read.call.SentAt, wire.RequestedValidity = r.startTime, object.DefaultValidity
	default:
		read.bindings = nil
		return
	}
	r.request.Renewal, wire.KnownVersion = read.call.Renewal, read.cached.GetVersion()
}

// acceptReply completes the result of r with the cached content if that is
// unchanged, and keeps the result.
func (read *boundRead) acceptReply(r *readCall) {
	b, result := read.bindings, &r.reply.Results[0]
	if b == nil {
		return
	}
	leases := binding.Reply{Grant: r.reply.Grant, Validity: result.Validity}
	var record *object.Record
	switch {
	case result.Info.Version == 0:
	case result.Info.Version == read.cached.GetVersion():
		record, result.Data = read.cached, slices.Clone(getContent(read.cached))
	case result.Info.Size <= clientwire.MaxBoundSize && int64(len(result.Data)) == result.Info.Size:
		record = copyRecord(result)
	default:
		// The object exists but is not kept. Under a lease, a nil record would mean that it is absent.
		leases.IsBound, leases.Validity = false, 0
	}
	// After a failover the grant is that of a node whose session the call does not describe.
	if r.target != r.firstChoice {
		leases.Grant = binding.Grant{}
	}
	b.holder.AcceptLookup(&read.call, &leases, strings.Clone(r.reads[0].Key), read.cached, record)
	// Reads that queue cannot keep the lease, and without it still more of them would queue.
	if r.target.grantor.acceptLease(b.holder, &read.call, &leases.Grant) {
		r.target.grantor.startRenewal(b.holder)
	}
}
