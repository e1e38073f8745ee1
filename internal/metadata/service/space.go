package service

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/metadata/replica"
)

const spaceCheckInterval = 100 * time.Millisecond

// getDiskSpace returns the result of the last measureSpace.
func (s *pebbleStores) getDiskSpace() diskio.Space {
	if space := s.space.Load(); space != nil {
		return *space
	}
	return diskio.Space{}
}

func (s *pebbleStores) isDiskFull() bool { return s.getDiskSpace().GetFullness(0) != diskio.NotFull }

func (s *Service) monitorSpace(ctx context.Context) {
	for clock.Sleep(ctx, spaceCheckInterval) == nil {
		s.measureSpace()
	}
}

// measureSpace also keeps from other programs the space that deletes need.
func (s *Service) measureSpace() {
	space := diskio.GetSpace(s.config.FS, s.config.Directory)
	s.stores.space.Store(&space)
	if s.config.Reserve != nil {
		s.config.Reserve.Resize(estimateDeletionSpace(s.GetStatus(), space.ReserveBytes))
	}
}

// estimateDeletionSpace returns the bytes that a node writes before a delete frees any: the
// delete's log entry, a checkpoint of the log before it, and a compaction of the stores.
func estimateDeletionSpace(status replica.Status, reserveBytes int64) int64 {
	const recordBytes = 256
	var storeBytes int64
	for index := range status.Executors {
		usage := &status.Executors[index].Usage
		storeBytes += usage.InlineBytes + recordBytes*usage.ObjectCount
	}
	return reserveBytes/8 + status.ResidentLogBytes + min(storeBytes, reserveBytes/2)
}
