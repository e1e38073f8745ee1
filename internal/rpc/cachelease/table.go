package cachelease

import (
	"sync"
	"sync/atomic"
)

const (
	// entryOverheadBytes is a table's memory for one key.
	entryOverheadBytes = 128
	// Each of segmentCount hash tables grows by itself, so that no insertion copies many entries.
	segmentCount, minBucketCount = 256, 4
	// Hits stop counting at maxHitCount, and from then on write nothing.
	maxHitCount = 15
	// An eviction takes the entry with the fewest hits among about sampleSize.
	sampleSize = 8
	// One in agingInterval passes of the hand halves the hit counts.
	agingInterval = 32
)

// MemoryTable is a Table whose hits take no lock and start no goroutine. A hand passes over the entries, and
// evicts the least frequently used of each few. See journal/read-path.md.
//
// Invariant: GetIfPresent misses a key only if it was absent at some time during the call. A Holder
// would otherwise skip an invalidation.
type MemoryTable[R comparable] struct {
	segments      [segmentCount]atomic.Pointer[tableSegment[R]]
	maxBytes      int64
	getRecordSize func(R) int

	mutex                              sync.Mutex
	byteCount                          int64
	handSegment, handBucket, passCount int
}

// tableSegment is replaced when it grows. The number of buckets is a power of two.
type tableSegment[R comparable] struct {
	buckets []atomic.Pointer[tableNode[R]]
	// nodeCount is guarded by MemoryTable.mutex.
	nodeCount int
}

// tableNode changes only in hitCount and next. A removed node keeps its next for the readers that are at it.
type tableNode[R comparable] struct {
	hash     uint64
	next     atomic.Pointer[tableNode[R]]
	key      string
	entry    Entry[R]
	hitCount atomic.Int32
	size     int32
}

// NewTable returns a table that holds about maxBytes.
func NewTable[R comparable](maxBytes int64, getRecordSize func(R) int) *MemoryTable[R] {
	return &MemoryTable[R]{maxBytes: maxBytes, getRecordSize: getRecordSize}
}

func (s *tableSegment[R]) getBucket(hash uint64) *atomic.Pointer[tableNode[R]] {
	return &s.buckets[hash/segmentCount&uint64(len(s.buckets)-1)]
}

// findNode returns the node of key, or nil, and the link that leads to it. s may be nil.
func (s *tableSegment[R]) findNode(hash uint64, key string) (*tableNode[R], *atomic.Pointer[tableNode[R]]) {
	if s == nil {
		return nil, nil
	}
	for link := s.getBucket(hash); ; {
		node := link.Load()
		if node == nil || node.hash == hash && node.key == key {
			return node, link
		}
		link = &node.next
	}
}

// GetIfPresent implements Table.
func (t *MemoryTable[R]) GetIfPresent(key string) (Entry[R], bool) {
	hash := hashKey(key)
	node, _ := t.segments[hash%segmentCount].Load().findNode(hash, key)
	if node == nil {
		return Entry[R]{}, false
	}
	if node.hitCount.Load() < maxHitCount {
		node.hitCount.Add(1)
	}
	return node.entry, true
}

// Set implements Table.
func (t *MemoryTable[R]) Set(key string, entry Entry[R]) {
	size := int64(entryOverheadBytes + len(key) + t.getRecordSize(entry.Record))
	if size > t.maxBytes {
		t.Invalidate(key)
		return
	}
	added := &tableNode[R]{hash: hashKey(key), key: key, entry: entry, size: int32(size)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	segment := t.reserveSegment(added.hash)
	previous, link := segment.findNode(added.hash, key)
	if previous != nil {
		added.next.Store(previous.next.Load())
		added.hitCount.Store(previous.hitCount.Load())
		t.byteCount -= int64(previous.size)
	} else {
		segment.nodeCount++
	}
	link.Store(added)
	for t.byteCount += size; t.byteCount > t.maxBytes; {
		victim := t.selectVictim(added)
		t.removeNode(victim.hash, victim.key)
	}
}

// reserveSegment returns the segment of hash, with room for another node.
func (t *MemoryTable[R]) reserveSegment(hash uint64) *tableSegment[R] {
	var previous tableSegment[R]
	if segment := t.segments[hash%segmentCount].Load(); segment != nil {
		if segment.nodeCount < len(segment.buckets) {
			return segment
		}
		previous = *segment
	}
	grown := &tableSegment[R]{make([]atomic.Pointer[tableNode[R]], max(2*len(previous.buckets), minBucketCount)), previous.nodeCount}
	for index := range previous.buckets {
		for node := previous.buckets[index].Load(); node != nil; node = node.next.Load() {
			// Relinking node would divert a reader from the rest of its chain.
			moved, bucket := &tableNode[R]{hash: node.hash, key: node.key, entry: node.entry, size: node.size}, grown.getBucket(node.hash)
			moved.hitCount.Store(node.hitCount.Load())
			moved.next.Store(bucket.Swap(moved))
		}
	}
	t.segments[hash%segmentCount].Store(grown)
	return grown
}

// selectVictim advances the hand. The table must have a node other than spared.
func (t *MemoryTable[R]) selectVictim(spared *tableNode[R]) (victim *tableNode[R]) {
	var lowestCount int32
	for examinedCount := 0; victim == nil || examinedCount < sampleSize; {
		segment := t.segments[t.handSegment].Load()
		if segment == nil || t.handBucket >= len(segment.buckets) {
			t.handSegment, t.handBucket = (t.handSegment+1)%segmentCount, 0
			if t.handSegment == 0 {
				t.passCount++
			}
			continue
		}
		for node := segment.buckets[t.handBucket].Load(); node != nil; node = node.next.Load() {
			count := node.hitCount.Load()
			if node != spared && (victim == nil || count < lowestCount) {
				victim, lowestCount = node, count
			}
			if t.passCount%agingInterval == 0 {
				node.hitCount.Store(count / 2)
			}
			examinedCount++
		}
		t.handBucket++
	}
	return victim
}

func (t *MemoryTable[R]) removeNode(hash uint64, key string) {
	segment := t.segments[hash%segmentCount].Load()
	if node, link := segment.findNode(hash, key); node != nil {
		link.Store(node.next.Load())
		segment.nodeCount--
		t.byteCount -= int64(node.size)
	}
}

// Invalidate implements Table.
func (t *MemoryTable[R]) Invalidate(key string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeNode(hashKey(key), key)
}

// InvalidateAll empties the table.
func (t *MemoryTable[R]) InvalidateAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.segments {
		t.segments[index].Store(nil)
	}
	t.byteCount = 0
}
