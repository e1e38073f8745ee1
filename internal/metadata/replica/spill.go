package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

const (
	// spillDirectory is in the directory of the write-ahead log. Its files outlive no process.
	spillDirectory = "spill"
	// maxSpillCount bounds the entries that one heartbeat spills, and maxSpillWriteSize the bytes of one write.
	maxSpillCount, maxSpillWriteSize = 1 << 14, 1 << 20
)

// logSpiller keeps the log's memory bounded while it cannot be truncated. It replaces the oldest entries
// by stubs, and reads them back for those who catch up. A voter has them in its write-ahead log. Another
// process first writes them to a second log. See journal/log-on-disk.md.
type logSpiller struct {
	*event
	log    *mergedLog
	groups *[groupCount]*stream.Group
	// indexes is indexed by stream.Location.
	indexes  [2]*wal.Index
	spillLog spillLog
	// writtenIndexes holds the last index of each stream in spillLog.
	writtenIndexes [streamCount]uint64
	isWriting      bool
	// keptUpAt is the last heartbeat at which no entries beyond the limit of memory waited for a write.
	keptUpAt time.Duration
	cache    pageCache
}

// spillLog is created by its first write. Work outside the replica's lock uses it.
type spillLog struct {
	mutex    sync.Mutex
	log      *wal.Log
	isClosed bool
}

func getSpillDirectory(config *Config) string {
	return config.FS.PathJoin(config.LogDirectory, spillDirectory)
}

func (l *spillLog) write(config *Config, updates []wal.Update) (_ *wal.Index, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, errors.New("spill log is closed")
	}
	if l.log == nil {
		l.log, _, err = wal.Open(config.FS, getSpillDirectory(config), config.SegmentSize)
		if err != nil {
			return nil, err
		}
	}
	for index := range updates {
		err = l.log.Write(&updates[index])
		for _, path := range l.log.TakeSurplus() {
			err = errors.Join(err, config.FS.Remove(path))
		}
		if err != nil {
			return nil, err
		}
	}
	return l.log.GetIndex(), nil
}

// remove deletes the log's files. After isFinal it takes no write.
func (l *spillLog) remove(config *Config, isFinal bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = l.isClosed || isFinal
	if l.log == nil {
		return nil
	}
	// Nothing reads the files again.
	_ = l.log.Close()
	l.log = nil
	return config.FS.RemoveAll(getSpillDirectory(config))
}

// getSpillThreshold returns the bytes of log that stay in memory. It is above the size at which
// executors flush, so that only a fault makes the process spill.
func (c *Config) getSpillThreshold() int64 { return c.GetLogLimit() * 3 / 4 }

// newRecoverySpiller returns the function by which wal.OpenReducing keeps a long log out of memory.
func newRecoverySpiller(threshold int64) func(*wal.Update) {
	var spilledIndexes [groupCount]uint64
	getUnspilled := func(group *wal.GroupUpdate) []*raftpb.Entry {
		if group.Group >= groupCount || len(group.Entries) == 0 {
			return nil
		}
		first := group.Entries[0].GetIndex()
		return group.Entries[min(max(spilledIndexes[group.Group]+1, first)-first, uint64(len(group.Entries))):]
	}
	return func(state *wal.Update) {
		size := int64(0)
		for index := range state.Groups {
			for _, entry := range getUnspilled(&state.Groups[index]) {
				size += int64(len(entry.GetData()) + stream.EntryOverhead)
			}
		}
		for index := 0; size > threshold && index < len(state.Groups); index++ {
			group := &state.Groups[index]
			entries := getUnspilled(group)
			for offset := 0; offset < len(entries) && entries[offset].GetIndex() <= group.Commit; offset++ {
				// checkRecoveredEntries must find a damaged entry.
				if group.Group == controlGroup || stream.IsDamaged(entries[offset]) {
					entries[offset] = stream.CloneEntry(entries[offset])
				} else {
					entries[offset] = stream.NewStub(entries[offset], stream.InVoterLog)
				}
				spilledIndexes[group.Group] = entries[offset].GetIndex()
			}
		}
	}
}

// chooseSpillIndexes returns the index through which to spill each feed. The oldest entries go first.
func (s *logSpiller) chooseSpillIndexes() (indexes [streamCount]uint64) {
	for index, feed := range s.log.feeds {
		indexes[index] = feed.GetSpilledIndex()
	}
	excess := s.log.getResidentSize() - s.config.getSpillThreshold()
	for count := 0; excess > 0 && count < maxSpillCount; count++ {
		var oldest *stream.Entry
		oldestStream := 0
		for index, feed := range s.log.feeds {
			if indexes[index] >= feed.GetCommitted().Index {
				continue
			}
			if next := feed.GetEntry(indexes[index] + 1); oldest == nil || next.Timestamp < oldest.Timestamp {
				oldest, oldestStream = next, index
			}
		}
		if oldest == nil {
			break
		}
		indexes[oldestStream]++
		excess -= s.log.feeds[oldestStream].GetSize(oldest.Index-1, oldest.Index)
	}
	return indexes
}

// spillOldEntries runs at each heartbeat.
func (s *logSpiller) spillOldEntries(self wal.Disk) {
	s.cache.dropUnusedPages(s.now)
	s.cache.deferred = nil
	var unwritten []wal.GroupUpdate
	for index, through := range s.chooseSpillIndexes() {
		feed, group := s.log.feeds[index], s.groups[index]
		group.SpillEntries(through)
		for feed.GetSpilledIndex() < through {
			stub := group.GetSpilledEntry(feed.GetSpilledIndex() + 1)
			if stub == nil {
				break
			}
			feed.SpillEntry(stub)
		}
		for next, size := feed.GetSpilledIndex()+1, maxSpillWriteSize; next <= through && !s.isWriting; next++ {
			if size >= maxSpillWriteSize {
				unwritten, size = append(unwritten, wal.GroupUpdate{Group: index}), 0
			}
			update, entry := &unwritten[len(unwritten)-1], feed.GetEntry(next).Raft
			update.Entries, size = append(update.Entries, entry), size+len(entry.GetData())
		}
	}
	if !s.isWriting || s.log.getResidentSize() <= s.config.GetLogLimit() {
		s.keptUpAt = s.now
	}
	switch {
	case s.now-s.keptUpAt > timeouts.DiskFailure:
		s.stop(fmt.Errorf("%d bytes of the log wait for a write to %s: %w", s.log.getResidentSize(), getSpillDirectory(&s.config), ErrDiskStalled))
	case s.isWriting:
	case len(unwritten) > 0:
		s.writeEntries(self, unwritten)
	case s.indexes[stream.InSpillLog] != nil && !containsStream(func(index int) bool { return s.writtenIndexes[index] > s.log.feeds[index].GetBase().Index }):
		s.indexes[stream.InSpillLog] = nil
		s.runSpillWork(func() error { return s.spillLog.remove(&s.config, false) }, func() {})
	}
}

// restartReplica does not wrap cause, because after object.ErrCorrupt the node would discard its write-ahead log,
// which may be intact and one of the last five. The next start reads that log whole, and decides.
func (s *logSpiller) restartReplica(operation string, cause error) {
	s.stop(fmt.Errorf("%s: %s: %w", operation, cause.Error(), object.ErrUnavailable))
}

func (s *logSpiller) runSpillWork(work func() error, finish func()) {
	s.isWriting = true
	var err error
	s.spawn(func() { err = work() }, func() {
		s.isWriting = false
		if err != nil {
			s.restartReplica("keep old log entries on the disk", err)
			return
		}
		finish()
	})
}

// writeEntries writes changes to the spill log, and then replaces their entries by stubs.
func (s *logSpiller) writeEntries(self wal.Disk, changes []wal.GroupUpdate) {
	var truncations []wal.GroupUpdate
	for index, feed := range s.log.feeds {
		truncations = append(truncations, wal.GroupUpdate{Group: index, Base: &wal.Base{Position: feed.GetBase().Position}})
	}
	updates := make([]wal.Update, len(changes))
	for index, change := range changes {
		updates[index] = wal.Update{Self: self, Groups: append(slices.Clip(truncations), change)}
	}
	var written *wal.Index
	s.runSpillWork(func() (err error) {
		written, err = s.spillLog.write(&s.config, updates)
		return err
	}, func() {
		s.indexes[stream.InSpillLog] = written
		for _, change := range changes {
			feed := s.log.feeds[change.Group]
			for _, entry := range change.Entries {
				// Feed.Complete may have replaced a filtered entry meanwhile.
				if current := feed.GetEntry(entry.GetIndex()); current != nil && current.Raft == entry {
					feed.SpillEntry(stream.NewStub(entry, stream.InSpillLog))
					s.writtenIndexes[change.Group] = entry.GetIndex()
				}
			}
		}
	})
}
