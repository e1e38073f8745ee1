package service

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// errorLogInterval separates the log lines of an error that repeats.
const errorLogInterval = 10 * time.Second

// translateError makes a damaged, unreadable or missing file match object.ErrCorrupt. That
// fails later writes, which would otherwise stall behind a compaction that cannot end.
func (s *pebbleStore) translateError(err error) error {
	if err == nil {
		return nil
	}
	// Pebble takes the tables that fencedFS has ignored for damaged ones.
	if s.files.isFenced.Load() {
		return context.Cause(s.writable)
	}
	pathErr, hasPath := errors.AsType[*fs.PathError](err)
	isUnreadable := hasPath && pathErr.Op == "read" && diskio.IsDamage(err)
	// Pebble has no sentinel for a truncated table. A store that has lost its format marker is "not pristine".
	isIncomplete := strings.Contains(err.Error(), "object size mismatch") || errors.Is(err, pebble.ErrDBNotPristine)
	if isUnreadable || isIncomplete || errors.Is(err, errBlobFile) || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", err, object.ErrCorrupt)
		s.failWrites(err)
		s.stores.reportDamage()
	}
	return err
}

var errBlobFile = errors.New("blob file is missing or has a damaged footer")

// checkBlobFiles returns an error if the store at path lacks a blob file. Pebble notices that only
// at a read or in a compaction, and then panics. Opening the store reports any other error.
func checkBlobFiles(path string, options *pebble.Options) error {
	options = options.Clone()
	options.ReadOnly, options.DisableTableStats = true, true
	database, err := pebble.Open(path, options)
	if err != nil {
		return nil //nolint:nilerr // The store may not exist yet.
	}
	for file := range database.DebugCurrentVersion().BlobFiles.All() {
		name := options.FS.PathJoin(path, file.Physical.FileNum.String()+".blob")
		if _, statErr := options.FS.Stat(name); errors.Is(statErr, fs.ErrNotExist) {
			err = fmt.Errorf("%s: %w", name, errBlobFile)
		}
	}
	return errors.Join(err, database.Close())
}

// Open verifies the footer of a blob file before Pebble does. Pebble panics on its own
// corruption error for a footer or a missing file, so the returned error does not wrap that one.
func (t tableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.Open(name, options...)
	isBlob := strings.HasSuffix(name, ".blob")
	if isBlob && errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open %s: %w", name, errBlobFile)
	}
	if err != nil || !isBlob {
		return file, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		// The reader holds nothing but file.
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("open %s: %s: %w", name, err.Error(), errBlobFile)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Infof implements pebble.Logger.
func (*pebbleStore) Infof(string, ...any) {}

// Errorf implements pebble.Logger.
func (s *pebbleStore) Errorf(format string, arguments ...any) {
	s.errorLog.Do(func() { s.logger.Error("store error", "error", fmt.Sprintf(format, arguments...)) })
}

// Fatalf implements pebble.Logger. It must not return: Pebble's state is undefined afterwards.
// The exception is the report of a missing table, which fencedFS only pretended to create.
func (s *pebbleStore) Fatalf(format string, arguments ...any) {
	if !s.files.isFenced.Load() {
		panic("fatal store error: " + fmt.Sprintf(format, arguments...))
	}
}

// waitForRoom waits while Pebble would stall a write. Close could not end that stall.
func (s *pebbleStore) waitForRoom() error {
	for delay := time.Millisecond; s.writable.Err() == nil; delay = min(delay+delay/8, storeRetryDelay) {
		metrics := s.database.Metrics()
		if metrics.MemTable.Size < maxMemtableCount*memtableSize && metrics.Levels[0].Sublevels < maxLevelZeroDepth {
			return nil
		}
		_ = clock.Sleep(s.writable, delay)
	}
	return context.Cause(s.writable)
}
