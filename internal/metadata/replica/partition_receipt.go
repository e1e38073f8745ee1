package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// decodedBatch is a batch that the executors of this process share.
type decodedBatch struct {
	// source tells a filtered entry from the whole one at the same position.
	source       *raftpb.Entry
	timestamp    object.Timestamp
	transactions []executor.Ordered
	err          error
}

func decodeEntry(index int, entry *stream.Entry, partitionCount int) decodedBatch {
	transactions, err := executor.DecodeBatch(entry, index, partitionCount)
	if err != nil {
		err = fmt.Errorf("cannot apply entry %d of term %d in stream %d: %w", entry.Index, entry.Term, index, err)
	}
	return decodedBatch{entry.Raft, entry.Timestamp, transactions, err}
}

// getCachedBatch returns the element of decoded for the position of entry.
func (s *partitionSet) getCachedBatch(index int, entry *stream.Entry) *decodedBatch {
	batches := s.decoded[entry.Position]
	if batches == nil {
		batches = new([streamCount]decodedBatch)
		s.decoded[entry.Position] = batches
	}
	return &batches[index]
}

func (s *partitionSet) decodeBatch(index int, entry *stream.Entry) ([]executor.Ordered, error) {
	batch := s.getCachedBatch(index, entry)
	if batch.source != entry.Raft {
		*batch = decodeEntry(index, entry, len(s.state.Partitions))
	}
	return batch.transactions, batch.err
}

// isBehindMemory reports whether the executor of h needs entries that are only on the disk.
func (s *partitionSet) isBehindMemory(h *partitionReplica) bool {
	return h.executor.GetEnqueued() < s.log.getSpilledThrough()
}

// prepareMarks reports whether h has an executor that must mark the keys of entry. One that has never
// answered and is far behind must instead apply entry before it does.
func (s *partitionSet) prepareMarks(h *partitionReplica, entry *stream.Entry) bool {
	if h.executor == nil {
		return false
	}
	h.isMarking = h.isMarking || !s.isBehindMemory(h)
	if !h.isMarking {
		h.attachedThrough = max(h.attachedThrough, entry.Timestamp)
	}
	return h.isMarking
}

// receiveEntry makes each executor mark the keys of a new entry as pending. One that
// cannot must stop answering before a receipt covers the entry (H13, H32).
func (s *partitionSet) receiveEntry(index int, entry *stream.Entry) {
	if executor.IsSlowToDecode(entry) {
		s.receiveLargeEntry(index, *entry)
		return
	}
	for _, h := range s.hosted {
		e := h.executor
		if !s.prepareMarks(h, entry) {
			continue
		}
		transactions, err := s.decodeBatch(index, entry)
		if err != nil {
			s.failExecutor(h, err)
			continue
		}
		s.markBatch(e, entry.Timestamp, transactions)
		s.deferred = append(s.deferred, func() { s.prefetchRecords(executorRun{h, e}, transactions) })
	}
}

// receiveLargeEntry is receiveEntry without the lock, under which it would delay heartbeats, and its
// own relaying at each level of the tree. Receipts and execution stay below entry meanwhile.
func (s *partitionSet) receiveLargeEntry(index int, entry stream.Entry) {
	var receivers []executorRun
	for _, h := range s.hosted {
		if s.prepareMarks(h, &entry) {
			receivers = append(receivers, executorRun{h, h.executor})
		}
	}
	if len(receivers) == 0 {
		return
	}
	var batch decodedBatch
	partitionCount := len(s.state.Partitions)
	s.spawnBeforeReceipt(entry.Timestamp, func() { batch = decodeEntry(index, &entry, partitionCount) }, func() {
		*s.getCachedBatch(index, &entry) = batch
		for _, run := range receivers {
			switch {
			case run.hosted.executor != run.executor:
			case batch.err != nil:
				s.failExecutor(run.hosted, batch.err)
			default:
				mark := func() { s.markBatch(run.executor, entry.Timestamp, batch.transactions) }
				prefetch := func() { s.prefetchRecords(run, batch.transactions) }
				s.spawnBeforeReceipt(entry.Timestamp, mark, func() { s.spawn(prefetch, func() {}) })
			}
		}
	})
}

// spawnBeforeReceipt is spawn for work that keeps getMarkedThrough below timestamp.
func (s *partitionSet) spawnBeforeReceipt(timestamp object.Timestamp, work, finish func()) {
	s.unmarked = append(s.unmarked, timestamp)
	s.spawn(work, func() {
		offset := slices.Index(s.unmarked, timestamp)
		s.unmarked, s.mustAdvance = slices.Delete(s.unmarked, offset, offset+1), true
		finish()
	})
}

// getMarkedThrough returns the timestamp through which the received entries are decoded and marked.
func (s *partitionSet) getMarkedThrough() object.Timestamp {
	if len(s.unmarked) == 0 {
		return cachelease.NoLimit
	}
	return slices.Min(s.unmarked).Add(-time.Microsecond)
}

// markBatch marks the keys of a new batch as pending and invalidates their holders (H13). It needs no lock.
func (s *partitionSet) markBatch(e *executor.Executor, timestamp object.Timestamp, transactions []executor.Ordered) {
	// Lookups and receipts wait for one step.
	const stepLength = 1024
	for changes := range slices.Chunk(e.Receive(timestamp, transactions), stepLength) {
		s.reads.bindings.directory.Invalidate(s.config.Environment.Now(), timestamp, changes)
	}
}

const (
	// maxPrefetchCount bounds the prefetches of one executor that run at a time,
	// and maxBatchPrefetchCount those for one batch.
	maxPrefetchCount      = 32
	maxBatchPrefetchCount = 8
	// minPrefetchLength is the number of keys that justify another thread.
	minPrefetchLength = 16
)

// prefetchRecords reads the cold records of a batch while it is being committed, and in parallel.
// Execution would otherwise wait for one disk read after another. The caller holds no lock.
func (s *partitionSet) prefetchRecords(run executorRun, transactions []executor.Ordered) {
	keys, count := run.executor.FindColdKeys(transactions), &run.hosted.prefetchCount
	for chunk := range slices.Chunk(keys, max(minPrefetchLength, len(keys)/maxBatchPrefetchCount+1)) {
		if count.Add(1) > maxPrefetchCount {
			count.Add(-1)
			return
		}
		s.config.Environment.Spawn(func() {
			run.executor.Prefetch(chunk)
			count.Add(-1)
		})
	}
}
