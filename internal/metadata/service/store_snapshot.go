package service

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"tierstore.example/tierstore/internal/metadata/executor"
)

// sharedSnapshot is closed by its last user.
type sharedSnapshot struct {
	*pebble.Snapshot
	referenceCount atomic.Int32
}

func newSharedSnapshot(database *pebble.DB) *sharedSnapshot {
	shared := &sharedSnapshot{Snapshot: database.NewSnapshot()}
	shared.referenceCount.Store(1)
	return shared
}

func (s *sharedSnapshot) release() {
	if s.referenceCount.Add(-1) == 0 {
		_ = s.Close() // It always returns nil.
	}
}

// acquireBeforeWrite returns a reference to s.beforeWrite, or nil.
func (s *pebbleStore) acquireBeforeWrite() *sharedSnapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.beforeWrite != nil {
		s.beforeWrite.referenceCount.Add(1)
	}
	return s.beforeWrite
}

func (s *pebbleStore) replaceBeforeWrite(next *sharedSnapshot) {
	s.mutex.Lock()
	previous := s.beforeWrite
	s.beforeWrite = next
	s.mutex.Unlock()
	if previous != nil {
		previous.release()
	}
}

type pebbleSnapshot struct {
	store *pebbleStore
	mutex sync.RWMutex
	// snapshot is nil after Close. An open iterator does not depend on it.
	snapshot *sharedSnapshot
}

func (s *pebbleSnapshot) newIterator(lower, upper []byte) (*pebble.Iterator, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.snapshot == nil {
		return nil, errClosed
	}
	return s.snapshot.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
}

func (s *pebbleSnapshot) Read(lower, upper []byte, read func(executor.Iterator) error) (err error) {
	if !s.store.beginOperation() {
		return errClosed
	}
	defer s.store.operations.Done()
	defer s.store.reportMemoryDamage(&err)
	tables, err := s.store.listTables()
	if err != nil {
		return err
	}
	iterator, err := s.newIterator(lower, upper)
	if err != nil {
		return s.store.translateError(err)
	}
	checked := &checkedIterator{Iterator: iterator, store: s.store, tables: tables, upper: upper, verified: map[*indexSeal]struct{}{}}
	err = read(checked)
	checked.finishRun()
	s.store.verifyBounds(tables)
	closeErr := iterator.Close()
	if checked.err == nil {
		checked.err = closeErr
	}
	if checked.err != nil {
		return s.store.translateError(checked.err)
	}
	return err
}

func (s *pebbleSnapshot) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshot == nil {
		return
	}
	s.snapshot.release()
	s.snapshot = nil
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	delete(s.store.snapshots, s)
}

// checkedIterator keeps the first read error, which Pebble clears on each seek, and verifies the index blocks that it has used.
type checkedIterator struct {
	*pebble.Iterator
	err      error
	store    *pebbleStore
	tables   []*tableSeal
	verified map[*indexSeal]struct{}
	// first is the target of the last seek, or nil. upper is the iterator's bound.
	first, upper []byte
}

// finishRun checks the steps since the last seek.
func (i *checkedIterator) finishRun() {
	if i.err == nil {
		i.err = i.Error()
	}
	if i.err == nil && i.first != nil {
		last := i.upper
		if i.Valid() {
			last = i.Key()
		}
		i.err = i.store.verifyIndexes(i.tables, i.first, last, i.verified)
	}
}

func (i *checkedIterator) SeekGE(key []byte) bool {
	i.finishRun()
	i.first = append(i.first[:0], key...)
	return i.err == nil && i.Iterator.SeekGE(key)
}
