package executor

import (
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/object"
)

// gap says that no object lies strictly between prefix and end at timestamp. A consumer of
// a queue deletes the first keys of a prefix and lists again. Without a gap each listing
// would pass every tombstone so far, in memory or in the store.
type gap struct {
	prefix, end string
	timestamp   object.Timestamp
	// seen must be stable before a client sees the gap.
	seen object.Timestamp
}

// gapCache holds the gaps of recently listed prefixes, by hash.
type gapCache [64]atomic.Pointer[gap]

func (c *gapCache) getSlot(prefix string) *atomic.Pointer[gap] {
	return &c[xxh3.HashString(prefix)%uint64(len(c))]
}

// maxGapAge bounds the journal that findGap reads.
const maxGapAge = time.Second

// findGap returns a gap of prefix at the applied timestamp at, which may be empty.
func (e *Executor) findGap(prefix string, at object.Timestamp) gap {
	cached := e.gaps.getSlot(prefix).Load()
	if cached == nil || cached.prefix != prefix || at < cached.timestamp || at > cached.timestamp.Add(maxGapAge) {
		return gap{prefix: prefix, end: prefix + "\x00", timestamp: at}
	}
	var changes versionLog
	e.executionMutex.Lock()
	if e.execution.prefixes.changes.findLastVersion(prefix, cached.timestamp) != 0 {
		changes.segments = e.execution.journal[changeLog].getRange(cached.timestamp, at)
	}
	e.executionMutex.Unlock()
	found := gap{prefix, cached.end, at, cached.seen}
	for _, key := range changes.iterateAfter(0) {
		if string(key) > prefix && string(key) < found.end {
			found.end = string(key)
		}
	}
	return found
}

// walkListing is walk without values that also checks that the partition snapshot is retained. From
// the start of prefix it skips the gap that earlier listings found.
func (v *partitionSnapshot) walkListing(
	prefix, start string, visit func(string, *object.Record) string,
) (object.Timestamp, error) {
	e, end := v.executor, object.GetPrefixEnd(prefix)
	var skipped gap
	// The journal lacks the retained versions, so no gap among them could be kept up to date.
	isFromStart := start <= prefix+"\x00" && end != "" && !object.IsRetainedKey(prefix)
	if isFromStart {
		skipped = e.findGap(prefix, v.timestamp)
		if start <= prefix && e.OwnsKey(prefix) {
			record, version, err := e.readRecord(prefix, v.timestamp)
			if err != nil || record != nil && visit(prefix, record) == "" {
				return version, err
			}
			skipped.seen = max(skipped.seen, version)
		}
		start, skipped.end = skipped.end, end
	}
	seen, err := v.walk(prefix, start, false, func(key string, record *object.Record) string {
		skipped.end = min(skipped.end, key)
		return visit(key, record)
	})
	if err != nil {
		return 0, e.wrapReadError(err)
	}
	skipped.seen = max(skipped.seen, seen)
	err = v.checkRetained()
	if err == nil && isFromStart {
		e.gaps.getSlot(prefix).Store(&skipped)
	}
	return skipped.seen, err
}
