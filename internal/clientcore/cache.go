package clientcore

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/cachelease"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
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
)

// recordCache answers reads from the client's own memory, under the cache lease of a node
// of its site that runs the key's executor, or else under a validity.
// See journal/client-bindings.md and journal/record-cache.md.
type recordCache struct {
	*cachelease.Cache[*cachedObject]
	pool *pool
	// lastReadTime is coarse, so that few reads write it.
	lastReadTime atomic.Int64
	// An element of misses has the high half of a key's hash, and a time in microseconds.
	misses [missCount]atomic.Uint64
	// readLatency covers the reads with IsShared.
	readLatency    medianLatency
	commitLatency  expiringLatency
	refreshingKeys sync.Map
	refreshBatch   refreshBatch
}

// cachedObject is a record of the cache. Object does not change. It has no layout, whose
// blocks may be collected, and either all of its content or none.
type cachedObject struct {
	Object
	// refresh is nil unless a read with IsShared got a validity.
	refresh *refreshState
}

func (o *cachedObject) getSize() int {
	return int(unsafe.Sizeof(*o)) + len(o.Data) + o.GetExtendedSize()
}

// leaseEnvironment implements cachelease.Environment.
type leaseEnvironment struct {
	clock.System
	pool *pool
}

func (e leaseEnvironment) SendRenewal(call *cachelease.Call, done func(cachelease.Grant)) {
	peer := e.pool.getNodes().grantors[call.Grantor-1].leases
	peer.Go(transport.MethodClientRenew, &call.Renewal, timeouts.ClientLeaseCall, cachelease.DecodeGrant(done))
}

func (e leaseEnvironment) SendWatch(call *cachelease.Call, done func(cachelease.Grant)) {
	peer := e.pool.getNodes().grantors[call.Grantor-1].leases
	peer.Go(transport.MethodClientPollInvalidations, &call.Renewal, timeouts.ClientLeaseCall, cachelease.DecodeGrant(done))
}

func newRecordCache(nodePool *pool, cacheBytes int64) *recordCache {
	if cacheBytes < 0 || !clock.IncludesSuspension {
		return nil
	}
	table := cachelease.NewTable(cacheBytes, (*cachedObject).getSize)
	cache := cachelease.NewCache(rand.Uint64()|1, table, leaseEnvironment{pool: nodePool})
	return &recordCache{Cache: cache, pool: nodePool}
}

// GetCached returns the latest result that the client has kept for key, or nil, and whether
// it answers a read that began before this call. It never blocks. Nobody may change the
// result, whose Data is the whole content or empty. See ReadRequest.IsShared.
func (c *Client) GetCached(key string) (shared *Object, isFresh bool) {
	if c.cache == nil {
		return nil, false
	}
	now := clock.Now()
	hit := c.cache.Get(now, key, 0)
	if hit.Record == nil {
		return nil, false
	}
	refresh := hit.Record.refresh
	if refresh != nil && refresh.isBatched && !hit.IsBound && c.cache.refreshBatch.recordUse(refresh, now) {
		if requests := c.cache.refreshBatch.takeDueRequests(now); len(requests) > 0 {
			// After a failure the next batch has the same keys.
			c.TryReadMany(requests, func([]Object, error) { c.cache.refreshBatch.notifyWaiters() })
		}
	} else if hit.IsFresh && !hit.IsBound && refresh.recordHit(now) {
		c.cache.startRefresh(refresh.request, c.TryReadMany)
	}
	return &hit.Record.Object, hit.IsFresh
}

// startRefresh sends request unless its key is being refreshed. Each reply brings a record that is refreshed
// in turn, so every miss during a refresh would otherwise add another series of refreshes.
func (c *recordCache) startRefresh(request ReadRequest, tryRead func([]ReadRequest, func([]Object, error)) bool) {
	if _, isInFlight := c.refreshingKeys.LoadOrStore(request.Key, nil); isInFlight {
		return
	}
	if !tryRead([]ReadRequest{request}, func([]Object, error) { c.refreshingKeys.Delete(request.Key) }) {
		c.refreshingKeys.Delete(request.Key)
	}
}

// ReserveValidity returns an Object.ValidUntil for version of key without a message, or zero.
// A write of key then waits until that time.
func (c *Client) ReserveValidity(key string, version Version) time.Duration {
	if c.cache == nil {
		return 0
	}
	now := clock.Now()
	switch hit := c.cache.Get(now, key, object.DefaultValidity); {
	case hit.Record == nil || hit.Record.Version != version:
		return 0
	case hit.IsFresh:
		return max(now+hit.Validity, hit.Record.ValidUntil)
	default:
		return hit.Record.ValidUntil
	}
}

// isCurrent reports whether known certainly answers a read that began before this call.
func (c *Client) isCurrent(known *Object) bool {
	cached, isFresh := c.GetCached(known.Key)
	return isFresh && cached.Version == known.Version || known.IsFresh()
}

// readFromMemory answers request with the memory of cached, unless the request is invalid, needs
// a layout, or needs content that is not kept.
func readFromMemory(request *ReadRequest, cached *Object) (result Object, ok bool) {
	isWhole := request.Offset == 0 && request.Length >= cached.Size
	if request.Offset < 0 || request.Length < 0 || (request.Pin || request.IsOptional) && !isWhole {
		return result, false
	}
	result = Object{Key: request.Key, Info: cached.Info}
	result.offset = request.Offset
	result.IsUnchanged = result.Exists() && cached.Version == request.KnownVersion
	if length := min(request.Length, cached.Size-request.Offset); length > 0 && !result.IsUnchanged {
		if !cached.isComplete() {
			return Object{}, false
		}
		result.Data = cached.Data[request.Offset:][:length:length]
	}
	return result, true
}

// tryRead is tryBorrow with a result that the caller owns.
func (c *recordCache) tryRead(fill *cacheFill, request *ReadRequest, now time.Duration) (result Object, isHit bool) {
	result, isHit = c.tryBorrow(fill, request, now)
	result.Data, result.Extended = slices.Clone(result.Data), slices.Clone(result.Extended)
	return result, isHit
}

// tryBorrow answers a request that began by now. Otherwise it sets fill if the key is worth keeping.
func (c *recordCache) tryBorrow(fill *cacheFill, request *ReadRequest, now time.Duration) (result Object, isHit bool) {
	if c == nil || c.pool.isPinned || request.NeedsValidity || request.IsShared {
		return result, false
	}
	interval := now - time.Duration(c.lastReadTime.Load())
	if interval > maxReadInterval/8 {
		c.lastReadTime.Store(int64(now))
	}
	hit := c.Get(now, request.Key, 0)
	cached := hit.Record
	if hit.IsFresh {
		return readFromMemory(request, &cached.Object)
	}
	mayBeWhole := request.Offset == 0 && request.Length > 0 &&
		(cached == nil || cached.Size <= request.Length)
	if !mayBeWhole || request.KnownVersion != 0 || request.IsOptional || interval > maxReadInterval {
		return result, false
	}
	// Many keys are read only once, and keeping them would cost both ends memory and time.
	missInterval := c.recordMiss(request.Key, now)
	if missInterval != firstMiss || cached != nil {
		// A kept key misses only once its last validity has ended.
		isHot := missInterval < object.DefaultValidity/2 || cached != nil && missInterval < object.DefaultValidity*3/2
		*fill = cacheFill{policy: clientwire.BindIfIdle, isWorthValidity: isHot, cached: cached}
	}
	return result, false
}

func (c *recordCache) isFresh(key string) bool { return c.Get(clock.Now(), key, 0).IsFresh }

// recordMiss returns the time since the previous miss of key, modulo 71 minutes, or firstMiss.
func (c *recordCache) recordMiss(key string, now time.Duration) time.Duration {
	hash, microseconds := xxh3.HashString(key), uint32(now.Microseconds())
	previous := c.misses[hash%missCount].Swap(hash&^math.MaxUint32 | uint64(microseconds))
	if previous>>32 != hash>>32 {
		return firstMiss
	}
	return time.Duration(microseconds-uint32(previous)) * time.Microsecond
}
