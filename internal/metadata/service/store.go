package service

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

const (
	storeDirectoryPrefix = "partition-"
	// discardedSuffix marks a directory that is no longer read.
	discardedSuffix = ".discarded"
	// memtableSize is small because executors buffer and sort their own writes. Pebble
	// flushes a batch of more than half this size as it is, without a skiplist.
	memtableSize = 256 << 10
	// Each checkpoint spans the whole key range, so a compaction of level 0 rewrites
	// all of the next level. It therefore waits for levelZeroDepth checkpoints. The
	// gain of each of these settings is in journal/executor-speed.md.
	levelZeroDepth    = 12
	levelZeroFileSize = 16 << 20
	blockSize         = 16 << 10
	// Writes wait at maxMemtableCount unflushed memtables and at maxLevelZeroDepth.
	maxMemtableCount  = 4
	maxLevelZeroDepth = 64
)

// valueSeparation keeps inline values out of compactions. Most are overwritten or
// destaged before a blob file would be rewritten.
var valueSeparation = pebble.ValueSeparationPolicy{
	Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 30, RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.5,
}

var errClosed = fmt.Errorf("store or snapshot is closed: %w", object.ErrUnavailable)

// pebbleStores implements replica.Stores with one Pebble database per partition.
type pebbleStores struct {
	fs        vfs.FS
	directory string
	cache     *pebble.Cache
	logger    *slog.Logger
	// damage is Config.DiskDamage.
	damage chan<- struct{}
	space  atomic.Pointer[diskio.Space]
}

func (s *pebbleStores) reportDamage() {
	select {
	case s.damage <- struct{}{}:
	default:
	}
}

func (s *pebbleStores) getPath(partition int) string {
	return s.fs.PathJoin(s.directory, storeDirectoryPrefix+strconv.Itoa(partition))
}

func (s *pebbleStores) Open(partition int) (executor.Store, error) {
	logger := s.logger.With("partition", partition)
	store := &pebbleStore{stores: s, path: s.getPath(partition), logger: logger, snapshots: map[*pebbleSnapshot]struct{}{}}
	store.errorLog.Interval = errorLogInterval
	store.writable, store.failWrites = context.WithCancelCause(context.Background())
	store.files = &fencedFS{FS: s.fs, reportFailure: func(err error) {
		store.failWrites(fmt.Errorf("store has failed: %w: %w", err, object.ErrUnavailable))
	}}
	options := &pebble.Options{
		FS: tableFS{store.files}, Cache: s.cache, Logger: store,
		// The replica's own log replays whatever was not flushed.
		DisableWAL:            true,
		FormatMajorVersion:    pebble.FormatValueSeparation,
		MemTableSize:          memtableSize,
		L0CompactionThreshold: levelZeroDepth,
		// waitForRoom replaces Pebble's write stalls.
		MemTableStopWritesThreshold: math.MaxInt32,
		L0StopWritesThreshold:       math.MaxInt32,
		EventListener: &pebble.EventListener{
			// The default handler exits the process.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				if errors.Is(store.translateError(info.Details), object.ErrCorrupt) {
					logger.Error("store is corrupt", "path", info.Path, "error", info.Details.Error())
				}
			},
			BackgroundError: func(err error) { store.Errorf("%v", store.translateError(err)) },
		},
	}
	options.Levels[0].FilterPolicy = tableFilterPolicy{}
	options.Levels[0].IndexBlockSize = indexBlockSize
	options.Levels[0].BlockSize, options.TargetFileSizes[0] = blockSize, levelZeroFileSize
	options.Experimental.ValueSeparationPolicy = s.getValueSeparation
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	store.verifyCachedBlocks(options)
	err := checkBlobFiles(store.path, options)
	if _, statErr := s.fs.Stat(s.fs.PathJoin(store.path, damagedMarkerName)); statErr == nil {
		err = errDamagedTable
	}
	if err == nil {
		store.watchTables(options)
		store.watchFlushes(options)
		store.database, err = pebble.Open(store.path, options)
	}
	if err == nil && store.files.isFenced.Load() {
		err = errors.Join(context.Cause(store.writable), store.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("open store of partition %d: %w", partition, store.translateError(err))
	}
	store.startCatalog()
	store.operations.Go(store.reclaimSpace)
	return store, nil
}

// Remove renames before it deletes, so that a crash leaves no partial store.
func (s *pebbleStores) Remove(partition int) error {
	path := s.getPath(partition)
	if err := discardDirectory(s.fs, path); err != nil {
		return err
	}
	return s.fs.RemoveAll(path + discardedSuffix)
}

func (s *pebbleStores) List() ([]int, error) {
	names, err := s.fs.List(s.directory)
	var partitions []int
	for _, name := range names {
		number, hasPrefix := strings.CutPrefix(name, storeDirectoryPrefix)
		if partition, err := strconv.Atoi(number); hasPrefix && err == nil {
			partitions = append(partitions, partition)
		}
	}
	slices.Sort(partitions)
	return partitions, err
}

// discardDirectory durably renames path, replacing the previously discarded copy.
func discardDirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := fileSystem.RemoveAll(path + discardedSuffix); err != nil {
		return err
	}
	if err := fileSystem.Rename(path, path+discardedSuffix); err != nil {
		return err
	}
	return diskio.SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// pebbleStore implements executor.Store. Pebble panics on use after Close, so
// operations are counted and Close waits for them.
type pebbleStore struct {
	stores   *pebbleStores
	path     string
	database *pebble.DB
	logger   *slog.Logger
	errorLog rate.Sometimes
	// writable ends with the first damage or fatal error, or with errClosed.
	writable   context.Context
	failWrites context.CancelCauseFunc
	files      *fencedFS
	operations sync.WaitGroup
	// isMemoryDamaged fails every read that ends after it is set.
	isMemoryDamaged atomic.Bool
	catalog         tableCatalog
	flushed         flushedTables
	// writeMutex lets a flush hold exactly one write.
	writeMutex sync.Mutex

	mutex     sync.Mutex
	isClosed  bool
	snapshots map[*pebbleSnapshot]struct{}
	// beforeWrite is what reads see while a write is unverified.
	beforeWrite *sharedSnapshot
}

// beginOperation reports whether the store is open. If so, the caller must call operations.Done.
func (s *pebbleStore) beginOperation() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.operations.Add(1)
	}
	return !s.isClosed
}

func (s *pebbleStore) Get(key []byte) (value []byte, err error) {
	if !s.beginOperation() {
		return nil, errClosed
	}
	defer s.operations.Done()
	defer s.reportMemoryDamage(&err)
	tables, err := s.listTables()
	if err != nil {
		return nil, err
	}
	var reader pebble.Reader = s.database
	if shared := s.acquireBeforeWrite(); shared != nil {
		defer shared.release()
		reader = shared.Snapshot
	}
	value, closer, err := reader.Get(key)
	if err == nil {
		value = bytes.Clone(value)
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, s.translateError(err)
	}
	s.verifyBounds(tables)
	return value, s.verifyIndexes(tables, key, key, nil)
}

// Write returns once pairs are durable.
func (s *pebbleStore) Write(pairs []executor.Pair) error {
	if !s.beginOperation() {
		return errClosed
	}
	defer s.operations.Done()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.waitForRoom()
	if err != nil {
		return err
	}
	// pairOverhead covers a pair's kind and lengths in the batch.
	const pairOverhead = 12
	size := pairOverhead
	for _, pair := range pairs {
		size += len(pair.Key) + len(pair.Value) + pairOverhead
	}
	batch := s.database.NewBatchWithSize(size)
	for _, pair := range pairs {
		if len(pair.Value) == 0 {
			err = batch.Delete(pair.Key, nil)
		} else {
			err = batch.Set(pair.Key, pair.Value, nil)
		}
		if err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	s.replaceBeforeWrite(newSharedSnapshot(s.database))
	err = errors.Join(s.translateError(batch.Commit(pebble.NoSync)), batch.Close())
	if err == nil {
		err = s.flushMemtable()
	}
	if err == nil {
		err = s.verifyFlush(computeKeyDigest(pairs))
	}
	if err != nil {
		s.failWrites(err)
		return err
	}
	s.replaceBeforeWrite(nil)
	return nil
}

// Flush only reports a failure, since each Write is durable.
func (s *pebbleStore) Flush() error { return context.Cause(s.writable) }

// flushMemtable also returns on Close, because Pebble retries a failing flush indefinitely.
func (s *pebbleStore) flushMemtable() error {
	flushed, err := s.database.AsyncFlush()
	if err != nil {
		return s.translateError(err)
	}
	select {
	case <-flushed:
	case <-s.writable.Done():
	}
	// tableFS hides some errors from Pebble, so a flush that has ended may have failed.
	return context.Cause(s.writable)
}

func (s *pebbleStore) NewSnapshot() (executor.Snapshot, error) {
	if !s.beginOperation() {
		return nil, errClosed
	}
	defer s.operations.Done()
	// An idle executor's scrub learns here that a compaction has failed the store.
	if s.files.isFenced.Load() {
		return nil, context.Cause(s.writable)
	}
	snapshot := &pebbleSnapshot{store: s, snapshot: s.acquireBeforeWrite()}
	if snapshot.snapshot == nil {
		snapshot.snapshot = newSharedSnapshot(s.database)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots[snapshot] = struct{}{}
	return snapshot, nil
}

func (s *pebbleStore) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	if wasClosed {
		return errClosed
	}
	s.failWrites(errClosed)
	s.operations.Wait()
	s.mutex.Lock()
	snapshots := slices.Collect(maps.Keys(s.snapshots))
	s.mutex.Unlock()
	for _, snapshot := range snapshots {
		snapshot.Close()
	}
	s.replaceBeforeWrite(nil)
	defer s.flushed.discardFiles()
	return s.database.Close()
}
