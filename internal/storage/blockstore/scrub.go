package blockstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// ProbeDisk idles for probeIdleFactor times as long as the last probe took, at most for maxProbeIdleTime.
// The other limits follow the work of the probe, so that a pause of the disk does not suspend probing.
const (
	probeIdleFactor           = 20
	maxProbeIdleTime          = time.Minute
	maxIdleTimePerListedBlock = 100 * time.Microsecond
	maxIdleTimePerSampledMiB  = 250 * time.Millisecond
)

const (
	probeSampleCount = 8
	// ProbeDisk waits for sampleWaitTimeout, by which a read that hangs has exceeded sampleStallTimeout.
	sampleStallTimeout = 800 * time.Millisecond
	sampleWaitTimeout  = time.Second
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

// scrubBlock reports whether the copy was read and is intact.
func (s *Store) scrubBlock(block BlockInfo) bool {
	isVerified := s.disk.verifyBlock(block.ID)
	if current, _ := s.disk.getBlock(block.ID); !isVerified && current.isDamaged {
		s.config.Logger.Warn("scrub found a damaged block", "block", block.ID)
	}
	s.scrubCount.Add(1)
	return isVerified
}

// ProbeDisk finds deleted block files, a stalled disk and widespread damage, so that a
// status does not rest on the index alone. The listing continues if ctx ends first.
func (s *Store) ProbeDisk(ctx context.Context) {
	sampleCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sampleWaitTimeout)
	defer cancel()
	var sampling sync.WaitGroup
	sampling.Go(func() { requestProbe(sampleCtx, s.sampleRequests) })
	requestProbe(ctx, s.listRequests)
	sampling.Wait()
}

func requestProbe(ctx context.Context, requests chan<- chan struct{}) {
	done := make(chan struct{})
	select {
	case requests <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func runProber(ctx context.Context, requests <-chan chan struct{}, probe func() (maxIdleTime time.Duration)) {
	var idleUntil time.Time
	for {
		select {
		case done := <-requests:
			if start := time.Now(); start.After(idleUntil) {
				maxIdleTime := probe()
				idleUntil = time.Now().Add(min(probeIdleFactor*time.Since(start), maxIdleTime, maxProbeIdleTime))
			}
			close(done)
		case <-ctx.Done():
			return
		}
	}
}

// verifySample reads random copies from the device, up to probeSampleCount or about MaxBlockSize bytes.
func (s *Store) verifySample() (maxIdleTime time.Duration) {
	byteCount := 0
	for _, block := range s.disk.sampleBlocks(probeSampleCount) {
		finish := s.sampleStalls.StartOperation(sampleStallTimeout)
		s.disk.verifyBlock(block.ID)
		finish()
		if byteCount += int(block.Length); byteCount >= MaxBlockSize {
			break
		}
	}
	return maxIdleTimePerSampledMiB * time.Duration(byteCount) >> 20
}

func (s *Store) findDeletedFiles() (maxIdleTime time.Duration) {
	blocks := s.disk.listBlocks(isIntact)
	s.disk.markMissingFiles(blocks)
	return maxIdleTimePerListedBlock * time.Duration(len(blocks))
}

// markMissingFiles marks those of blocks as damaged that the directory does not list.
func (d *disk) markMissingFiles(blocks []localBlock) {
	finish := d.stalls.StartOperation(writeStallTimeout + time.Duration(len(blocks))*listTimeoutPerBlock)
	names, _ := d.fs.List(d.directory) // After an error, each file is opened instead.
	finish()
	slices.Sort(names)
	for _, block := range blocks {
		// A listing can miss a name that is being replaced, so the read decides.
		if _, found := slices.BinarySearch(names, formatGenerationName(block.BlockInfo, block.generation)); !found {
			d.verifyBlock(block.ID)
		}
	}
}

// signal makes a channel with a capacity of one ready.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
