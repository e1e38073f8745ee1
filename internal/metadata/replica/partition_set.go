package replica

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
	"tierstore.example/tierstore/internal/metadata/wal"
)

const (
	// maxBacklog bounds the transactions that are enqueued at one executor.
	maxBacklog = 1 << 16
	// maxReadyLag is the lag above which an executor sends reads elsewhere.
	maxReadyLag = 2 * time.Second
	// splitLinger is how long a partition that has been split still serves nodes with an older map.
	splitLinger = 2 * time.Second
)

// partitionSet runs the executors of this process: it opens, feeds, copies and deletes them.
type partitionSet struct {
	*event
	detector *failureDetector
	log      *mergedLog
	spiller  *logSpiller
	reads    *readService

	hosted []*partitionReplica
	// storeNumbers lists the stores that were found on the disk and are not hosted yet.
	storeNumbers []int
	decoded      map[wal.Position]*[streamCount]decodedBatch
	// unmarked holds the timestamps of the entries that receiveLargeEntry has in progress.
	unmarked []object.Timestamp
	exporter exporter
}

func newPartitionSet(e *event, detector *failureDetector, log *mergedLog, spiller *logSpiller, reads *readService) *partitionSet {
	decoded := make(map[wal.Position]*[streamCount]decodedBatch)
	return &partitionSet{event: e, detector: detector, log: log, spiller: spiller, reads: reads, decoded: decoded}
}

func (s *partitionSet) getReplica(partition cluster.Partition) *partitionReplica {
	for _, h := range s.hosted {
		if h.partition == partition {
			return h
		}
	}
	return nil
}

// storeNumberBase separates a partition's count from its index in the number of
// its store. A partition that the cluster was bootstrapped with is numbered by its index.
const storeNumberBase = 100

// addReplicas adds a partitionReplica for each store on the disk and each assigned partition.
func (s *partitionSet) addReplicas() {
	bootstrapCount := cmp.Or(s.state.BootstrapPartitionCount, len(s.state.Partitions))
	for _, number := range s.storeNumbers {
		partition := cluster.Partition{Index: number % storeNumberBase, Count: cmp.Or(number/storeNumberBase, bootstrapCount)}
		if partition.Index >= 0 && partition.Index < partition.Count && partition.Count <= control.MaxPartitionCount {
			s.hosted = append(s.hosted, &partitionReplica{partition: partition, storeNumber: number})
		}
	}
	s.storeNumbers = nil
	for partition, nodes := range s.state.IteratePartitions() {
		if slices.Contains(nodes, s.config.Self) && s.getReplica(partition) == nil {
			h := &partitionReplica{partition: partition, storeNumber: partition.Index}
			if partition.Count != bootstrapCount {
				h.storeNumber += partition.Count * storeNumberBase
			}
			s.hosted = append(s.hosted, h)
		}
	}
}

// runStoreWork runs work on h's store outside the lock, and then finish.
func (s *partitionSet) runStoreWork(h *partitionReplica, work func() error, finish func(error)) {
	h.isBusy = true
	var err error
	s.spawn(func() { err = work() }, func() {
		h.isBusy = false
		finish(err)
	})
}

func (s *partitionSet) openExecutor(h *partitionReplica) {
	var opened *executor.Executor
	config := executor.Config{
		Partition: h.partition, Stable: &s.reads.stable,
		History: s.config.History, FlushInterval: s.config.FlushInterval, FlushPhase: time.Duration(s.config.Random.Float64() * float64(s.config.FlushInterval)),
		CacheSize: s.getCacheShare(), PageSize: s.config.PageSize, Pause: s.config.Pause,
	}
	s.runStoreWork(h, func() error {
		return h.replaceStore(func() (_ io.Closer, err error) {
			config.Store, err = s.config.Stores.Open(h.storeNumber)
			if err != nil {
				return nil, err
			}
			opened, err = executor.Open(config)
			if err != nil {
				return nil, errors.Join(err, config.Store.Close())
			}
			return opened, nil
		})
	}, func(err error) {
		if err != nil {
			s.failExecutor(h, err)
			return
		}
		h.executor, h.attachedThrough, h.lag, h.pull = opened, s.log.highest, lagTracker{}, pullState{}
		h.isMarking = false
		s.detachStaleExecutors()
		s.isServingStale, s.mustAdvance = true, true
	})
}

// detachExecutor stops h's executor from serving. Its store closes with the next work on it.
func (s *partitionSet) detachExecutor(h *partitionReplica) {
	if detached := h.executor; detached != nil {
		s.deferred = append(s.deferred, func() { detached.CancelReads(s.reads.leaseError) })
	}
	h.executor, h.isReady, h.isRunning, h.isMaintaining = nil, false, false, false
	s.isServingStale = true
}

// failExecutor reopens a failed store later, or replaces a damaged one.
func (s *partitionSet) failExecutor(h *partitionReplica, err error) {
	if h.executor != nil {
		err = cmp.Or(h.executor.GetReadFailure(), err)
	}
	s.config.Logger.Error("executor failed", "partition", h.partition, "error", err)
	if errors.Is(err, object.ErrMemoryDamaged) {
		// Records share their bytes with the log's entries in memory, so a replay must start from the disk.
		s.stop(err)
	}
	s.detachExecutor(h)
	h.failure, h.retryAt, h.transfer = err, s.now+time.Second, nil
	if errors.Is(err, object.ErrCorrupt) || errors.Is(err, executor.ErrIncomplete) {
		s.removeStore(h, func() {})
	}
}

func (s *partitionSet) removeStore(h *partitionReplica, done func()) {
	s.runStoreWork(h, func() error {
		return h.replaceStore(func() (io.Closer, error) { return nil, s.config.Stores.Remove(h.storeNumber) })
	}, func(err error) {
		if err != nil {
			s.config.Logger.Error("cannot remove a partition's store", "partition", h.partition, "error", err)
			return
		}
		done()
	})
}

// detachStaleExecutors schedules a copy for each executor that the log has passed.
func (s *partitionSet) detachStaleExecutors() {
	for _, h := range s.hosted {
		if base := s.log.getSlotsBase(h.partition.GetSlots()); h.executor != nil && h.executor.GetEnqueued() < base {
			s.detachExecutor(h)
			h.copyAfter = base
		}
	}
}

// managePartitions follows the map. awaitsOutcome reports whether a caller here waits for an executor of slots.
func (s *partitionSet) managePartitions(awaitsOutcome func(slots cluster.SlotSet) bool) {
	if s.state.Version == 0 {
		return
	}
	s.addReplicas()
	enqueued := s.log.highest
	for _, h := range s.hosted {
		isAssigned := slices.Contains(s.state.GetExecutors(h.partition), s.config.Self)
		if isAssigned {
			h.releaseAfter, h.assignedAt = 0, s.now
		}
		// An executor that has moved first reports the outcomes that callers await here.
		isAssigned = isAssigned || h.isReady && s.now-h.assignedAt < maxReadyLag && awaitsOutcome(h.partition.GetSlots())
		switch {
		case h.isBusy || s.now < h.retryAt:
		case !isAssigned && s.releaseHost(h):
		case h.executor != nil:
			enqueued = min(enqueued, h.executor.GetEnqueued())
			s.maintainExecutor(h)
		case h.copyAfter != 0:
			s.manageTransfer(h)
		default:
			s.openExecutor(h)
		}
	}
	enqueued = max(enqueued, s.log.getSpilledThrough())
	maps.DeleteFunc(s.decoded, func(_ wal.Position, batches *[streamCount]decodedBatch) bool {
		return max(batches[0].timestamp, batches[1].timestamp, batches[2].timestamp) <= enqueued
	})
}

// releaseHost deletes an unassigned store once others protect its state (I1). It
// returns false for a partition that has been split and must run until then,
// because its parts may need another copy from it.
func (s *partitionSet) releaseHost(h *partitionReplica) (isStopped bool) {
	if h.releaseAfter == 0 {
		h.releaseAfter, h.unassignedAt, h.transfer = max(s.log.highest, 1), s.now, nil
	}
	isSplit, isProtected := h.partition.Count < len(s.state.Partitions), s.reads.IsServing()
	for index := range s.state.Partitions {
		if partition := s.state.GetPartition(index); partition.GetSlots().Overlaps(h.partition.GetSlots()) {
			protected, _ := s.getProtected(partition)
			isProtected = isProtected && protected >= h.releaseAfter
		}
	}
	if isSplit && h.copyAfter == 0 && (!isProtected || h.executor != nil && s.now-h.unassignedAt < splitLinger) {
		return false
	}
	if h.executor != nil {
		s.detachExecutor(h)
	}
	if isProtected {
		s.removeStore(h, func() {
			s.hosted = slices.DeleteFunc(slices.Clone(s.hosted), func(other *partitionReplica) bool { return other == h })
		})
	}
	return true
}

func (s *partitionSet) getCacheShare() int64 {
	return s.config.RecordCacheSize / int64(max(1, len(s.hosted)))
}

func (s *partitionSet) maintainExecutor(h *partitionReplica) {
	e := h.executor
	if e.GetApplied() >= h.lagTarget {
		h.lag, h.lagTarget = lagTracker{setAt: s.now}, stream.GetClosed(s.log.feeds)
	}
	h.isReady = e.GetApplied() >= h.attachedThrough && h.lag.getLag(s.now) < maxReadyLag
	if h.isMarking && !h.isReady && e.GetProgress().Backlog >= maxBacklog && s.isBehindMemory(h) {
		// Its marks would keep in memory the entries that the log has spilled.
		s.detachExecutor(h)
		return
	}
	h.isMarking = h.isMarking || h.isReady
	if err := s.checkDivergence(h); err != nil {
		s.failExecutor(h, err)
		return
	}
	e.RequireDurable(s.log.getRequiredDurable(e.GetProgress().Durable))
	e.SetCacheSize(s.getCacheShare())
	if h.isMaintaining || !e.NeedsMaintenance(s.now) {
		return
	}
	h.isMaintaining = true
	now, logBase := s.now, s.log.getLogBase()
	var err error
	s.spawn(func() { err = e.Maintain(now, logBase) }, func() {
		if h.executor != e {
			return
		}
		h.isMaintaining = false
		if err != nil {
			s.failExecutor(h, err)
		}
	})
}

func (s *partitionSet) getExecutorHealth() (healths []control.ExecutorHealth) {
	for _, h := range s.hosted {
		health := control.ExecutorHealth{Partition: h.partition.Index, PartitionCount: h.partition.Count, IsReady: h.isReady, Needed: max(h.copyAfter, h.copiedThrough)}
		health.HasFailed = h.hasFailed(s.now)
		if h.transfer != nil {
			health.Needed = max(health.Needed, h.transfer.timestamp)
		}
		if h.executor != nil {
			progress := h.executor.GetProgress()
			health.Durable, health.Needed, health.Usage = progress.Durable, progress.Durable, progress.Usage
			health.KeyBudgetFullAt = progress.KeyBudgetFullAt
			if count := len(progress.Hashes); count > 0 {
				health.Hash, health.HashedThrough = progress.Hashes[count-1].Hash, progress.Hashes[count-1].Timestamp
			}
		}
		if h.releaseAfter == 0 || h.executor != nil {
			healths = append(healths, health)
		}
	}
	return healths
}

func (s *partitionSet) getHostedSlots() (slots cluster.SlotSet) {
	for _, h := range s.hosted {
		slots |= h.partition.GetSlots()
	}
	return slots
}
