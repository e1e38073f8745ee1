package blockstore

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// Each repair waits for a round trip between sites, so short blocks need many workers.
	// Together, their buffers are limited to those of maxLongRepairs blocks of MaxBlockSize.
	repairWorkerCount = 64
	maxLongRepairs    = 8
	// maxRepairWrites bounds the syncs of repairs, which compete with those of the log and of clients.
	maxRepairWrites = 8
	// An unwritable disk tries one repair per writeProbeIntervals times ReconcileInterval.
	writeProbeIntervals = 4
	// maxPendingRepairs bounds the queue. Holders offer a dropped entry again.
	maxPendingRepairs = 1 << 14
	// repairPieceSize keeps a reply short enough not to delay others for long.
	repairPieceSize = 1 << 20
)

// repairQueue holds, without duplicates, the blocks that this node will fetch.
type repairQueue struct {
	blocks       chan BlockInfo
	limiter      *rate.Limiter
	bufferBytes  *semaphore.Weighted
	writeSlots   *semaphore.Weighted
	unrepairable chan struct{}

	mutex sync.Mutex
	// pending holds the blocks that are queued or being fetched. Its value is false after cancel.
	pending map[object.BlockID]bool
}

func newRepairQueue(bytesPerSecond int) *repairQueue {
	return &repairQueue{
		blocks:       make(chan BlockInfo, maxPendingRepairs),
		limiter:      rate.NewLimiter(rate.Limit(bytesPerSecond), MaxBlockSize),
		bufferBytes:  semaphore.NewWeighted(maxLongRepairs * int64(bufferSizes[len(bufferSizes)-1])),
		writeSlots:   semaphore.NewWeighted(maxRepairWrites),
		unrepairable: make(chan struct{}, 1),
		pending:      make(map[object.BlockID]bool),
	}
}

func (q *repairQueue) add(block BlockInfo) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, found := q.pending[block.ID]; !found && len(q.pending) < maxPendingRepairs {
		q.pending[block.ID] = true
		q.blocks <- block
	}
}

// cancel spares a collected block the search of every node, behind which live blocks would wait.
func (q *repairQueue) cancel(id object.BlockID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pending[id] {
		q.pending[id] = false
	}
}

func (q *repairQueue) isCanceled(id object.BlockID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isNeeded, found := q.pending[id]
	return found && !isNeeded
}

func (q *repairQueue) finish(id object.BlockID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.pending, id)
}

func (q *repairQueue) getLength() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int64(len(q.pending))
}

func (s *Store) runRepairWorker(ctx context.Context) {
	for backoff := time.Duration(1); ; {
		var block BlockInfo
		select {
		case block = <-s.repairs.blocks:
		case <-ctx.Done():
			return
		}
		// ErrExpired means that the block was collected after it was offered.
		err := s.repairBlock(ctx, block)
		hasFailed := err != nil && ctx.Err() == nil && !errors.Is(err, object.ErrExpired)
		if hasFailed {
			s.config.Logger.Warn("repairing a block failed", "block", block.ID, "error", err)
		}
		if hasFailed && !s.disk.isUnwritable.Load() {
			_ = clock.Sleep(ctx, backoff*s.config.Tuning.ReconcileInterval)
			backoff = min(2*backoff, maxReconcileBackoff)
		} else {
			backoff = 1
		}
		s.repairs.finish(block.ID)
	}
}

func (s *Store) repairBlock(ctx context.Context, block BlockInfo) error {
	if _, found := s.disk.getBlock(block.ID); found {
		// The new copy replaces this one, so it must not be shorter.
		local, _, err := s.disk.checkLength(block.ID)
		if err != nil && !errors.Is(err, object.ErrNotFound) {
			return err
		}
		block.Length = max(block.Length, local.Length)
	}
	if s.disk.hasWholeBlock(block) || s.repairs.isCanceled(block.ID) {
		return nil
	}
	framesSize := countFrames(int(block.Length)) * frameSize
	bufferSize := int64(bufferSizes[getBufferClass(framesSize)])
	if err := s.repairs.bufferBytes.Acquire(ctx, bufferSize); err != nil {
		return err
	}
	defer s.repairs.bufferBytes.Release(bufferSize)
	// A full or broken disk would otherwise fetch blocks for ever at the full rate.
	if s.disk.isUnwritable.Load() && !s.writeProbes.Allow() {
		return nil
	}
	if err := s.repairs.limiter.WaitN(ctx, int(block.Length)); err != nil {
		return err
	}
	content, frames := acquireBuffer(int(block.Length)), acquireBuffer(framesSize)
	defer content.release()
	defer frames.release()
	data, err := s.appendRange(ctx, content.data[:0], block.getRange())
	if errors.Is(err, object.ErrCorrupt) && s.disk.markUnrepairable(block.ID) {
		signal(s.repairs.unrepairable)
	}
	if err != nil {
		return err
	}
	if err := s.repairs.writeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.repairs.writeSlots.Release(1)
	if err := s.disk.storeBlock(block, encodeFrames(frames.data, block.ID, data), OriginUpload); err != nil {
		return err
	}
	s.repairedCount.Add(1)
	s.repairedBytes.Add(int64(block.Length))
	return nil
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
