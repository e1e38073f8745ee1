package blockstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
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
	maxListedBlocks  = 1 << 15
	// ProbeDisk waits for sampleWaitTimeout, by which a read that hangs has exceeded sampleStallTimeout.
	sampleStallTimeout = 800 * time.Millisecond
	sampleWaitTimeout  = time.Second
)

// runScrubber verifies every copy on d once per ScrubInterval, evenly paced. The wall
// clock selects the first group, so a node that restarts continues about where it was.
func (s *Store) runScrubber(ctx context.Context, d *Device) {
	interval, index := s.config.Tuning.ScrubInterval, d.index
	if clock.Sleep(ctx, min(interval, time.Minute)) != nil {
		return
	}
	firstGroup := uint64(float64(time.Now().UnixNano()%int64(interval)) / float64(interval) * cluster.GroupCount)
	for dueAt := time.Now(); ; {
		numbers := index.shared.listGroups(nil)
		for block := range index.iterateBlocks(rotateGroups(numbers, firstGroup)) {
			// The cap keeps a pass over few blocks from hiding those stored after it began.
			dueAt = dueAt.Add(min(interval/time.Duration(max(1, index.getTotals().blockCount)), time.Minute))
			if clock.Sleep(ctx, time.Until(dueAt)) != nil {
				return
			}
			// Only the end of ctx fails it, which the next sleep reports.
			_ = d.runInBackground(ctx, block.Length, func() error {
				s.scrubBlock(d, readUncached, block.ID)
				return nil
			})
		}
		if index.getTotals().blockCount == 0 && clock.Sleep(ctx, min(interval, time.Minute)) != nil {
			return
		}
		dueAt = time.Now()
	}
}

// scrubBlock reports whether the copy was read and is intact.
func (s *Store) scrubBlock(d *Device, mode readMode, id object.BlockID) bool {
	if !d.index.hasIntactBlock(id) {
		return false
	}
	isVerified := d.verifyBlockWith(mode, id)
	if current, _ := d.index.getBlock(id); !isVerified && current.isDamaged() {
		s.config.Logger.Warn("scrub found a damaged block", "block", id)
	}
	s.scrubCount.Add(1)
	return isVerified
}

// ProbeDisk finds deleted block files, a replaced or stalled disk and widespread damage, so that a
// status does not rest on the index alone. The listing continues if ctx ends first.
func (s *Store) ProbeDisk(ctx context.Context) {
	s.devices.runOnEachDevice(func(d *Device) { d.requestProbes(ctx) })
}

func (s *DeviceSet) startProbers(ctx context.Context, d *Device) {
	d.background.Go(func() {
		runProber(ctx, d.identityRequests, func() (maxIdleTime time.Duration) {
			s.detachIfGone(d)
			return 0
		})
	})
	d.background.Go(func() { runProber(ctx, d.listRequests, d.findDeletedFiles) })
	d.background.Go(func() { runProber(ctx, d.sampleRequests, d.verifySample) })
}

func (d *Device) requestProbes(ctx context.Context) {
	sampleCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sampleWaitTimeout)
	defer cancel()
	var sampling sync.WaitGroup
	sampling.Go(func() { requestProbe(sampleCtx, d.sampleRequests) })
	sampling.Go(func() { requestProbe(sampleCtx, d.identityRequests) })
	requestProbe(ctx, d.listRequests)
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
func (d *Device) verifySample() (maxIdleTime time.Duration) {
	byteCount := 0
	for _, block := range d.index.sampleBlocks(probeSampleCount) {
		finish := d.sampleStalls.StartOperation(sampleStallTimeout)
		d.verifyBlock(block.ID)
		finish()
		if byteCount += int(block.Length); byteCount >= MaxBlockSize {
			break
		}
	}
	return maxIdleTimePerSampledMiB * time.Duration(byteCount) >> 20
}

// findDeletedFiles lists the next subdirectories in turn, until they cover maxListedBlocks or all have been listed.
func (d *Device) findDeletedFiles() (maxIdleTime time.Duration) {
	index := d.index.shared
	var counts [subdirectoryCount]int
	numbers := index.listGroups(func(number uint64, group *blockGroup) bool {
		counts[number%subdirectoryCount] += len(group.blocks)
		return true
	})
	var isListed [subdirectoryCount]bool
	listedCount := 0
	for ; listedCount < maxListedBlocks && !isListed[d.nextListedSubdirectory]; d.nextListedSubdirectory++ {
		isListed[d.nextListedSubdirectory] = true
		listedCount += counts[d.nextListedSubdirectory]
	}
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return !isListed[number%subdirectoryCount] })
	d.markMissingFiles(numbers, d.index.getTotals().flatCount > maxListedBlocks)
	return maxIdleTimePerListedBlock * time.Duration(listedCount)
}

// signal makes a channel with a capacity of one ready.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
