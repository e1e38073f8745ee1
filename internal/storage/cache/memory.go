package cache

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	// entryOverhead estimates the heap bytes of an entry apart from its data.
	entryOverhead = 160
	// From the first bulk segment on, the stream buffer has 1/streamBufferShare of
	// the limit, and reused bulk segments at least 1/minBulkShare.
	streamBufferShare, minBulkShare = 8, 32
	maxStreamBufferSize             = 256 << 20
	// streamEnlargementTime spans the period between two pauses of the disk tier.
	streamEnlargementTime = 3 * writePause
)

// memoryCache is the memory tier. Small segments are admitted by frequency
// (W-TinyLFU). Bulk segments are kept apart, because frequency alone lets one of
// them displace dozens of small ones. They pass through a FIFO stream buffer, where
// a prefetched segment stays although nobody has read it yet, and where the
// consecutive small reads of a scan do not count as popularity. Those that are read
// again compete by frequency for the space that small segments leave.
type memoryCache struct {
	limit, streamLimit int64
	// small and bulk are nil if the tier is disabled.
	small, bulk *otter.Cache[blockstore.Range, segment]
	hasBulk     atomic.Bool

	mutex       sync.RWMutex
	bulkLimit   int64
	stream      map[blockstore.Range]segment
	streamOrder []blockstore.Range
	streamBytes int64
	// Before enlargedUntil the stream buffer also has half of the reused bulk segments' space.
	enlargedUntil time.Time
}

func getWeight(r blockstore.Range) int64 { return int64(r.Length) + entryOverhead }

func newMemoryCache(limit int64) *memoryCache {
	m := &memoryCache{limit: limit, streamLimit: min(limit/streamBufferShare, maxStreamBufferSize), stream: make(map[blockstore.Range]segment)}
	if limit > 0 {
		options := &otter.Options[blockstore.Range, segment]{
			MaximumWeight: uint64(limit),
			Weigher:       func(r blockstore.Range, _ segment) uint32 { return uint32(getWeight(r)) },
			// Eviction on the inserting goroutine keeps the limit, and saves a handoff.
			Executor: func(task func()) { task() },
		}
		m.small, m.bulk, m.bulkLimit = otter.Must(options), otter.Must(options), limit
	}
	return m
}

func (m *memoryCache) getStreamed(r blockstore.Range) (segment, bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	content, found := m.stream[r]
	return content, found
}

func (m *memoryCache) get(key segmentKey) (segment, bool) {
	if m.limit <= 0 {
		return segment{}, false
	}
	if !key.isBulk {
		return m.small.GetIfPresent(key.Range)
	}
	if content, found := m.getStreamed(key.Range); found {
		return content, true
	}
	return m.bulk.GetIfPresent(key.Range)
}

// contains does not count as a use.
func (m *memoryCache) contains(key segmentKey) (found bool) {
	if m.limit <= 0 {
		return false
	}
	if !key.isBulk {
		_, found = m.small.GetEntryQuietly(key.Range)
	} else {
		_, found = m.getStreamed(key.Range)
		if !found {
			_, found = m.bulk.GetEntryQuietly(key.Range)
		}
	}
	return found
}

// put adds a segment. isReused says that this site has read it before.
func (m *memoryCache) put(key segmentKey, content segment, isReused bool) {
	if m.limit <= 0 {
		return
	}
	if !key.isBulk {
		m.small.SetIfAbsent(key.Range, content)
		if !m.hasBulk.Load() {
			return
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	streamLimit := m.divideLimit()
	defer m.trimStreamBuffer(streamLimit)
	if _, found := m.stream[key.Range]; found || !key.isBulk {
		return
	}
	if isReused {
		m.bulk.SetIfAbsent(key.Range, content)
	}
	m.stream[key.Range], m.streamOrder = content, append(m.streamOrder, key.Range)
	m.streamBytes += getWeight(key.Range)
}

func (m *memoryCache) trimStreamBuffer(streamLimit int64) {
	for ; m.streamBytes > streamLimit; m.streamOrder = m.streamOrder[1:] {
		delete(m.stream, m.streamOrder[0])
		m.streamBytes -= getWeight(m.streamOrder[0])
	}
}

// enlargeStreamBuffer keeps more new bulk segments while the disk tier, which
// otherwise serves their second read, takes none.
func (m *memoryCache) enlargeStreamBuffer() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.enlargedUntil = time.Now().Add(streamEnlargementTime)
}

// divideLimit gives bulk segments what small ones leave. The bulk limit moves in
// steps, because each change restarts otter's tuning of its admission window.
func (m *memoryCache) divideLimit() (streamLimit int64) {
	step := max(1, m.limit/minBulkShare)
	if !m.hasBulk.Swap(true) {
		m.small.SetMaximum(uint64(m.limit - m.streamLimit - step))
	}
	streamLimit = m.streamLimit
	bulkLimit := max(0, m.limit-streamLimit-int64(m.small.WeightedSize())) / step * step
	if time.Now().Before(m.enlargedUntil) {
		bulkLimit /= 2
		streamLimit += bulkLimit
	}
	if bulkLimit != m.bulkLimit {
		m.bulkLimit = bulkLimit
		m.bulk.SetMaximum(uint64(bulkLimit))
	}
	return streamLimit
}

func (m *memoryCache) getSize() int64 {
	if m.limit <= 0 {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.small.CleanUp()
	m.bulk.CleanUp()
	return int64(m.small.WeightedSize()+m.bulk.WeightedSize()) + m.streamBytes
}

func (m *memoryCache) clear() {
	if m.limit <= 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.small.InvalidateAll()
	m.bulk.InvalidateAll()
	clear(m.stream)
	m.streamOrder, m.streamBytes = nil, 0
	m.hasBulk.Store(false)
	m.small.SetMaximum(uint64(m.limit))
}
