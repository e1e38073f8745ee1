// Package objecttest provides a single-process object.Metadata for tests.
package objecttest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// SnapshotRetention is the log time for which a snapshot stays readable.
const SnapshotRetention = 5 * time.Second

// revision is one state of a key; a nil record is a deletion.
type revision struct {
	at     object.Timestamp
	record *object.Record
}

// history is the revisions of one key, oldest first.
type history struct {
	key       string
	revisions []revision
}

func (h *history) getRecord(at object.Timestamp) *object.Record {
	for _, revision := range slices.Backward(h.revisions) {
		if at == 0 || revision.at <= at {
			return revision.record
		}
	}
	return nil
}

// Metadata is an in-memory object.Metadata with one partition. It keeps every
// outcome and every deleted key's name, so it suits short-lived tests only.
type Metadata struct {
	// ClusterVersion selects the rules of execution. It is protocol.Newest by default, and is set before the first call.
	ClusterVersion protocol.Version
	// Retention is SnapshotRetention by default, and is set before the first call.
	Retention time.Duration

	mutex    sync.RWMutex
	start    time.Time
	last     object.Timestamp
	keys     *btree.BTreeG[*history]
	outcomes map[object.TransactionID]object.Outcome
	times    directoryTable
	// removals holds the latest of each FileID.
	removals map[uint64]object.Removal
	policies *object.PolicySet
	// events holds those after eventsAfter.
	events      []object.Event
	eventsAfter object.Timestamp
}

var _ object.Metadata = (*Metadata)(nil)

// NewMetadata returns an empty store whose log time follows the monotonic clock.
func NewMetadata() *Metadata {
	return &Metadata{
		Retention: SnapshotRetention,
		start:     time.Now().Add(-time.Minute),
		keys:      btree.NewG(32, func(a, b *history) bool { return a.key < b.key }),
		outcomes:  make(map[object.TransactionID]object.Outcome),
		times:     make(directoryTable),
		removals:  make(map[uint64]object.Removal),
	}
}

// AdvanceLogTime moves log time forward by duration.
func (m *Metadata) AdvanceLogTime(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.start = m.start.Add(-duration)
}

func (m *Metadata) getNow() object.Timestamp { return object.NewTimestamp(time.Since(m.start)) }

func (m *Metadata) advancePosition() object.Timestamp {
	m.last = max(m.last+1, m.getNow())
	return m.last
}

func (m *Metadata) isPast(at object.Timestamp) bool {
	return at != 0 && at < m.getNow().Add(-m.Retention)
}

// checkSnapshot accepts a past snapshot if isRetained.
func (m *Metadata) checkSnapshot(at object.Timestamp, isRetained bool) error {
	if at > m.last {
		return fmt.Errorf("snapshot %d is in the future: %w", at, object.ErrInvalid)
	}
	if m.isPast(at) && !isRetained {
		return fmt.Errorf("snapshot %d is older than %v: %w", at, m.Retention, object.ErrExpired)
	}
	return nil
}

func (m *Metadata) getRecord(key string, at object.Timestamp) *object.Record {
	if m.isPast(at) {
		return m.getPastRecord(key, at)
	}
	if found, exists := m.keys.Get(&history{key: key}); exists {
		return found.getRecord(at)
	}
	return nil
}

// visitKeys visits the keys under prefix from first on, until visit returns false.
func (m *Metadata) visitKeys(prefix, first string, visit func(*history) bool) {
	m.keys.AscendGreaterOrEqual(&history{key: max(prefix, first)}, func(h *history) bool {
		return strings.HasPrefix(h.key, prefix) && visit(h)
	})
}

// state is the object.State of a Metadata whose mutex is held.
type state struct{ *Metadata }

func (state) OwnsKey(string) bool { return true }

func (s state) GetRecord(key string) *object.Record { return s.getRecord(key, 0) }

func (s state) IsPrefixChanged(prefix string, since object.Timestamp) (isChanged bool) {
	if directory, isEntryChangeKey := object.ParseEntryChangeKey(prefix); isEntryChangeKey {
		times := s.times[directory]
		return times.GetEntriesVersion() > since
	}
	s.visitKeys(prefix, "", func(h *history) bool {
		last := h.revisions[len(h.revisions)-1]
		isChanged = last.record.GetVersion() > since || last.record == nil && last.at > since
		return !isChanged
	})
	return isChanged
}

func (m *Metadata) install(transaction *object.Transaction, writes []object.KeyedRecord, at object.Timestamp) {
	horizon, filter := at.Add(-m.Retention), object.RemovalFilter{Transaction: transaction}
	for _, write := range writes {
		h, exists := m.keys.Get(&history{key: write.Key})
		if !exists {
			h = &history{key: write.Key}
			m.keys.ReplaceOrInsert(h)
		}
		m.scheduleExpiry(write.Key, h.getRecord(0), write.Record)
		removal := filter.GetRemoval(h.getRecord(0), write, at)
		if removal != nil {
			m.removals[removal.Record.FileID] = *removal
		}
		if (write.Record == nil || write.Record.Version == at) && !object.IsRetainedKey(write.Key) {
			m.recordEvent(write.Key, at, h.getRecord(0), write.Record)
			m.retainVersion(write.Key, h.getRecord(0), at)
			transaction.RecordWrite(m.times, at, write.Key, object.ChangesEntry(h.getRecord(0), write.Record))
		}
		for len(h.revisions) > 1 && h.revisions[1].at < horizon {
			h.revisions = h.revisions[1:]
		}
		h.revisions = append(h.revisions, revision{at, write.Record})
	}
}

// Submit implements object.Metadata.
func (m *Metadata) Submit(_ context.Context, submitted *object.Transaction) (object.Outcome, error) {
	encoded := codec.Append(nil, submitted)
	if len(encoded) > object.MaxTransactionSize {
		return object.Outcome{}, fmt.Errorf("transaction has %d bytes, limit %d: %w", len(encoded), object.MaxTransactionSize, object.ErrTooLarge)
	}
	transaction := new(object.Transaction)
	if err := codec.Decode(encoded, transaction); err != nil {
		return object.Outcome{}, err
	}
	if err := transaction.CheckAdmission(); err != nil {
		return object.Outcome{}, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	version := m.advancePosition()
	if version > transaction.Deadline {
		return object.Outcome{Version: version, Status: object.StatusExpired}, nil
	}
	if outcome, isDecided := m.outcomes[transaction.ID]; isDecided {
		return outcome, nil
	}
	transaction.ClusterVersion = cmp.Or(m.ClusterVersion, protocol.Newest)
	transaction.BatchTime = time.Now().UnixNano()
	outcome, writes := object.Evaluate(transaction, version, state{m})
	if outcome.Status != object.StatusStale {
		m.outcomes[transaction.ID] = outcome
	}
	if outcome.Status == object.StatusApplied {
		m.install(transaction, writes, version)
		m.install(transaction, object.CreateParents(transaction, transaction.AppendCreations(nil), version, state{m}), version)
		transaction.RecordExplicitTimes(m.times, version, state{m})
		if transaction.GetPolicyChange() != nil {
			m.changePolicies(transaction, version)
		}
	}
	return outcome, nil
}

func (m *Metadata) lookUpRecord(request object.LookupRequest) (object.LookupResult, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if err := m.checkSnapshot(request.At, m.policies.RetainsKey(request.Key, request.At)); err != nil {
		return object.LookupResult{}, err
	}
	return object.LookupResult{Record: m.getRecord(request.Key, request.At)}, nil
}

// TryLookup implements object.Metadata. It succeeds for keys of even length, so
// that callers exercise both of their paths.
func (m *Metadata) TryLookup(request object.LookupRequest) (object.LookupResult, bool) {
	if request.At != 0 || len(request.Key)%2 != 0 {
		return object.LookupResult{}, false
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return object.LookupResult{Record: m.getRecord(request.Key, 0)}, true
}

// Peek implements object.Metadata.
func (m *Metadata) Peek(ctx context.Context, key string) (*object.Record, error) {
	record, _, err := object.Lookup(ctx, m, key, 0)
	return record, err
}

// QueryExtents implements object.Metadata.
func (m *Metadata) QueryExtents(_ context.Context, query object.ExtentQuery) (object.ExtentPage, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	record := m.getRecord(query.Key, 0)
	if record.GetVersion() != query.Version {
		record = cmp.Or(m.getRecord(object.GetRetainedKey(query.Key, query.Version), 0), m.getRecord(query.Key, query.Revision))
	}
	return new(object.TreeReader).QueryExtents(record, &query)
}

// FindRemovals implements object.Metadata.
func (m *Metadata) FindRemovals(_ context.Context, fileID uint64, at object.Timestamp) ([]*object.Removal, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	removal, exists := m.removals[fileID]
	if !exists || removal.Version > at {
		return nil, nil
	}
	removal.Record = *new(object.TreeReader).FlattenRecord(&removal.Record)
	return []*object.Removal{&removal}, nil
}

// GetSnapshot implements object.Metadata.
func (m *Metadata) GetSnapshot(context.Context) (object.Timestamp, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.advancePosition(), nil
}

// GetLogTime implements object.Metadata.
func (m *Metadata) GetLogTime() object.Timestamp {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.getNow()
}

// List implements object.Metadata.
func (m *Metadata) List(_ context.Context, request object.ListRequest) (object.ListPage, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	page := object.ListPage{Timestamp: request.At}
	if err := m.checkSnapshot(request.At, m.policies.RetainsPrefix(request.Prefix, request.At)); err != nil {
		return page, err
	}
	if request.At == 0 {
		page.Timestamp = m.advancePosition()
	}
	previous := request.After
	m.visitKeys(request.Prefix, request.After, func(h *history) bool {
		if object.IsRetainedKey(h.key) && !object.IsRetainedKey(request.Prefix) {
			return true
		}
		record := m.getRecord(h.key, request.At)
		entry := object.ListEntry{Key: h.key}
		if prefix, isFolded := request.GetCommonPrefix(h.key); isFolded {
			entry = object.ListEntry{Key: prefix, IsPrefix: true}
		}
		if record == nil || entry.Key <= previous {
			return true
		}
		page.HasMore = len(page.Entries) == request.Limit
		if page.HasMore {
			return false
		}
		if entry.Key == h.key {
			entry.Info = record.Info
		}
		page.Entries, previous = append(page.Entries, entry), entry.Key
		return true
	})
	return page, nil
}

func (m *Metadata) collectRecords(prefix string) (records []object.KeyedRecord, at object.Timestamp) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.visitKeys(prefix, "", func(h *history) bool {
		if record := h.getRecord(0); record != nil {
			records = append(records, object.KeyedRecord{Key: h.key, Record: record})
		}
		return true
	})
	return records, m.advancePosition()
}

// Scan implements object.Metadata. It visits the keys in descending order.
func (m *Metadata) Scan(_ context.Context, prefix string, visit func([]object.KeyedRecord) error) (object.Timestamp, error) {
	const pageLength = 100
	records, at := m.collectRecords(prefix)
	slices.Reverse(records)
	for index := range records {
		records[index].Record = new(object.TreeReader).FlattenRecord(records[index].Record)
	}
	for page := range slices.Chunk(records, pageLength) {
		if err := visit(page); err != nil {
			return 0, err
		}
	}
	return at, nil
}

// ScanInline implements object.Metadata.
func (m *Metadata) ScanInline(_ context.Context, partition int, after string, maxBytes int) (page []object.KeyedRecord, _ error) {
	records, _ := m.collectRecords("")
	for _, keyed := range records {
		if size := keyed.Record.GetInlineSize(); partition == 0 && keyed.Key > after && size > 0 && maxBytes > 0 {
			page, maxBytes = append(page, keyed), maxBytes-int(size)
		}
	}
	return page, nil
}

// GetUsage implements object.Metadata. Partition 0 holds everything.
func (m *Metadata) GetUsage(_ context.Context, partition int) (usage object.Usage, _ error) {
	if partition != 0 {
		return usage, nil
	}
	records, _ := m.collectRecords("")
	for _, keyed := range records {
		usage.ObjectCount++
		usage.ObjectBytes += keyed.Record.Size
		usage.InlineBytes += keyed.Record.GetInlineSize()
		if object.IsRetainedKey(keyed.Key) {
			usage.RetainedCount, usage.RetainedBytes = usage.RetainedCount+1, usage.RetainedBytes+keyed.Record.Size
		}
	}
	return usage, nil
}
