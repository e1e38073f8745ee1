package blockstore

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/diskio"
)

const (
	// A starting node verifies startupSampleCount blocks before it trusts its disk.
	startupSampleCount = 16
	// A damaged disk is trusted again after trustedRunLength intact blocks in a row,
	// although its verification goes on.
	trustedRunLength = 1024
	// suspectFileName exists in the block directory until that verification has ended.
	suspectFileName = "suspect"
)

// runScrubber verifies every local copy once per ScrubInterval, evenly paced. The
// order is random, so a node that restarts often does not recheck the same blocks.
func (s *Store) runScrubber(ctx context.Context) {
	interval := s.config.Tuning.ScrubInterval
	for clock.Sleep(ctx, min(interval, time.Minute)) == nil {
		blocks := s.disk.listBlocks(isIntact)
		for _, block := range blocks {
			// The cap keeps a pass over few blocks from hiding those stored after it began.
			if clock.Sleep(ctx, min(interval/time.Duration(len(blocks)), time.Minute)) != nil {
				return
			}
			s.scrubBlock(block.BlockInfo)
		}
	}
}

func isIntact(block *localBlock) bool { return !block.isDamaged }

func (s *Store) scrubBlock(block BlockInfo) {
	if !s.disk.verifyBlock(block.ID) {
		if current, _ := s.disk.getBlock(block.ID); current.isDamaged {
			s.config.Logger.Warn("scrub found a damaged block", "block", block.ID)
		}
	}
	s.scrubCount.Add(1)
}

// runVerifier verifies every local copy as soon as any damage is found on the disk.
// Damage is rarely confined to one file, and copies that merely have not been read
// would count toward redundancy until the scrubber reached them.
func (s *Store) runVerifier(ctx context.Context, sample []localBlock) {
	if _, err := s.disk.fs.Stat(s.disk.getSuspectPath()); err == nil {
		s.disk.markSuspect()
	}
	for _, block := range sample {
		s.scrubBlock(block.BlockInfo)
	}
	for {
		if len(s.disk.damage) == 0 && len(s.config.DiskDamage) == 0 {
			s.disk.isSuspect.Store(false)
		}
		select {
		case <-s.disk.damage:
		case <-s.config.DiskDamage:
		case <-ctx.Done():
			return
		}
		if err := s.verifyAllBlocks(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("recording the state of the disk's verification failed", "error", err)
		}
	}
}

func (s *Store) verifyAllBlocks(ctx context.Context) error {
	s.disk.isSuspect.Store(true)
	marker, markerErr := s.disk.fs.Create(s.disk.getSuspectPath(), vfs.WriteCategoryUnspecified)
	if markerErr == nil {
		markerErr = errors.Join(marker.Close(), diskio.SyncDirectory(s.disk.fs, s.disk.directory))
	}
	blocks := s.disk.listBlocks(isIntact)
	s.config.Logger.Warn("the disk has damaged files; verifying every block", "blocks", len(blocks))
	limiter := rate.NewLimiter(s.repairs.limiter.Limit(), MaxBlockSize)
	runLength := 0
	for _, block := range blocks {
		if err := limiter.WaitN(ctx, int(block.Length)); err != nil {
			return err
		}
		runLength++
		s.scrubBlock(block.BlockInfo)
		select {
		case <-s.disk.damage:
			runLength = 0
		default:
		}
		s.disk.isSuspect.Store(runLength < trustedRunLength)
	}
	if markerErr != nil {
		return markerErr
	}
	return s.disk.fs.Remove(s.disk.getSuspectPath())
}

func (d *disk) getSuspectPath() string { return d.fs.PathJoin(d.directory, suspectFileName) }

// markSuspect starts a verification of the whole disk, unless one is running.
func (d *disk) markSuspect() {
	d.isSuspect.Store(true)
	signal(d.damage)
}

// signal makes a channel with a capacity of one ready.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
