package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

const (
	// maxPageCount bounds the extents of the logs in memory, and maxPageReadCount those that are being read.
	maxPageCount, maxPageReadCount = 24, 4
	// pageLifetime exceeds the interval at which a voter asks again for a better log.
	pageLifetime = 5 * time.Second
)

// entryKey identifies an entry in one of the logs.
type entryKey struct {
	wal.Position
	stream   int
	location stream.Location
}

func newEntryKey(index int, entry *raftpb.Entry, location stream.Location) entryKey {
	return entryKey{wal.Position{Index: entry.GetIndex(), Term: entry.GetTerm()}, index, location}
}

// entryPage is the result of one read.
type entryPage struct {
	entries map[entryKey]*raftpb.Entry
	usedAt  time.Duration
}

// pageCache holds the entries that were last read from the disk.
type pageCache struct {
	pages []*entryPage
	// reading holds the entries whose pages are being read.
	reading []entryKey
	// deferred holds the entries whose reads have failed for a shortage in the process. The next heartbeat permits another.
	deferred []entryKey
}

func (c *pageCache) findEntry(now time.Duration, key entryKey) *raftpb.Entry {
	for _, cached := range slices.Backward(c.pages) {
		if entry := cached.entries[key]; entry != nil {
			cached.usedAt = now
			return entry
		}
	}
	return nil
}

func (c *pageCache) addPage(now time.Duration, location stream.Location, updates []wal.GroupUpdate) {
	added := &entryPage{make(map[entryKey]*raftpb.Entry), now}
	for _, update := range updates {
		for _, entry := range update.Entries {
			added.entries[newEntryKey(update.Group, entry, location)] = entry
		}
	}
	if len(c.pages) >= maxPageCount {
		oldest := slices.MinFunc(c.pages, func(a, b *entryPage) int { return int(a.usedAt - b.usedAt) })
		c.pages = slices.DeleteFunc(c.pages, func(cached *entryPage) bool { return cached == oldest })
	}
	c.pages = append(c.pages, added)
}

func (c *pageCache) dropUnusedPages(now time.Duration) {
	c.pages = slices.DeleteFunc(c.pages, func(cached *entryPage) bool { return now-cached.usedAt > pageLifetime })
}

// loadEntry returns entry of a stream with its data. For a stub that is not cached it returns nil, and starts
// a read whose end is an event.
func (s *logSpiller) loadEntry(index int, entry *raftpb.Entry) *raftpb.Entry {
	if index == controlGroup || !stream.IsStub(entry) {
		return entry
	}
	key := newEntryKey(index, entry, stream.GetLocation(entry))
	loaded, c := s.cache.findEntry(s.now, key), &s.cache
	if loaded != nil || len(c.reading)+len(c.deferred) >= maxPageReadCount || slices.Contains(c.reading, key) || slices.Contains(c.deferred, key) {
		return loaded
	}
	c.reading = append(c.reading, key)
	source := s.indexes[key.location]
	var updates []wal.GroupUpdate
	var err error
	s.spawn(func() { updates, err = readIntactEntries(source, key) }, func() {
		c.reading, s.mustAdvance = slices.DeleteFunc(c.reading, func(other entryKey) bool { return other == key }), true
		if err != nil {
			s.handleReadFailure(key, err)
			return
		}
		c.addPage(s.now, key.location, updates)
	})
	return nil
}

// readIntactEntries is wal.Index.ReadEntries without the entries that were damaged in memory before they were written.
func readIntactEntries(source *wal.Index, key entryKey) ([]wal.GroupUpdate, error) {
	updates, err := source.ReadEntries(key.stream, key.Position)
	for index := range updates {
		update := &updates[index]
		update.Entries = slices.DeleteFunc(update.Entries, func(entry *raftpb.Entry) bool {
			isDamaged := update.Group != controlGroup && stream.IsDamaged(entry)
			if isDamaged && newEntryKey(update.Group, entry, key.location) == key {
				err = fmt.Errorf("entry %d of stream %d: %w", key.Index, key.stream, object.ErrMemoryDamaged)
			}
			return isDamaged
		})
	}
	return updates, err
}

// handleReadFailure restarts the replica unless a truncation or a shortage in the process explains err.
func (s *logSpiller) handleReadFailure(key entryKey, err error) {
	feed, baseIndex := s.log.feeds[key.stream], s.groups[key.stream].GetBase().Index
	switch {
	case key.location == stream.InSpillLog && key.Index <= feed.GetBase().Index:
	case key.location == stream.InVoterLog && key.Index <= baseIndex:
		// A snapshot has moved the group past its feed, over entries that the leader truncated under I1.
		if last := feed.GetEntry(min(baseIndex, feed.GetCommitted().Index)); last != nil {
			feed.Truncate(last.Timestamp)
			s.log.hasSkipped = true
		}
	case diskio.IsTransient(err):
		s.cache.deferred = append(s.cache.deferred, key)
	default:
		s.restartReplica("read an old log entry", err)
	}
}

// loadEntries replaces the stubs among entries in place, and returns how many leading entries have their data.
func (s *logSpiller) loadEntries(index int, entries []*raftpb.Entry) (loadedCount int) {
	for offset, entry := range entries {
		loaded := s.loadEntry(index, entry)
		if loaded == nil {
			return offset
		}
		// Other messages share a slice that has no stub.
		if loaded != entry {
			entries[offset] = loaded
		}
	}
	return len(entries)
}

// loadBatches returns the timestamp, at most limit, through which the data of the batches after timestamp after
// is at hand. It starts to read the rest.
func (s *logSpiller) loadBatches(after, limit object.Timestamp) object.Timestamp {
	const maxEntryCount = 1024
	for index, feed := range s.log.feeds {
		if feed.GetEntry(feed.GetSpilledIndex()).Timestamp <= after {
			continue
		}
		first := feed.FindThrough(after).Index + 1
		for next := first; next <= feed.GetSpilledIndex(); next++ {
			entry := feed.GetEntry(next)
			if entry.Timestamp > limit {
				break
			}
			if next-first >= maxEntryCount && entry.HasTransactions() || s.loadEntry(index, entry.Raft) == nil {
				limit = entry.Timestamp.Add(-time.Microsecond)
				break
			}
		}
	}
	return limit
}
