package blockstore

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// A starting node verifies startupSampleCount blocks before it trusts its disk.
	startupSampleCount = 16
	// markerSuffix names an empty file beside the block directory, which exists while the
	// disk has no known damage. Damage unlinks it, because a full disk cannot create a file.
	markerSuffix = ".verified"
	// verifierRetryInterval follows a transient read error or a failed update of the marker.
	verifierRetryInterval = time.Second
	// After cleanSampleCount intact copies in a row, less than 0.12% are damaged, with a confidence of 99%.
	cleanSampleCount = 4096
	// verifierWorkerCount copies are read at once, if the device's pacer admits them.
	verifierWorkerCount = 8
)

// verificationState says whether copies that have not been read may be damaged.
type verificationState struct {
	// isSuspect holds from the start of the process, or from damage, until the verifier is idle.
	isSuspect atomic.Bool
	// cleanCount counts the copies that the verifier has found intact since the latest damage.
	cleanCount atomic.Int64
	// requests is ready when all copies must be verified.
	requests chan struct{}
	// isMarkerStale says that damage was found and the marker could not be removed.
	isMarkerStale atomic.Bool

	// mutex orders a discovery of damage with the creation of the marker.
	mutex     sync.Mutex
	hasMarker bool
}

func (d *Device) getMarkerPath() string { return d.directory + markerSuffix }

func (d *Device) loadVerificationState() {
	defer d.stalls.StartOperation(writeStallTimeout)()
	_, err := d.fs.Stat(d.getMarkerPath())
	d.verification.mutex.Lock()
	d.verification.hasMarker = err == nil
	d.verification.mutex.Unlock()
	d.loadLossState(err == nil)
	d.startupSample = d.index.sampleBlocks(startupSampleCount)
	if d.index.getTotals().blockCount == 0 {
		d.finishVerification()
	} else if err != nil || d.verification.isMarkerStale.Load() {
		signal(d.verification.requests)
	}
}

// removeMarker needs verification.mutex.
func (d *Device) removeMarker() {
	defer d.stalls.StartOperation(writeStallTimeout)()
	err := d.fs.Remove(d.getMarkerPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = diskio.SyncDirectory(d.fs, d.fs.PathDir(d.directory))
	}
	d.verification.hasMarker = false
	d.verification.isMarkerStale.Store(err != nil)
}

// markSuspect requests a verification of the whole disk.
func (d *Device) markSuspect() {
	d.verification.cleanCount.Store(0)
	d.verification.isSuspect.Store(true)
	d.verification.mutex.Lock()
	defer d.verification.mutex.Unlock()
	d.verification.isSuspect.Store(true)
	signal(d.verification.requests)
	if d.verification.hasMarker {
		d.removeMarker()
	}
}

// markDamaged marks the copy that block describes, and reports whether that is still the indexed one.
// New damage may be newer than a running verification, so with requestsVerification it starts another.
func (d *Device) markDamaged(block localBlock, requestsVerification bool) (isCurrent bool) {
	isNew := false
	d.index.updateBlock(block.ID, func(current *localBlock) {
		isCurrent = current.revision == block.revision
		isNew = isCurrent && !current.isDamaged()
		if isNew {
			// A repair may end before markSuspect runs.
			d.verification.cleanCount.Store(0)
			d.verification.isSuspect.Store(true)
			current.flags = current.flags&^(flagSettled|flagVerified) | flagDamaged
		}
	})
	if isNew && requestsVerification {
		d.markSuspect()
	}
	return isCurrent
}

// markUnrepairable reports whether block id has a damaged copy that was not yet marked.
func (d *Device) markUnrepairable(id object.BlockID) (isNew bool) {
	d.index.updateBlock(id, func(block *localBlock) {
		isNew = block.isDamaged() && !block.hasFlag(flagUnrepairable)
		if isNew {
			block.flags |= flagUnrepairable
		}
	})
	return isNew
}

// finishVerification ends the suspicion unless another verification is requested, and
// creates the marker once every damaged copy is replaced.
func (d *Device) finishVerification() {
	state := &d.verification
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isMarkerStale.Load() {
		d.removeMarker()
	}
	if len(state.requests) > 0 {
		return
	}
	// The index's mutex orders this with markDamaged.
	d.index.shared.mutex.RLock()
	hasDamage := d.index.shared.deviceTotals[d.index.number].damagedCount > 0
	state.isSuspect.Store(hasDamage)
	d.index.shared.mutex.RUnlock()
	if state.hasMarker || hasDamage {
		return
	}
	// A marker that is lost only costs a verification.
	state.hasMarker = d.createMarker(d.getMarkerPath())
}

// runVerifier verifies every local copy as soon as any damage is found on the disk.
// Damage is rarely confined to one file, and copies that merely have not been read
// would count toward redundancy until the scrubber reached them.
func (s *Store) runVerifier(ctx context.Context, d *Device) {
	var diskDamage <-chan struct{}
	if s.devices.isOnDataDisk(d) {
		diskDamage = s.config.DiskDamage
	}
	for _, block := range d.startupSample {
		s.scrubBlock(d, readUncached, block.ID)
	}
	ticker := time.NewTicker(verifierRetryInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if len(diskDamage) == 0 {
			d.finishVerification()
		}
		select {
		case <-d.verification.requests:
			s.verifyAllBlocks(ctx, d)
		case <-diskDamage:
			d.markSuspect()
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// verifyAllBlocks returns when each copy is verified or marked as damaged, or ctx ends.
// On a large device it starts with a sample, which soon shows whether the damage is isolated.
func (s *Store) verifyAllBlocks(ctx context.Context, d *Device) {
	index := d.index
	count := index.getTotals().blockCount
	s.config.Logger.Warn("the disk may have damaged files; verifying every block", "directory", d.disk.Directory, "blocks", count)
	limiter := rate.NewLimiter(s.repairs.limiter.Limit(), MaxBlockSize)
	var group errgroup.Group
	group.SetLimit(verifierWorkerCount)
	startVerification := func(block localBlock) {
		group.Go(func() error {
			if err := limiter.WaitN(ctx, int(block.Length)); err != nil {
				return err
			}
			return d.runInBackground(ctx, block.Length, func() error { return s.verifyUntilDecided(ctx, d, block.ID) })
		})
	}
	if count > 2*cleanSampleCount {
		for _, block := range index.sampleBlocks(cleanSampleCount) {
			startVerification(block)
		}
	}
	for block := range index.iterateBlocks(index.shared.listGroups(nil)) {
		if ctx.Err() != nil {
			break
		}
		if !block.isDamaged() {
			startVerification(block)
		}
	}
	_ = group.Wait() // Only the end of ctx fails a verification.
}

// verifyUntilDecided repeats a read that fails with a transient error.
func (s *Store) verifyUntilDecided(ctx context.Context, d *Device, id object.BlockID) error {
	for !s.scrubBlock(d, readForVerification, id) {
		if !d.index.hasIntactBlock(id) {
			return nil
		}
		if err := clock.Sleep(ctx, verifierRetryInterval); err != nil {
			return err
		}
	}
	d.verification.cleanCount.Add(1)
	return nil
}

// damageWitness remembers the damage of nodes whose disks, being read-only, cannot record it.
type damageWitness struct {
	mutex sync.Mutex
	// processIDs holds, for each such node, the last process that knows of the damage.
	processIDs map[cluster.NodeID]uint64
}

// recordSender reports whether an earlier process of node had damage that it could not record.
func (w *damageWitness) recordSender(node cluster.NodeID, sender senderState) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	processID, found := w.processIDs[node]
	hasRestarted := found && processID != sender.processID
	if sender.hasUnrecordedDamage || hasRestarted {
		w.processIDs[node] = sender.processID
	} else {
		delete(w.processIDs, node)
	}
	return hasRestarted
}
