package executor

import (
	"cmp"
	"fmt"

	"tierstore.example/tierstore/internal/base/object"
)

// findRecord is readRecord without I/O and without the check of at against the
// history. isResident is false if the store must be read, or the record is damaged. The caller holds mutex.
func (e *Executor) findRecord(key string, at object.Timestamp) (record *object.Record, version object.Timestamp, isResident bool) {
	if found := e.table.getEntry(key); found != nil {
		read, err := e.readRevision(found, at)
		return read.record, read.getVersion(), err == nil
	}
	return nil, 0, e.table.filter.excludesKey(key) && e.verifyMiss(key) == nil
}

// readRecord returns the record of key at timestamp at, and the position that
// must be stable before a client sees it.
func (e *Executor) readRecord(key string, at object.Timestamp) (*object.Record, object.Timestamp, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	found, err := e.loadEntry(key)
	if err == nil {
		err = e.checkRetained(at)
	}
	if err != nil {
		return nil, 0, err
	}
	read, err := e.readRevision(found, at)
	return read.record, read.getVersion(), err
}

// loadEntry returns the entry of key. The caller holds mutex, which is released
// while the store is read.
func (e *Executor) loadEntry(key string) (*entry, error) {
	found := e.table.getEntry(key)
	if found == nil {
		if err := e.verifyMiss(key); err != nil {
			return nil, err
		}
	}
	if found == nil && e.table.filter.excludesKey(key) {
		found = e.table.addEntry(key, nil, seal{})
	}
	for found == nil {
		checkpointCount := e.table.checkpointCount
		e.table.missedAt = e.applied.Get()
		e.mutex.Unlock()
		record, recordSeal, err := e.loadRecord(key)
		e.mutex.Lock()
		if err != nil {
			return nil, e.wrapReadError(err)
		}
		if record == nil {
			e.table.absentReadCount++
		}
		// During the read, the key may have been written, checkpointed and evicted.
		found = e.table.getEntry(key)
		if found == nil && checkpointCount == e.table.checkpointCount {
			found = e.table.addEntry(key, record, recordSeal)
		}
	}
	return found, nil
}

func (e *Executor) loadRecord(key string) (*object.Record, seal, error) {
	data, err := e.config.Store.Get(getStoreKey(recordPrefix, key))
	if err != nil || data == nil {
		return nil, seal{}, err
	}
	record, isHashed, err := decodeRecord(data)
	return record, seal{record.ComputeChecksum(), isHashed}, err
}

// wrapReadError makes a store failure retryable at another replica. The next
// Maintain reports it, so that the process rebuilds the executor.
func (e *Executor) wrapReadError(err error) error {
	e.maintenance.failure.CompareAndSwap(nil, &err)
	return fmt.Errorf("read partition %v: %v: %w", e.config.Partition, err, object.ErrUnavailable) //nolint:errorlint // The cause's identity must not reach the client.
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
	v, err := e.openPartitionSnapshot(Latest)
	if err != nil {
		return nil, err
	}
	defer v.snapshot.Close()
	addRecord := func(key string, record *object.Record) {
		if record.GetInlineSize() > 0 {
			records, maxSize = append(records, object.KeyedRecord{Key: key, Record: record}), maxSize-record.GetMemorySize()
		}
	}
	// The store's index of inline keys lacks the writes since the last checkpoint.
	cursor := &entryCursor{source: v}
	modified := cursor.seekEntry(after + "\x00")
	var damageErr error
	addModified := func() {
		e.mutex.Lock()
		read, err := e.readRevision(modified, Latest)
		e.mutex.Unlock()
		damageErr = cmp.Or(damageErr, err)
		addRecord(modified.key, read.record)
		modified = cursor.seekEntry(modified.key + "\x00")
	}
	err = readPrefix(v.snapshot, inlinePrefix, after+"\x00", func(key, _ []byte) (bool, error) {
		for maxSize > 0 && modified != nil && modified.key < string(key) {
			addModified()
		}
		switch {
		case maxSize <= 0:
		case modified != nil && modified.key == string(key):
			addModified()
		default:
			// Reading the store directly keeps these records out of the cache.
			record, _, err := e.loadRecord(string(key))
			if err != nil {
				return false, err
			}
			addRecord(string(key), record)
		}
		return maxSize > 0, nil
	})
	if err != nil {
		return nil, e.wrapReadError(err)
	}
	for maxSize > 0 && modified != nil {
		addModified()
	}
	return records, cmp.Or(damageErr, v.checkKeys())
}
