package executor

import (
	"fmt"

	"tierstore.example/tierstore/internal/object"
)

// findRecord is readRecord without I/O and without the check of at against the
// history. isResident is false if the store must be read. The caller holds mutex.
func (e *Executor) findRecord(key string, at object.Timestamp) (record *object.Record, version object.Timestamp, isResident bool) {
	if item := e.overlay.find(key, at); item != nil {
		return item.record, item.getVersion(), true
	}
	record, isResident = e.getCached(key)
	return record, 0, isResident
}

// readRecord returns the record of key at timestamp at, and the position that
// must be stable before a client sees it. Everything in the store is stable.
func (e *Executor) readRecord(key string, at object.Timestamp) (*object.Record, object.Timestamp, error) {
	e.mutex.Lock()
	item := e.overlay.find(key, at)
	e.mutex.Unlock()
	if item != nil {
		return item.record, item.getVersion(), nil
	}
	record, err := e.getStored(key)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err == nil {
		err = e.checkRetained(at)
	}
	return record, 0, err
}

func (e *Executor) checkRetained(at object.Timestamp) error {
	if at < e.floor {
		return fmt.Errorf("snapshot at log time %v is older than the history, which starts at %v: %w",
			at.GetLogTime(), e.floor.GetLogTime(), object.ErrExpired)
	}
	return nil
}

// Peek returns the latest applied record, which may be neither fresh nor stable.
func (e *Executor) Peek(key string) (*object.Record, error) {
	record, _, err := e.readRecord(key, Latest)
	return record, err
}

// ScanInline returns the records with inline bytes after key after, up to about maxSize bytes.
func (e *Executor) ScanInline(after string, maxSize int) (records []object.KeyedRecord, err error) {
	snapshot, err := e.config.Store.NewSnapshot()
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	defer snapshot.Close()
	// Reading the store directly keeps these records out of the cache.
	err = readPrefix(snapshot, inlinePrefix, after+"\x00", func(key, _ []byte) (bool, error) {
		entry := object.KeyedRecord{Key: string(key)}
		e.mutex.Lock()
		item := e.overlay.latest[entry.Key]
		e.mutex.Unlock()
		if item != nil {
			entry.Record = item.record
		} else if entry.Record, err = e.loadRecord(entry.Key); err != nil {
			return false, err
		}
		if entry.Record.GetInlineSize() > 0 {
			records, maxSize = append(records, entry), maxSize-entry.Record.GetMemorySize()
		}
		return maxSize > 0, nil
	})
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	return records, nil
}
