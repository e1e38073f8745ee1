package executor

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// minHistoryLimit and maxHistoryLimit bound the result of getHistoryLimit.
	minHistoryLimit, maxHistoryLimit = 1 << 20, 96 << 20
	// minHistory is the history that is kept under memory pressure.
	minHistory = 200 * time.Millisecond
	// dirtyLimitDivisor is the ratio of the history's limit to the least result of getDirtyLimit.
	dirtyLimitDivisor = 3
	// trimsPerHistory sets the interval at which the floor rises.
	trimsPerHistory = 8
	// stepLength bounds the entries that are handled while readers wait for the mutex.
	stepLength = 128
)

type progressSample struct {
	takenAt   time.Duration
	timestamp object.Timestamp
}

// maintenance is the state that only Maintain changes.
type maintenance struct {
	header storeHeader
	// floor is a copy of Executor.floor, and groups describes the records there.
	floor  object.Timestamp
	groups groupSummaries
	// storedSegments lists, for each log, the last versions of its segments in the store.
	storedSegments                          [logCount][]object.Timestamp
	samples                                 []progressSample
	maintainedAt, trimmedAt, checkpointedAt time.Duration
	// dirtySize estimates the bytes of the next checkpoint.
	dirtySize   int
	filterBuild filterBuild
	scrub       scrub
	// storedTrees holds the trees that the store has for dirty entries.
	storedTrees map[*entry]*object.ExtentTree
	// pageMutex keeps pages in memory while a scan takes its snapshot of the store.
	pageMutex sync.RWMutex
	// failure is the first error of a read from the store.
	failure atomic.Pointer[error]
	// required is the argument of RequireDurable.
	required atomic.Uint64
}

// RequireDurable makes the next Maintain checkpoint through timestamp, as far as
// it is applied and stable, whatever History and FlushInterval allow.
func (e *Executor) RequireDurable(timestamp object.Timestamp) {
	e.maintenance.required.Store(uint64(timestamp))
}

// getHistoryLimit returns the size in bytes above which the history is shortened.
func (t *table) getHistoryLimit() int64 {
	return min(max(t.cacheLimit/2, minHistoryLimit), maxHistoryLimit)
}

// getDirtyLimit returns the dirtySize that forces a checkpoint before its phase. It includes the memory that
// the history does not use, or every replica would checkpoint at the moment when a burst leaves the history.
func (e *Executor) getDirtyLimit() int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	historyLimit := e.table.getHistoryLimit()
	return historyLimit/dirtyLimitDivisor + max(historyLimit-e.table.historySize, 0)
}

// getSettled returns the timestamp through which a checkpoint is possible.
func (e *Executor) getSettled() object.Timestamp { return min(e.applied.Get(), e.config.Stable.Get()) }

// NeedsMaintenance reports whether a call of Maintain is due. It does no I/O, and
// must not run concurrently with Maintain.
func (e *Executor) NeedsMaintenance(now time.Duration) bool {
	m, settled := &e.maintenance, e.getSettled()
	if m.failure.Load() != nil || m.filterBuild.filter != nil || m.scrub.isDue(now) {
		return true
	}
	if settled <= m.header.Timestamp {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return object.Timestamp(m.required.Load()) > m.header.Timestamp || e.table.historySize > e.table.getHistoryLimit()/2 ||
		now-m.maintainedAt >= min(e.config.History/trimsPerHistory, e.config.FlushInterval)
}

// Maintain shortens the history, checkpoints, scrubs, and ends idle sessions. No partition
// needs verdicts through logBase from this replica. After an error the executor is unusable.
func (e *Executor) Maintain(now time.Duration, logBase object.Timestamp) error {
	m := &e.maintenance
	if err := e.GetReadFailure(); err != nil {
		return err
	}
	m.maintainedAt = now
	e.expireSessions(now)
	e.exports.expireSessions(now)
	e.mutex.Lock()
	historySize, historyLimit := e.table.historySize, e.table.getHistoryLimit()
	e.mutex.Unlock()
	required := min(object.Timestamp(m.required.Load()), e.getSettled())
	if target := max(e.chooseFloor(now, historySize, historyLimit), required); target > m.floor {
		m.trimmedAt = now
		e.raiseFloor(target)
	}
	isDue := required > m.header.Timestamp || int64(m.dirtySize) >= e.getDirtyLimit() ||
		(now+e.config.FlushPhase).Truncate(e.config.FlushInterval) > m.checkpointedAt+e.config.FlushPhase
	if isDue && m.floor > m.header.Timestamp {
		m.checkpointedAt = now
		if err := e.writeCheckpoint(logBase); err != nil {
			return fmt.Errorf("checkpoint partition %v: %w", e.config.Partition, err)
		}
	}
	for isDone := false; !isDone; {
		e.mutex.Lock()
		isDone = e.table.evictEntries()
		e.mutex.Unlock()
	}
	if err := errors.Join(e.maintainFilter(), m.scrub.advance(now, e.config.Store)); err != nil {
		return fmt.Errorf("scan partition %v: %w", e.config.Partition, err)
	}
	return nil
}

// chooseFloor returns the newest timestamp that has been applied and stable for
// the length of the history, or zero.
func (e *Executor) chooseFloor(now time.Duration, historySize, historyLimit int64) object.Timestamp {
	m, current := &e.maintenance, e.getSettled()
	if count := len(m.samples); current > m.floor && (count == 0 || current > m.samples[count-1].timestamp) {
		m.samples = append(m.samples, progressSample{now, current})
	}
	history := e.config.History
	if historySize > historyLimit && len(m.samples) > 0 {
		history = max(min(history, now-m.samples[0].takenAt)*2/3*time.Duration(historyLimit)/time.Duration(historySize), minHistory)
	} else if now-m.trimmedAt < history/trimsPerHistory {
		return 0
	}
	var target object.Timestamp
	for len(m.samples) > 0 && now-m.samples[0].takenAt >= history {
		target, m.samples = m.samples[0].timestamp, m.samples[1:]
	}
	return target
}

// unlockAndYield ends a step of background work, and lets waiting requests run first.
func (e *Executor) unlockAndYield() {
	e.mutex.Unlock()
	runtime.Gosched()
}

// raiseFloor folds the revisions through target into their entries' bases.
func (e *Executor) raiseFloor(target object.Timestamp) {
	m, x := &e.maintenance, &e.execution
	// Run only appends to the history, so these items can be used without the lock.
	e.executionMutex.Lock()
	steps := x.history.takeThrough(target)
	x.decisions.dropExpired(e.applied.Get())
	e.executionMutex.Unlock()

	e.mutex.Lock()
	e.floor, m.floor = target, target
	e.mutex.Unlock()
	for _, step := range steps {
		e.mutex.Lock()
		for _, item := range step {
			m.retireBase(item.entry)
			e.table.dropRevision(item.entry)
			m.groups[item.group].add(&item.delta)
			m.dirtySize += item.entry.base.GetMemorySize()
		}
		e.unlockAndYield()
		clear(step)
	}
}

// retireBase accounts for the base of n, which a revision is about to replace. The pages
// of a dirty tree stay in dirtySize, because its successor shares most of them.
func (m *maintenance) retireBase(n *entry) {
	tree := n.base.GetTree()
	switch {
	case n.isDirty && tree == nil:
		m.dirtySize -= n.base.GetMemorySize()
	case !n.isDirty && tree != nil:
		if m.storedTrees == nil {
			m.storedTrees = make(map[*entry]*object.ExtentTree)
		}
		m.storedTrees[n] = tree
	}
}

// appendJournalWrites appends the writes that bring the stored journal to header.
func (e *Executor) appendJournalWrites(pairs []Pair, header *storeHeader) []Pair {
	m, x := &e.maintenance, &e.execution
	horizon := header.Timestamp.Add(-object.MaxTransactionLifetime - time.Millisecond)
	horizons := [logCount]object.Timestamp{changeLog: horizon, decisionLog: horizon, verdictLog: header.VerdictsAfter}
	e.executionMutex.Lock()
	defer e.executionMutex.Unlock()
	for log := range x.journal {
		stored := m.storedSegments[log]
		for ; len(stored) > 0 && stored[0] <= horizons[log]; stored = stored[1:] {
			pairs = append(pairs, Pair{Key: getJournalKey(log, stored[0])})
		}
		for _, added := range x.journal[log].getRange(max(m.header.Timestamp, horizons[log]), header.Timestamp) {
			pairs, stored = append(pairs, Pair{getJournalKey(log, added.last), added.data}), append(stored, added.last)
		}
		m.storedSegments[log] = stored
		x.journal[log].dropThrough(horizons[log])
	}
	// Execution finds decisions in its table, and their log only feeds checkpoints.
	x.journal[decisionLog].dropThrough(header.Timestamp)
	x.prefixes.changes.dropThrough(horizon)
	x.verdictsAfter = header.VerdictsAfter
	return pairs
}

func (m *maintenance) appendHeaderWrites(pairs []Pair, header *storeHeader) []Pair {
	return append(pairs, Pair{[]byte(groupsKey), codec.Append(nil, &m.groups)}, Pair{[]byte(headerKey), codec.Append(nil, header)})
}

// writeCheckpoint makes the state at the floor durable.
func (e *Executor) writeCheckpoint(logBase object.Timestamp) error {
	m := &e.maintenance
	// Run only appends to this slice, and only Maintain changes a base.
	e.mutex.Lock()
	modified := e.table.modified
	e.mutex.Unlock()
	err := e.removals.prepareCheckpoint(e.applied.Get(), e.config.Store)
	if err != nil {
		return err
	}
	trees := e.newTreeCheckpoint()
	records, err := encodeDirtyRecords(modified, trees)
	if err != nil {
		return err
	}
	header := m.header
	header.Timestamp, header.VerdictsAfter = m.floor, max(header.VerdictsAfter, min(logBase, m.floor))
	header.summary = m.groups.getTotal(e.slots)
	eventHeader, eventPairs, err := e.getEventWrites(header.Timestamp)
	if err != nil {
		return err
	}
	// The store sorts a batch, which costs little if it is in order already.
	journalPairs := e.appendJournalWrites(nil, &header)
	split := sort.Search(len(journalPairs), func(index int) bool { return string(journalPairs[index].Key) > recordPrefix })
	pairs := append(make([]Pair, 0, len(journalPairs)+2+len(records)*3/2), journalPairs[:split]...)
	pairs = appendRecordWrites(e.appendPolicyWrites(m.appendHeaderWrites(append(pairs, eventHeader), &header)), records)
	pairs, err = e.directories.appendWrites(pairs, e.config.Store)
	if err != nil {
		return err
	}
	pairs = e.deadlines.appendWrites(append(append(pairs, journalPairs[split:]...), eventPairs...), header.Timestamp)
	if err := e.writeAndForward(append(pairs, trees.batch.pairs...), header.Timestamp); err != nil {
		return err
	}
	trees.releasePages()
	if err := e.config.Store.Flush(); err != nil {
		return err
	}
	e.directories.finishCheckpoint()
	e.events.finishCheckpoint()
	e.deadlines.finishCheckpoint(header.Timestamp)
	e.policies.dropBefore(header.Timestamp)
	m.header, m.dirtySize = header, 0
	e.mutex.Lock()
	e.progress.Durable = header.Timestamp
	e.table.checkpointCount++
	e.mutex.Unlock()
	for step := range slices.Chunk(records, stepLength) {
		e.mutex.Lock()
		for _, written := range step {
			written.entry.base, written.entry.isDirty = written.record, false
			if written.record != nil {
				hash := xxh3.Hash(written.Key[len(recordPrefix):])
				e.table.filter.addKey(hash)
				m.filterBuild.filter.addKey(hash)
			}
		}
		e.unlockAndYield()
	}
	e.releaseEntries(modified)
	return nil
}

// releaseEntries lets the cache evict those of modified, a prefix of
// table.modified whose bases are in the store, that have no revision.
func (e *Executor) releaseEntries(modified []*entry) {
	e.index.mutex.Lock()
	defer e.index.mutex.Unlock()
	var kept, unindexed []*entry
	for start := 0; start < len(modified); start += stepLength {
		e.mutex.Lock()
		for index := start; index < min(start+stepLength, len(modified)); index++ {
			n := modified[index]
			if len(n.revisions) > 0 {
				kept = append(kept, n)
				continue
			}
			n.isModified = false
			delete(e.table.modifiedByChecksum, n.keyChecksum)
			e.table.queueEntry(n)
			if index < e.index.count {
				unindexed = append(unindexed, n)
			}
		}
		e.unlockAndYield()
	}
	for _, n := range unindexed {
		e.index.tree.Delete(n)
	}
	e.index.count -= len(unindexed)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.table.modified = append(kept, e.table.modified[len(modified):]...)
}
