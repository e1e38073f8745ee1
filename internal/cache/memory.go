package cache

import (
	"sync"

	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/blockstore"
)

const (
	// entryOverhead estimates the heap bytes of an entry apart from its data.
	entryOverhead = 160
	// The stream buffer takes 1/streamBufferShare of the memory limit.
	streamBufferShare   = 8
	maxStreamBufferSize = 256 << 20
)

// memoryCache is the memory tier. Its main part admits by frequency (W-TinyLFU).
// Bulk segments pass through a small FIFO stream buffer instead: a scan in small
// reads touches each segment many times in a row, which would look like
// popularity, and a prefetched segment must stay although nobody has read it yet.
type memoryCache struct {
	// main is nil if the tier is disabled.
	main        *otter.Cache[blockstore.Range, segment]
	streamLimit int64

	mutex       sync.RWMutex
	stream      map[blockstore.Range]segment
	streamOrder []blockstore.Range
	streamBytes int64
}

func getWeight(r blockstore.Range) int64 { return int64(r.Length) + entryOverhead }

func newMemoryCache(limit int64) *memoryCache {
	m := &memoryCache{stream: make(map[blockstore.Range]segment), streamLimit: min(limit/streamBufferShare, maxStreamBufferSize)}
	if limit > 0 {
		m.main = otter.Must(&otter.Options[blockstore.Range, segment]{
			MaximumWeight: uint64(limit - m.streamLimit),
			Weigher:       func(r blockstore.Range, _ segment) uint32 { return uint32(getWeight(r)) },
			// Eviction on the inserting goroutine keeps the limit, and saves a handoff.
			Executor: func(task func()) { task() },
		})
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
	if m.main == nil {
		return segment{}, false
	}
	if key.isBulk {
		if content, found := m.getStreamed(key.Range); found {
			return content, true
		}
	}
	return m.main.GetIfPresent(key.Range)
}

// contains does not count as a use.
func (m *memoryCache) contains(r blockstore.Range) bool {
	_, found := m.getStreamed(r)
	if !found && m.main != nil {
		_, found = m.main.GetEntryQuietly(r)
	}
	return found
}

// put adds a segment. isReused says that this site has read it before.
func (m *memoryCache) put(key segmentKey, content segment, isReused bool) {
	if m.main == nil {
		return
	}
	if !key.isBulk || isReused {
		m.main.SetIfAbsent(key.Range, content)
	}
	if !key.isBulk {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, found := m.stream[key.Range]; found {
		return
	}
	m.stream[key.Range], m.streamOrder = content, append(m.streamOrder, key.Range)
	for m.streamBytes += getWeight(key.Range); m.streamBytes > m.streamLimit; m.streamOrder = m.streamOrder[1:] {
		delete(m.stream, m.streamOrder[0])
		m.streamBytes -= getWeight(m.streamOrder[0])
	}
}

func (m *memoryCache) getSize() int64 {
	if m.main == nil {
		return 0
	}
	m.main.CleanUp()
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return int64(m.main.WeightedSize()) + m.streamBytes
}

func (m *memoryCache) clear() {
	if m.main != nil {
		m.main.InvalidateAll()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.stream)
	m.streamOrder, m.streamBytes = nil, 0
}
