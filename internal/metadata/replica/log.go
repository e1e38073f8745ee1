package replica

import (
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
	"tierstore.example/tierstore/internal/metadata/watermark"
)

// mergedLog is this process's copy of the streams, and what it knows of their progress.
type mergedLog struct {
	*event
	feeds []*stream.Feed
	// demand is the last log time at which a transaction was seen, and highest
	// the last timestamp of any batch.
	demand, highest object.Timestamp
	// density is the recent number of batches with transactions for each batch interval.
	density float64
	// carriesVerdicts says that the packets of the rounds carry the verdicts of this site.
	carriesVerdicts bool
	// pacedRate is the bytes per second to which the leaders limit all streams, or zero. peakRate is their recent maximum.
	pacedRate, peakRate int64
	// knownStable is the value that stable takes when the current event ends.
	knownStable object.Timestamp
	stable      *watermark.Watermark
	// closedAhead holds the highest timestamp through which a leader has closed each stream in advance.
	closedAhead [streamCount]object.Timestamp
	// omittedThrough holds, by slot group, the last batch that came without that group's transactions.
	omittedThrough [cluster.MaxSlotGroupCount]object.Timestamp
	// feedLag waits for the committed indexes in lagTargets.
	feedLag    lagTracker
	lagTargets [streamCount]uint64
	// received and hasSkipped await takeChanges.
	received   []receivedEntry
	hasSkipped bool
	startJumps startJumps
}

type receivedEntry struct {
	stream int
	stream.Entry
}

func newMergedLog(e *event, stable *watermark.Watermark) *mergedLog {
	l := &mergedLog{event: e, stable: stable}
	for range streamCount {
		feed := new(stream.Feed)
		feed.Reset(genesis, stream.Header{})
		l.feeds = append(l.feeds, feed)
	}
	return l
}

// appendEntries is Feed.AppendFiltered for entries that have at least the ranges of slots.
func (l *mergedLog) appendEntries(
	index int, previous wal.Position, entries []*raftpb.Entry, sizes []int, slots cluster.SlotSet,
) bool {
	return l.feeds[index].AppendFiltered(previous, entries, sizes, func(entry *stream.Entry) {
		if entry.IsAhead {
			l.closedAhead[index] = max(l.closedAhead[index], entry.Timestamp)
		} else {
			l.raiseHighest(entry.Timestamp)
		}
		if entry.IsFiltered {
			l.recordOmission(entry.Timestamp, slots)
		}
		if entry.HasTransactions() {
			l.demand = max(l.demand, entry.Timestamp)
		}
		l.received = append(l.received, receivedEntry{index, *entry})
	})
}

func (l *mergedLog) raiseHighest(timestamp object.Timestamp) {
	l.highest = max(l.highest, timestamp)
	l.startJumps.observeBatch(timestamp)
	l.advanceLogClock(l.highest.GetLogTime())
}

// resetFeed skips a feed forward.
func (l *mergedLog) resetFeed(index int, base wal.Position, header stream.Header) {
	l.feeds[index].Reset(base, header)
	l.raiseHighest(header.Timestamp)
	l.hasSkipped = true
	// The skipped batches may lie inside those gains.
	l.startJumps.gains = slices.DeleteFunc(l.startJumps.gains, func(gain startGain) bool { return gain.Start.Add(object.MinTimeJumpLength) < header.Timestamp })
}

// takeChanges returns the new entries, which are valid until the next is appended, and whether
// a feed has skipped any. Executors must learn of both before a receipt covers them.
func (l *mergedLog) takeChanges() (received []receivedEntry, hasSkipped bool) {
	received, hasSkipped = l.received, l.hasSkipped
	l.received, l.hasSkipped = l.received[:0], false
	return received, hasSkipped
}

// startLagSample starts to measure how long the feeds take to reach the commits that are known now.
func (l *mergedLog) startLagSample() {
	l.feedLag.setAt = l.now
	for index, feed := range l.feeds {
		l.lagTargets[index] = feed.GetKnownCommit().Index
	}
}

func (l *mergedLog) measureLag() {
	if !containsStream(func(index int) bool { return l.feeds[index].GetCommitted().Index < l.lagTargets[index] }) {
		l.feedLag.reach(l.now)
	}
}

// getLogSizeAfter returns the bytes that a truncation through timestamp would keep.
func (l *mergedLog) getLogSizeAfter(timestamp object.Timestamp) (size int64) {
	for _, feed := range l.feeds {
		size += feed.GetSize(feed.FindThrough(timestamp).Index, feed.GetLast().Index)
	}
	return size
}

// isBusy reports whether the last second of the log has about as many bytes as 1,000 commits of 2 KiB.
func (l *mergedLog) isBusy() bool {
	const minBusySize = 2 << 20
	return l.getLogSizeAfter(l.highest.Add(-time.Second)) >= minBusySize
}

// getRequiredDurable returns the timestamp through which an executor that is
// durable through durable must flush at once, or zero. History and FlushInterval
// bound the log in time only, so a burst or a stall could otherwise fill it.
// The request starts at half the limit and leaves LogRetention bytes, so that
// forced flushes are that many bytes apart.
func (l *mergedLog) getRequiredDurable(durable object.Timestamp) object.Timestamp {
	stable := l.stable.Get()
	if stable <= durable || l.getLogSizeAfter(durable) <= l.config.GetLogLimit()/2 {
		return 0
	}
	offset := sort.Search(int((stable.GetLogTime()-durable.GetLogTime())/time.Microsecond), func(offset int) bool {
		return l.getLogSizeAfter(durable.Add(time.Duration(offset)*time.Microsecond)) <= l.config.LogRetention
	})
	return durable.Add(time.Duration(offset) * time.Microsecond)
}

// containsStream reports whether the index of any stream satisfies isMatch.
func containsStream(isMatch func(index int) bool) bool {
	for index := range streamCount {
		if isMatch(index) {
			return true
		}
	}
	return false
}

// recordOmission notes that a batch at timestamp came with the transactions of slots only.
func (l *mergedLog) recordOmission(timestamp object.Timestamp, slots cluster.SlotSet) {
	for group := range l.omittedThrough {
		if !slots.Overlaps(1 << group) {
			l.omittedThrough[group] = max(l.omittedThrough[group], timestamp)
		}
	}
}

// getSlotsBase returns the timestamp after which the feeds have every
// transaction of slots. An executor from before it must be replaced by a copy.
func (l *mergedLog) getSlotsBase(slots cluster.SlotSet) object.Timestamp {
	base := l.getLogBase()
	for group, timestamp := range l.omittedThrough {
		if slots.Overlaps(1 << group) {
			base = max(base, timestamp)
		}
	}
	return base
}

// isClosedAhead reports whether a stream can take no transaction for now.
func (l *mergedLog) isClosedAhead(index int) bool {
	return l.closedAhead[index].GetLogTime() > l.getLogTime()
}

// reachAheadTimestamps makes the other streams close through the timestamps that
// have passed, even in an idle cluster, because a lease may wait for one.
func (l *mergedLog) reachAheadTimestamps() {
	for index := range streamCount {
		if !l.isClosedAhead(index) {
			l.highest = max(l.highest, l.closedAhead[index])
		}
	}
}

func (l *mergedLog) getLogSize() (size int64) {
	for _, feed := range l.feeds {
		size += feed.GetSize(0, feed.GetLast().Index)
	}
	return size
}

// getResidentSize returns the part of getLogSize that is in memory.
func (l *mergedLog) getResidentSize() (size int64) {
	for _, feed := range l.feeds {
		size += feed.GetSize(feed.GetSpilledIndex(), feed.GetLast().Index)
	}
	return size
}

// getSpilledThrough returns the highest timestamp of a batch that is only on the disk, or zero.
func (l *mergedLog) getSpilledThrough() (through object.Timestamp) {
	for _, feed := range l.feeds {
		if index := feed.GetSpilledIndex(); index > feed.GetBase().Index {
			through = max(through, feed.GetEntry(index).Timestamp)
		}
	}
	return through
}

func (l *mergedLog) getLogLength() (length int) {
	for _, feed := range l.feeds {
		length += int(feed.GetLast().Index - feed.GetBase().Index)
	}
	return length
}

// getLogBase returns the timestamp after which the feeds have every batch.
func (l *mergedLog) getLogBase() (base object.Timestamp) {
	for _, feed := range l.feeds {
		base = max(base, feed.GetBase().Timestamp)
	}
	return base
}

func (l *mergedLog) isActive() bool {
	return l.demand != 0 && l.getLogTime() < l.demand.GetLogTime()+lingerDuration
}
