package executor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// loadCheckpoint reads the header and the journal. Its time does not depend on
// the number of records, except once after a split or a migration.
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
	if format, _ := binary.Uvarint(data); format != formatVersion && format != legacyFormatVersion {
		return fmt.Errorf("store has format version %d, and this release reads versions %d and %d", format, legacyFormatVersion, formatVersion)
	}
	if err := decodeStored(data, header); err != nil {
		return err
	}
	if header.Format == formatVersion && !header.Slots.Covers(e.slots) {
		return fmt.Errorf("store holds the slot groups %x, expected %x: %w", header.Slots, e.slots, object.ErrCorrupt)
	}
	if header.Slots != e.slots {
		if err := e.rewriteHeader(); err != nil {
			return err
		}
	}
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

// rewriteHeader computes the summary from the records, and migrates a legacy store.
func (e *Executor) rewriteHeader() error {
	header := &e.maintenance.header
	var pairs []Pair
	err := readSnapshot(e.config.Store, func(snapshot Snapshot) (err error) {
		if header.Format == legacyFormatVersion {
			if pairs, err = e.convertLegacyJournal(snapshot); err != nil {
				return err
			}
		}
		header.Format, header.Slots, header.summary = formatVersion, e.slots, summary{}
		var record object.Record
		return readPrefix(snapshot, recordPrefix, "", func(key, value []byte) (bool, error) {
			record = object.Record{}
			err := decodeStored(value, &record)
			header.addRecord(xxh3.Hash(key), &record, 1)
			return true, err
		})
	})
	if err == nil {
		err = e.config.Store.Write(append(pairs, Pair{[]byte(headerKey), codec.Append(nil, header)}))
	}
	if err != nil {
		return err
	}
	return e.config.Store.Flush()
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
