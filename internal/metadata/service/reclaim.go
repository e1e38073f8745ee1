package service

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// Pebble frees the space of deleted records only when later writes cause a
// compaction, and full disks admit none. So a store on a full disk compacts by itself.

const (
	// A store pauses between those compactions for reclaimInterval, or for
	// reclaimIdleFactor times as long as the last one took.
	reclaimInterval   = 2 * time.Second
	reclaimIdleFactor = 3
	// fullGarbageRatio replaces the TargetGarbageRatio of blob files on a full disk.
	fullGarbageRatio = 0.02
)

func (s *pebbleStores) getValueSeparation() pebble.ValueSeparationPolicy {
	policy := valueSeparation
	if s.isDiskFull() {
		policy.TargetGarbageRatio = fullGarbageRatio
	}
	return policy
}

// reclaimSpace runs until the store closes or fails.
func (s *pebbleStore) reclaimSpace() {
	// No executor's key is as low as lowerKey or as high as upperKey.
	lowerKey, upperKey := []byte{0}, []byte{0xff}
	for delay := reclaimInterval; clock.Sleep(s.writable, delay) == nil; {
		if !s.stores.isDiskFull() {
			continue
		}
		startedAt := clock.Now()
		blobs := s.database.Metrics().BlobFiles
		if float64(blobs.ReferencedValueSize) < (1-fullGarbageRatio)*float64(blobs.ValueSize) {
			// Pebble notices that a blob file is old enough to rewrite only when its set of files changes.
			_ = s.Write([]executor.Pair{{Key: lowerKey}})
		}
		// This does nothing once all tables are in the last level. Pebble reports a failure as a background error.
		_ = s.database.Compact(s.writable, lowerKey, upperKey, true)
		delay = max(reclaimInterval, reclaimIdleFactor*(clock.Now()-startedAt))
	}
}
