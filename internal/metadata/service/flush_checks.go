package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// Pebble's memtable has no checksums. So a write is flushed at once, and its keys are read back from
// the new tables. Until they match, reads use a snapshot from before the write (I9).

// damagedMarkerName is a file in a store's directory that says that a table has damaged keys under valid checksums.
const damagedMarkerName = "damaged"

var errDamagedTable = fmt.Errorf("a table of the store has other keys than were written: %w", object.ErrCorrupt)

// flushedTables holds the tables of the current flush open, because a compaction may delete them at once.
type flushedTables struct {
	mutex sync.Mutex
	files []vfs.File
	// err is the first error of opening one.
	err error
}

func (s *pebbleStore) watchFlushes(options *pebble.Options) {
	f := &s.flushed
	options.AddEventListener(pebble.EventListener{
		TableCreated: func(info pebble.TableCreateInfo) {
			if info.Reason != "flushing" {
				return
			}
			file, err := s.stores.fs.Open(info.Path)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if err == nil {
				f.files = append(f.files, file)
			} else if f.err == nil {
				f.err = err
			}
		},
		FlushEnd: func(info pebble.FlushInfo) {
			// Pebble has no sentinel for the flush of an empty memtable.
			if info.Err == nil || info.Err.Error() == "pebble: empty table" {
				return
			}
			// Pebble repeats the flush into other files, which is futile for keys that damage has put out of order.
			f.discardFiles()
			if !errors.Is(info.Err, syscall.ENOSPC) {
				s.failWrites(fmt.Errorf("flush has failed: %w: %w", info.Err, object.ErrUnavailable))
			}
		},
	})
}

func (f *flushedTables) takeFiles() (files []vfs.File, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	files, err, f.files, f.err = f.files, f.err, nil, nil
	return files, err
}

func (f *flushedTables) discardFiles() {
	files, _ := f.takeFiles()
	for _, file := range files {
		_ = file.Close() // It was opened for reading.
	}
}

// hashWrite returns a term of the digest of a set of writes, given the hash of the key.
func hashWrite(keyHash uint64, isDelete bool) uint64 {
	if isDelete {
		return 3 * keyHash
	}
	return keyHash
}

// computeKeyDigest returns the digest of the last write of each key in pairs.
func computeKeyDigest(pairs []executor.Pair) (digest uint64) {
	seen := make(map[xxh3.Uint128]struct{}, len(pairs))
	for _, pair := range slices.Backward(pairs) {
		hash, count := xxh3.Hash128(pair.Key), len(seen)
		if seen[hash] = struct{}{}; len(seen) > count {
			digest += hashWrite(hash.Lo, len(pair.Value) == 0)
		}
	}
	return digest
}

// keysOnlyBlobContext gives each value in a blob file as empty. Pebble's own context formats its handle, which takes a microsecond.
var keysOnlyBlobContext = sstable.TableBlobContext{BlobHandleFn: newHandleSkipper(sstable.DebugHandlesBlobContext.BlobHandleFn)}

// newHandleSkipper takes its types, which Pebble does not export, from its parameter.
func newHandleSkipper[Preface, Value any](func(Preface, []byte) Value) func(Preface, []byte) Value {
	return func(Preface, []byte) (empty Value) { return empty }
}

// verifyFlush compares the tables of the flush that has ended with the digest of its write.
func (s *pebbleStore) verifyFlush(expected uint64) error {
	files, err := s.flushed.takeFiles()
	var digest uint64
	for _, file := range files {
		err = errors.Join(err, s.readTable(file, func(reader *sstable.Reader) error {
			iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, keysOnlyBlobContext)
			if err != nil {
				return err
			}
			for pair := iterator.First(); pair != nil; pair = iterator.Next() {
				digest += hashWrite(xxh3.Hash128(pair.K.UserKey).Lo, pair.Kind() == pebble.InternalKeyKindDelete)
			}
			return errors.Join(iterator.Error(), iterator.Close())
		}))
	}
	if err != nil {
		// The write is unverified, so the store must not continue.
		s.failWrites(s.translateError(err))
		return context.Cause(s.writable)
	}
	if digest == expected {
		return nil
	}
	s.isMemoryDamaged.Store(true)
	marker, err := s.stores.fs.Create(s.stores.fs.PathJoin(s.path, damagedMarkerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(marker.Close(), diskio.SyncDirectory(s.stores.fs, s.path))
	}
	s.failWrites(errors.Join(errDamagedTable, err))
	return context.Cause(s.writable)
}
