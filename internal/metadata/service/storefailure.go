package service

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"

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
	if isUnreadable || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", err, object.ErrCorrupt)
		s.failWrites(err)
		s.stores.reportDamage()
	}
	return err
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
