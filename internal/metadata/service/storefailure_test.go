package service

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/diskio/disktest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// newFaultyStores returns stores in memory whose operations fail as inject says.
func newFaultyStores(t *testing.T, inject errorfs.InjectorFunc) *pebbleStores {
	stores := &pebbleStores{
		fs: errorfs.Wrap(vfs.NewMem(), inject), cache: pebble.NewCache(0), logger: slog.New(slog.DiscardHandler),
	}
	t.Cleanup(stores.cache.Unref)
	return stores
}

func writeDurably(store executor.Store, key string, value []byte) error {
	err := store.Write([]executor.Pair{{Key: []byte(key), Value: value}})
	if err != nil {
		return err
	}
	return store.Flush()
}

// Each write of the creation, the reopening and the flushes fails in turn.
func TestStoreSurvivesFullDiskAtEveryWrite(t *testing.T) {
	for writeCount, isFull := int64(0), true; isFull; writeCount++ {
		var remainingCount atomic.Int64
		remainingCount.Store(writeCount)
		stores := newFaultyStores(t, func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingCount.Add(-1) == -1 {
				return syscall.ENOSPC
			}
			return nil
		})
		flushedKeys, err := writeUntilFull(stores)
		require.NotErrorIs(t, err, object.ErrCorrupt)
		isFull = remainingCount.Swap(-1) < 0
		require.NoError(t, checkRecovery(stores, flushedKeys), "failure of write %d", writeCount)
	}
}

// writeUntilFull opens the store twice and flushes one key each time.
func writeUntilFull(stores *pebbleStores) (flushedKeys []string, _ error) {
	for _, key := range []string{"first", "second"} {
		store, err := stores.Open(0)
		if err == nil {
			err = writeDurably(store, key, largeValue[:1024])
			_ = store.Close()
		}
		if err != nil {
			return flushedKeys, err
		}
		flushedKeys = append(flushedKeys, key)
	}
	return flushedKeys, nil
}

func checkRecovery(stores *pebbleStores, flushedKeys []string) error {
	store, err := stores.Open(0)
	if err != nil {
		return err
	}
	defer store.Close()
	for _, key := range flushedKeys {
		value, err := store.Get([]byte(key))
		if len(value) != 1024 {
			return errors.Join(fmt.Errorf("flushed key %q has %d bytes, expected 1024", key, len(value)), err)
		}
	}
	return writeDurably(store, "last", largeValue)
}

type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

// brieflyFullFS reports no free space before fullUntil.
type brieflyFullFS struct {
	vfs.FS
	fullUntil time.Time
	callCount atomic.Int64
}

func (f *brieflyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	f.callCount.Add(1)
	if time.Now().Before(f.fullUntil) {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

func TestFlushOnFullDiskBacksOffAndCompletes(t *testing.T) {
	stores := newFaultyStores(t, nil)
	disk := &brieflyFullFS{FS: vfs.NewMem(), fullUntil: time.Now().Add(3 * storeRetryDelay)}
	stores.fs = disk
	var lineCount lineCounter
	stores.logger = slog.New(slog.NewTextHandler(&lineCount, nil))
	store, err := stores.Open(0)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, writeDurably(store, "key", []byte("value")))
	require.Less(t, disk.callCount.Load(), int64(20))
	require.LessOrEqual(t, lineCount.Load(), int64(1))
}

func TestUnreadableTableIsCorrupt(t *testing.T) {
	var isDamaged atomic.Bool
	store, err := newFaultyStores(t, func(operation errorfs.Op) error {
		if isDamaged.Load() && operation.Kind == errorfs.OpFileReadAt {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}).Open(0)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, writeDurably(store, "key", largeValue))
	isDamaged.Store(true)
	_, err = store.Get([]byte("key"))
	require.ErrorIs(t, err, object.ErrCorrupt)
}

func TestDeletesFreeSpaceOnFullDisk(t *testing.T) {
	stores, store := createStore(t)
	defer store.Close()
	countBlobFiles := func() int {
		paths, _ := filepath.Glob(filepath.Join(stores.getPath(0), "*.blob"))
		return len(paths)
	}
	require.NoError(t, writeDurably(store, "large", nil))
	require.Equal(t, 1, countBlobFiles())
	stores.space.Store(&diskio.Space{FreeBytes: 1, ReserveBytes: 2})
	require.Eventually(t, func() bool { return countBlobFiles() == 0 }, time.Minute, 50*time.Millisecond)
}

func TestFlushThatDoesNotFitLeavesNoFiles(t *testing.T) {
	stores := newFaultyStores(t, nil)
	stores.fs, stores.directory = vfs.Default, t.TempDir()
	disktest.MountTmpfs(t, stores.directory, 16)
	var lineCount lineCounter
	stores.logger = slog.New(slog.NewTextHandler(&lineCount, nil))
	store, err := stores.Open(0)
	require.NoError(t, err)
	var pairs []executor.Pair
	for index := range 30 {
		pairs = append(pairs, executor.Pair{Key: []byte{'k', byte(index)}, Value: largeValue})
	}
	result := make(chan error)
	go func() { result <- store.Write(pairs) }()
	require.Eventually(t, func() bool { return lineCount.Load() > 0 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, store.Close())
	require.ErrorIs(t, <-result, errClosed)
	require.Greater(t, diskio.GetSpace(vfs.Default, stores.directory).FreeBytes, int64(10<<20))
}
