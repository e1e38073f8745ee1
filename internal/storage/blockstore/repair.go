package blockstore

import (
	"context"
	"errors"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const (
	// An unwritable disk tries one repair per writeProbeIntervals times ReconcileInterval.
	writeProbeIntervals = 4
	// repairPieceSize keeps a reply short enough not to delay others for long.
	repairPieceSize = 1 << 20
)

// repairWorkerCounts is indexed by urgency. Each repair waits for a round trip between sites, so short
// blocks need many workers. The counts also divide the bandwidth among the urgencies.
var repairWorkerCounts = [urgencyCount]int{urgencyLastCopy: 64, urgencyRestore: 64, urgencyMove: 16}

func (s *Store) runRepairWorker(ctx context.Context, repairUrgency urgency) {
	for backoff := time.Duration(1); ; {
		next, err := s.repairs.takeBlock(ctx, repairUrgency)
		if err != nil {
			return
		}
		// ErrExpired means that the block was collected after it was offered.
		err = s.repairBlock(ctx, next, repairUrgency)
		hasFailed := err != nil && ctx.Err() == nil && !errors.Is(err, object.ErrExpired)
		if hasFailed {
			s.config.Logger.Warn("repairing a block failed", "block", next.ID, "error", err)
		}
		if hasFailed && !s.devices.isUnwritable() {
			_ = clock.Sleep(ctx, backoff*s.config.Tuning.ReconcileInterval)
			backoff = min(2*backoff, maxReconcileBackoff)
		} else {
			backoff = 1
		}
		s.repairs.finish(next.BlockInfo, repairUrgency)
	}
}

// isNeeded reports whether the reason for a queued repair still holds.
func (s *Store) isNeeded(next repair, repairUrgency urgency) bool {
	return !s.devices.index.hasWholeBlock(next.BlockInfo) && !s.repairs.isCanceled(next.ID, repairUrgency) &&
		(next.ignoresPlacement || containsNode(GetTargets(s.config.Cluster.GetMap(), next.ID), s.config.Self))
}

func (s *Store) repairBlock(ctx context.Context, next repair, repairUrgency urgency) error {
	// A full or broken disk would otherwise fetch blocks for ever at the full rate.
	if !s.isNeeded(next, repairUrgency) || s.devices.isUnwritable() && !s.writeProbes.Allow() {
		return nil
	}
	// The new copy replaces a local one, so it must not be shorter.
	local, _, err := s.devices.checkLength(next.ID)
	if err != nil && !errors.Is(err, object.ErrNotFound) {
		return err
	}
	next.Length = max(next.Length, local.Length)
	if stripe.IsShard(next.ID) {
		next.BlockInfo = getShardInfo(stripe.SplitID(next.ID))
	}
	if repairUrgency != urgencyLastCopy {
		if err := s.spendSiteBudget(ctx, next.Length); err != nil {
			return err
		}
	}
	if err := s.repairs.limiter.WaitN(ctx, int(next.Length)); err != nil {
		return err
	}
	bufferSize := int64(bufferSizes[getBufferClass(countFrames(int(next.Length))*frameSize)])
	if err := s.repairs.fetches.Acquire(ctx, bufferSize, admission.NoMaxWait); err != nil {
		return err
	}
	defer s.repairs.fetches.Release(bufferSize)
	if _, isRunning := s.repairs.running.LoadOrStore(next.ID, nil); isRunning {
		return nil
	}
	defer s.repairs.running.Delete(next.ID)
	if !s.isNeeded(next, repairUrgency) {
		return nil
	}
	return s.copyBlock(ctx, next.BlockInfo)
}

// copyBlock fetches block from the nearest holders and stores it.
func (s *Store) copyBlock(ctx context.Context, block BlockInfo) error {
	content := acquireBuffer(int(block.Length))
	defer content.release()
	data, err := s.appendRange(ctx, content.data[:0], block.getRange())
	if d := s.devices.findDevice(block.ID); d != nil && errors.Is(err, object.ErrCorrupt) && d.markUnrepairable(block.ID) {
		signal(s.repairs.unrepairable)
	}
	if err != nil {
		return err
	}
	if err := s.repairs.writeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.repairs.writeSlots.Release(1)
	err = s.devices.storeInBackground(ctx, s.devices.rankDevices(block), block, data)
	if err == nil {
		s.repairedCount.Add(1)
		s.repairedBytes.Add(int64(block.Length))
	}
	return err
}

// GetUnrepairableSignal returns a channel that is ready after a repair of a damaged
// local copy has failed for the first time.
func (s *Store) GetUnrepairableSignal() <-chan struct{} { return s.repairs.unrepairable }

// ReadInBackground reads r at the lowest priority. Where every copy of a part is
// damaged, it combines the intact chunks of different copies.
func (s *Store) ReadInBackground(ctx context.Context, r Range) ([]byte, error) {
	return s.appendRange(ctx, make([]byte, 0, r.Length), r)
}

func (s *Store) appendRange(ctx context.Context, destination []byte, r Range) ([]byte, error) {
	first, count := r.getFrameSpan()
	if r.Length <= repairPieceSize {
		data, _, err := s.Read(ctx, r, ReadOptions{Priority: PriorityBackground})
		if count == 1 || !errors.Is(err, object.ErrCorrupt) {
			return append(destination, data...), err
		}
	}
	middle := uint32(first+count/2) * chunkSize
	destination, err := s.appendRange(ctx, destination, Range{r.Block, r.Offset, middle - r.Offset})
	if err != nil {
		return nil, err
	}
	return s.appendRange(ctx, destination, Range{r.Block, middle, r.Offset + r.Length - middle})
}
