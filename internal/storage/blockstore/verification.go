package blockstore

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
)

const (
	// A starting node verifies startupSampleCount blocks before it trusts its disk.
	startupSampleCount = 16
	// markerSuffix names an empty file beside the block directory, which exists while the
	// disk has no known damage. Damage unlinks it, because a full disk cannot create a file.
	markerSuffix = ".verified"
	// verifierRetryInterval follows a transient read error or a failed update of the marker.
	verifierRetryInterval = time.Second
)

// verificationState says whether copies that have not been read may be damaged.
type verificationState struct {
	// isSuspect holds from the start of the process, or from damage, until the verifier is idle.
	isSuspect atomic.Bool
	// requests is ready when all copies must be verified.
	requests chan struct{}
	// isMarkerStale says that damage was found and the marker could not be removed.
	isMarkerStale atomic.Bool

	// mutex orders a discovery of damage with the creation of the marker.
	mutex     sync.Mutex
	hasMarker bool
}

func (d *disk) getMarkerPath() string { return d.directory + markerSuffix }

func (d *disk) loadVerificationState() {
	_, err := d.fs.Stat(d.getMarkerPath())
	d.verification.hasMarker = err == nil
	d.loadLossState(err == nil)
	d.verification.isSuspect.Store(true)
	if len(d.blocks) == 0 {
		d.finishVerification()
	} else if err != nil {
		signal(d.verification.requests)
	}
}

// removeMarker needs verification.mutex.
func (d *disk) removeMarker() {
	defer d.stalls.StartOperation(writeStallTimeout)()
	err := d.fs.Remove(d.getMarkerPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = diskio.SyncDirectory(d.fs, d.fs.PathDir(d.directory))
	}
	d.verification.hasMarker = false
	d.verification.isMarkerStale.Store(err != nil)
}

// markSuspect requests a verification of the whole disk.
func (d *disk) markSuspect() {
	d.verification.isSuspect.Store(true)
	d.verification.mutex.Lock()
	defer d.verification.mutex.Unlock()
	d.verification.isSuspect.Store(true)
	signal(d.verification.requests)
	if d.verification.hasMarker {
		d.removeMarker()
	}
}

// markDamaged marks the copy that block describes, unless it has been replaced.
// It reports whether the index still has the block.
func (d *disk) markDamaged(block localBlock) bool {
	isNewDamage := func(current localBlock) bool { return current.storedAt.Equal(block.storedAt) && !current.isDamaged }
	d.mutex.Lock()
	current, found := d.blocks[block.ID]
	if !found || !isNewDamage(current) {
		d.mutex.Unlock()
		return found
	}
	// A repair may end before markSuspect runs.
	d.verification.isSuspect.Store(true)
	current.isDamaged, current.settledHash = true, 0
	d.setEntry(current)
	d.mutex.Unlock()
	d.markSuspect()
	return true
}

// finishVerification ends the suspicion unless another verification is requested, and
// creates the marker once every damaged copy is replaced.
func (d *disk) finishVerification() {
	state := &d.verification
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isMarkerStale.Load() {
		d.removeMarker()
	}
	if len(state.requests) > 0 {
		return
	}
	d.mutex.RLock()
	hasDamage := d.damagedCount > 0
	state.isSuspect.Store(hasDamage)
	d.mutex.RUnlock()
	if state.hasMarker || hasDamage {
		return
	}
	// A marker that is lost only costs a verification.
	state.hasMarker = d.createMarker(d.getMarkerPath())
}

// runVerifier verifies every local copy as soon as any damage is found on the disk.
// Damage is rarely confined to one file, and copies that merely have not been read
// would count toward redundancy until the scrubber reached them.
func (s *Store) runVerifier(ctx context.Context, sample []localBlock) {
	for _, block := range sample {
		s.scrubBlock(block.BlockInfo)
	}
	ticker := time.NewTicker(verifierRetryInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if len(s.config.DiskDamage) == 0 {
			s.disk.finishVerification()
		}
		select {
		case <-s.disk.verification.requests:
			s.verifyAllBlocks(ctx)
		case <-s.config.DiskDamage:
			s.disk.markSuspect()
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// verifyAllBlocks returns when each copy is verified or marked as damaged, or ctx ends.
func (s *Store) verifyAllBlocks(ctx context.Context) {
	blocks := s.disk.listBlocks(isIntact)
	s.config.Logger.Warn("the disk may have damaged files; verifying every block", "blocks", len(blocks))
	limiter := rate.NewLimiter(s.repairs.limiter.Limit(), MaxBlockSize)
	requests := s.disk.verification.requests
	for _, block := range blocks {
		if limiter.WaitN(ctx, int(block.Length)) != nil {
			return
		}
		wasRequested := len(requests) > 0
		for !s.scrubBlock(block.BlockInfo) && s.disk.hasIntactBlock(block.ID) {
			if clock.Sleep(ctx, verifierRetryInterval) != nil {
				return
			}
		}
		// Damage that others find may be newer than this pass, and needs another. Its own does not.
		if !wasRequested && len(requests) > 0 && !s.disk.hasIntactBlock(block.ID) {
			<-requests
		}
	}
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
