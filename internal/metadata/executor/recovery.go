package executor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
)

// loadCheckpoint reads the header and the journal. Its time does not depend on
// the number of records, except once for a migration.
func (e *Executor) loadCheckpoint() error {
	store, header := e.config.Store, &e.maintenance.header
	// What a killed process left may be readable and not durable, yet it is
	// reported as durable and lets the log be truncated (I1).
	if err := store.Flush(); err != nil {
		return err
	}
	if marker, err := store.Get([]byte(importKey)); err != nil || marker != nil {
		return errors.Join(err, ErrIncomplete)
	}
	data, err := store.Get([]byte(headerKey))
	if err != nil || data == nil {
		*header = storeHeader{Format: formatVersion, Slots: e.slots}
		return err
	}
	if format, _ := binary.Uvarint(data); format < legacyFormatVersion || format > formatVersion {
		return fmt.Errorf("store has format version %d, and this release reads versions %d to %d", format, legacyFormatVersion, formatVersion)
	}
	if err := decodeStored(data, header); err != nil {
		return err
	}
	if header.Format == previousFormatVersion {
		header.Format = formatVersion
	}
	if header.Format == formatVersion && !header.Slots.Covers(e.slots) {
		return fmt.Errorf("store holds the slot groups %x, expected %x: %w", header.Slots, e.slots, object.ErrCorrupt)
	}
	data, err = store.Get([]byte(groupsKey))
	if err == nil && data == nil {
		err = e.migrateStore()
	} else if err == nil {
		err = decodeStored(data, &e.maintenance.groups)
	}
	if err == nil {
		err = errors.Join(e.loadPolicies(), e.loadEventLog())
	}
	if err != nil {
		return err
	}
	header.Slots, header.summary = e.slots, e.maintenance.groups.getTotal(e.slots)
	return readSnapshot(store, e.loadJournal)
}

func readSnapshot(store Store, read func(Snapshot) error) error {
	snapshot, err := store.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return read(snapshot)
}

func (e *Executor) loadJournal(snapshot Snapshot) error {
	m, x := &e.maintenance, &e.execution
	for log := range x.journal {
		err := readPrefix(snapshot, journalPrefixes[log:log+1], "", func(_, value []byte) (bool, error) {
			return true, x.journal[log].restoreSegment(bytes.Clone(value))
		})
		if err != nil {
			return err
		}
		for _, stored := range x.journal[log].segments {
			m.storedSegments[log] = append(m.storedSegments[log], stored.last)
		}
	}
	for version, key := range x.journal[changeLog].iterateAfter(0) {
		x.prefixes.changes.addKey(string(key), version)
	}
	var verdict Verdict
	for _, data := range x.journal[verdictLog].iterateAfter(0) {
		if err := decodeStored(data, &verdict); err != nil {
			return err
		}
	}
	for _, data := range x.journal[decisionLog].iterateAfter(0) {
		if err := decodeStored(data, &x.decision); err != nil {
			return err
		}
		if x.decision.Deadline > m.header.Timestamp {
			x.decisions.addDecision(&x.decision)
		}
	}
	x.journal[decisionLog] = versionLog{}
	return nil
}
