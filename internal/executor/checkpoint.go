package executor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

const (
	// maxOverlaySize is the size in bytes above which the history is shortened.
	maxOverlaySize = 96 << 20
	// minHistory is the history that is kept under memory pressure.
	minHistory = 200 * time.Millisecond
	// maxUnflushedSize is the size in bytes of the checkpoints that force a flush.
	maxUnflushedSize = 48 << 20
	// checkpointsPerHistory sets the interval between checkpoints.
	checkpointsPerHistory = 8
)

type progressSample struct {
	takenAt   time.Duration
	timestamp object.Timestamp
}

// maintenance is the state that only Maintain changes.
type maintenance struct {
	header storeHeader
	// chunks lists the timestamps of the journal chunks in the store.
	chunks                    []object.Timestamp
	samples                   []progressSample
	checkpointedAt, flushedAt time.Duration
	unflushedSize             int
	// failure is the first error of a read from the store.
	failure atomic.Pointer[error]
	// required is the argument of RequireDurable.
	required atomic.Uint64
}

// RequireDurable makes the next Maintain checkpoint and flush through timestamp,
// as far as it is applied and stable, whatever History and FlushInterval allow.
func (e *Executor) RequireDurable(timestamp object.Timestamp) {
	e.maintenance.required.Store(uint64(timestamp))
}

// Maintain checkpoints old history, flushes the store and ends idle sessions.
// No partition needs verdicts through logBase from this replica. After an error
// the executor is unusable.
func (e *Executor) Maintain(now time.Duration, logBase object.Timestamp) error {
	m := &e.maintenance
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	e.expireSessions(now)
	required := min(object.Timestamp(m.required.Load()), e.applied.Get(), e.config.Stable.Get())
	if target := max(e.chooseCheckpoint(now), required); target > m.header.Timestamp {
		m.checkpointedAt = now
		if err := e.writeCheckpoint(target, logBase); err != nil {
			return fmt.Errorf("checkpoint partition %v: %w", e.config.Partition, err)
		}
	}
	if required <= e.GetProgress().Durable && m.unflushedSize < maxUnflushedSize && (m.unflushedSize == 0 || now-m.flushedAt < e.config.FlushInterval) {
		return nil
	}
	if err := e.config.Store.Flush(); err != nil {
		return fmt.Errorf("flush partition %v: %w", e.config.Partition, err)
	}
	m.flushedAt, m.unflushedSize = now, 0
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.progress.Durable = m.header.Timestamp
	return nil
}

// chooseCheckpoint returns the newest timestamp that has been applied and
// stable for the length of the history, or zero.
func (e *Executor) chooseCheckpoint(now time.Duration) object.Timestamp {
	m := &e.maintenance
	current := min(e.applied.Get(), e.config.Stable.Get())
	if count := len(m.samples); current > m.header.Timestamp && (count == 0 || current > m.samples[count-1].timestamp) {
		m.samples = append(m.samples, progressSample{now, current})
	}
	e.mutex.Lock()
	overlaySize := e.overlay.size
	e.mutex.Unlock()
	history := e.config.History
	if overlaySize > maxOverlaySize && len(m.samples) > 0 {
		history = max(min(history, now-m.samples[0].takenAt)*2/3*maxOverlaySize/time.Duration(overlaySize), minHistory)
	} else if now-m.checkpointedAt < history/checkpointsPerHistory {
		return 0
	}
	var target object.Timestamp
	for len(m.samples) > 0 && now-m.samples[0].takenAt >= history {
		target, m.samples = m.samples[0].timestamp, m.samples[1:]
	}
	return target
}

func getRevisionTimestamp(item **revision) object.Timestamp { return (*item).timestamp }

// getRecordWrites returns the store writes for revisions, one per key.
func getRecordWrites(revisions []*revision) (pairs []Pair) {
	// Sorted keys are also the cheapest to insert. Log order breaks ties: a
	// transaction can delete a directory marker and then create it as a parent.
	sorted := make([]int, len(revisions))
	for index := range sorted {
		sorted[index] = index
	}
	slices.SortFunc(sorted, func(a, b int) int { return cmp.Or(strings.Compare(revisions[a].key, revisions[b].key), b-a) })
	for len(sorted) > 0 {
		count := 1
		for count < len(sorted) && revisions[sorted[count]].key == revisions[sorted[0]].key {
			count++
		}
		newest, oldest := revisions[sorted[0]], revisions[sorted[count-1]]
		sorted = sorted[count:]
		pair := Pair{Key: getStoreKey(recordPrefix, newest.key)}
		if newest.record != nil {
			const headerEstimate = 80
			pair.Value = codec.Append(make([]byte, 0, headerEstimate+newest.record.GetInlineSize()), newest.record)
		}
		pairs = append(pairs, pair)
		if isInline := newest.record.GetInlineSize() > 0; isInline && !oldest.wasInline {
			pairs = append(pairs, Pair{Key: getStoreKey(inlinePrefix, newest.key), Value: []byte{1}})
		} else if !isInline && oldest.wasInline {
			pairs = append(pairs, Pair{Key: getStoreKey(inlinePrefix, newest.key)})
		}
	}
	return pairs
}

func (e *Executor) writeCheckpoint(target, logBase object.Timestamp) error {
	m, x := &e.maintenance, &e.execution
	// Run only appends to these slices, so they can be read without the lock.
	e.executionMutex.Lock()
	revisions := x.revisions[:countThrough(x.revisions, target, getRevisionTimestamp)]
	chunk := x.journal.getChunk(m.header.Timestamp, target)
	e.executionMutex.Unlock()

	header := m.header
	header.Format, header.Timestamp, header.VerdictsAfter = formatVersion, target, max(header.VerdictsAfter, min(logBase, target))
	for _, item := range revisions {
		addUsage(&header.Usage, item.delta, 1)
		header.Hash = item.hash
	}
	pairs := append(getRecordWrites(revisions), Pair{[]byte(headerKey), codec.Append(nil, &header)})
	if len(chunk.Changes)+len(chunk.Decisions)+len(chunk.Verdicts) > 0 {
		pairs = append(pairs, Pair{getJournalKey(target), codec.Append(nil, &chunk)})
		m.chunks = append(m.chunks, target)
	}
	horizon := target.Add(-object.MaxTransactionLifetime - time.Millisecond)
	for ; len(m.chunks) > 0 && m.chunks[0] <= min(horizon, header.VerdictsAfter); m.chunks = m.chunks[1:] {
		pairs = append(pairs, Pair{Key: getJournalKey(m.chunks[0])})
	}

	e.mutex.Lock()
	e.floor = target
	e.mutex.Unlock()
	if err := e.config.Store.Write(pairs); err != nil {
		return err
	}
	m.header = header
	for _, pair := range pairs {
		m.unflushedSize += len(pair.Key) + len(pair.Value)
	}
	if e.cache != nil {
		// Once the fills that began before the write have ended, none can add an old record.
		e.fillMutex.Lock()
		e.fillMutex.Unlock() //nolint:staticcheck // The lock is a barrier.
		for _, item := range revisions {
			e.cache.Invalidate(item.key)
		}
	}
	e.pruneHistory(len(revisions), horizon)
	return nil
}

// pruneHistory drops revisionCount checkpointed revisions and the old journal.
// It works in short steps, so that reads and execution go on.
func (e *Executor) pruneHistory(revisionCount int, horizon object.Timestamp) {
	const stepLength = 128
	header, x := &e.maintenance.header, &e.execution
	for isDone := false; !isDone; {
		e.executionMutex.Lock()
		count := min(revisionCount, stepLength)
		e.mutex.Lock()
		for _, item := range x.revisions[:count] {
			e.overlay.remove(item)
		}
		e.mutex.Unlock()
		x.revisions, revisionCount = dropFirst(x.revisions, count), revisionCount-count

		decisions := x.journal.Decisions
		for count = 0; count < min(len(decisions), stepLength) && decisions[count].Deadline < header.Timestamp; count++ {
			if x.decisions[decisions[count].ID].Deadline == decisions[count].Deadline {
				delete(x.decisions, decisions[count].ID)
			}
		}
		x.journal.Decisions = dropFirst(decisions, count)
		if isDone = revisionCount == 0 && count < stepLength; isDone {
			x.journal.Changes = dropFirst(x.journal.Changes, countThrough(x.journal.Changes, horizon, getChangeVersion))
			x.journal.Verdicts = dropFirst(x.journal.Verdicts, countThrough(x.journal.Verdicts, header.VerdictsAfter, getVerdictVersion))
			x.verdictsAfter = header.VerdictsAfter
		}
		e.executionMutex.Unlock()
	}
}
