package replica

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
	"tierstore.example/tierstore/internal/wal"
)

const (
	// maxBacklog bounds the transactions that are enqueued at one executor.
	maxBacklog = 1 << 16
	// maxReadyLag is the lag above which an executor sends reads elsewhere.
	maxReadyLag = 2 * time.Second
	// splitLinger is how long a partition that has been split still serves nodes with an older map.
	splitLinger = 2 * time.Second
)

// host is the life cycle of one partition's store on this node.
type host struct {
	partition cluster.Partition
	// storeNumber names the store in Stores.
	storeNumber int
	// prefetchCount counts the prefetches in progress, which hold no lock.
	prefetchCount atomic.Int32

	// storeMutex guards the open store, which only work outside the replica's lock uses.
	storeMutex sync.Mutex
	store      io.Closer
	isClosed   bool

	// executor is nil while the store is closed, being opened or being copied.
	executor *executor.Executor
	// isBusy says that work on the store is in progress.
	isBusy, isMaintaining bool
	isRunning, isReady    bool
	// attachedThrough covers the batches received before the executor was
	// opened. They carry no pending marks, so it must apply them before it serves.
	attachedThrough object.Timestamp
	lag             lagTracker
	lagTarget       object.Timestamp
	// copyAfter, if not zero, says that the store must be replaced by a copy at
	// or after that timestamp.
	copyAfter object.Timestamp
	transfer  *transfer
	// copiedThrough is the timestamp of the last complete copy.
	copiedThrough object.Timestamp
	retryAt       time.Duration
	// assignedAt is the last heartbeat at which the map gave this node the partition.
	assignedAt time.Duration
	// releaseAfter is what others must protect before an unassigned store is deleted.
	releaseAfter  object.Timestamp
	unassignedAt  time.Duration
	pull          pullState
	resubscribeAt time.Duration
	// divergedAt is the last hash sample for which a disagreement was logged.
	divergedAt object.Timestamp
}

// replaceStore closes the open store and keeps the one that open returns, if any.
func (h *host) replaceStore(open func() (io.Closer, error)) error {
	h.storeMutex.Lock()
	defer h.storeMutex.Unlock()
	if h.store != nil {
		// Nothing depends on writes since the last flush.
		_ = h.store.Close()
		h.store = nil
	}
	if h.isClosed || open == nil {
		return nil
	}
	store, err := open()
	if err == nil {
		h.store = store
	}
	return err
}

func (h *host) close() {
	h.storeMutex.Lock()
	h.isClosed = true
	h.storeMutex.Unlock()
	_ = h.replaceStore(nil)
}

func (r *Replica) getHost(partition cluster.Partition) *host {
	for _, h := range r.hosts {
		if h.partition == partition {
			return h
		}
	}
	return nil
}

func (r *Replica) recoverHosts() (err error) {
	r.storeNumbers, err = r.config.Stores.List()
	return err
}

// storeNumberBase separates a partition's count from its index in the number of
// its store. A partition that the cluster was founded with is numbered by its index.
const storeNumberBase = 100

// addHosts adds a host for each store on the disk and each assigned partition.
func (r *Replica) addHosts() {
	foundingCount := cmp.Or(r.state.FoundingPartitionCount, len(r.state.Partitions))
	for _, number := range r.storeNumbers {
		partition := cluster.Partition{Index: number % storeNumberBase, Count: cmp.Or(number/storeNumberBase, foundingCount)}
		if partition.Index >= 0 && partition.Index < partition.Count && partition.Count <= control.MaxPartitionCount {
			r.hosts = append(r.hosts, &host{partition: partition, storeNumber: number})
		}
	}
	r.storeNumbers = nil
	for partition, nodes := range r.state.IteratePartitions() {
		if slices.Contains(nodes, r.config.Self) && r.getHost(partition) == nil {
			h := &host{partition: partition, storeNumber: partition.Index}
			if partition.Count != foundingCount {
				h.storeNumber += partition.Count * storeNumberBase
			}
			r.hosts = append(r.hosts, h)
		}
	}
}

// runStoreWork runs work on h's store outside the lock, and then finish.
func (r *Replica) runStoreWork(h *host, work func() error, finish func(error)) {
	h.isBusy = true
	var err error
	r.spawn(func() { err = work() }, func() {
		h.isBusy = false
		finish(err)
	})
}

func (r *Replica) openExecutor(h *host) {
	var opened *executor.Executor
	config := executor.Config{
		Partition: h.partition, Stable: &r.stable,
		History: r.config.History, FlushInterval: r.config.FlushInterval, FlushPhase: time.Duration(r.config.Random.Float64() * float64(r.config.FlushInterval)),
		CacheSize: r.getCacheShare(), PageSize: r.config.PageSize, Pause: r.config.Pause,
	}
	r.runStoreWork(h, func() error {
		return h.replaceStore(func() (_ io.Closer, err error) {
			if config.Store, err = r.config.Stores.Open(h.storeNumber); err != nil {
				return nil, err
			}
			if opened, err = executor.Open(config); err != nil {
				return nil, errors.Join(err, config.Store.Close())
			}
			return opened, nil
		})
	}, func(err error) {
		if err != nil {
			r.failExecutor(h, err)
			return
		}
		h.executor, h.attachedThrough, h.lag, h.pull = opened, r.highest, lagTracker{}, pullState{}
		r.detachStaleExecutors()
		r.publishServing()
		r.advance()
	})
}

// detachExecutor stops h's executor from serving. Its store closes with the next work on it.
func (r *Replica) detachExecutor(h *host) {
	if detached := h.executor; detached != nil {
		r.deferred = append(r.deferred, func() { detached.CancelReads(r.leaseError) })
	}
	h.executor, h.isReady, h.isRunning, h.isMaintaining = nil, false, false, false
	r.publishServing()
}

// failExecutor reopens a failed store later, or replaces a damaged one.
func (r *Replica) failExecutor(h *host, err error) {
	r.config.Logger.Error("executor failed", "partition", h.partition, "error", err)
	r.detachExecutor(h)
	h.retryAt, h.transfer = r.now+time.Second, nil
	if errors.Is(err, object.ErrCorrupt) || errors.Is(err, executor.ErrIncomplete) {
		r.removeStore(h, func() {})
	}
}

func (r *Replica) removeStore(h *host, done func()) {
	r.runStoreWork(h, func() error {
		return h.replaceStore(func() (io.Closer, error) { return nil, r.config.Stores.Remove(h.storeNumber) })
	}, func(err error) {
		if err != nil {
			r.config.Logger.Error("cannot remove a partition's store", "partition", h.partition, "error", err)
			return
		}
		done()
	})
}

// detachStaleExecutors schedules a copy for each executor that the log has passed.
func (r *Replica) detachStaleExecutors() {
	for _, h := range r.hosts {
		if base := r.getSlotsBase(h.partition.GetSlots()); h.executor != nil && h.executor.GetEnqueued() < base {
			r.detachExecutor(h)
			h.copyAfter = base
		}
	}
}

func (r *Replica) manageHosts() {
	if r.state.Version == 0 {
		return
	}
	r.addHosts()
	enqueued := r.highest
	for _, h := range r.hosts {
		isAssigned := slices.Contains(r.state.GetExecutors(h.partition), r.config.Self)
		if isAssigned {
			h.releaseAfter, h.assignedAt = 0, r.now
		}
		// An executor that has moved first reports the outcomes that callers await here.
		isAssigned = isAssigned || h.isReady && r.now-h.assignedAt < maxReadyLag && r.intake.awaitsOutcome(h.partition.GetSlots())
		switch {
		case h.isBusy || r.now < h.retryAt:
		case !isAssigned && r.releaseHost(h):
		case h.executor != nil:
			enqueued = min(enqueued, h.executor.GetEnqueued())
			r.maintainExecutor(h)
		case h.copyAfter != 0:
			r.manageTransfer(h)
		default:
			r.openExecutor(h)
		}
	}
	// Subscribers that are slightly behind still need the batches to be filtered.
	if slices.ContainsFunc(r.peers, func(p *peer) bool { return p.subscribers[0].Number != 0 && p.subscribers[0].Slots != cluster.AllSlots }) {
		enqueued = min(enqueued, r.highest.Add(-time.Second/4))
	}
	maps.DeleteFunc(r.decoded, func(_ wal.Position, batches *[streamCount]decodedBatch) bool {
		return max(batches[0].timestamp, batches[1].timestamp, batches[2].timestamp) <= enqueued
	})
}

// releaseHost deletes an unassigned store once others protect its state (I1). It
// returns false for a partition that has been split and must run until then,
// because its parts may need another copy from it.
func (r *Replica) releaseHost(h *host) (isStopped bool) {
	if h.releaseAfter == 0 {
		h.releaseAfter, h.unassignedAt, h.transfer = max(r.highest, 1), r.now, nil
	}
	isSplit, isProtected := h.partition.Count < len(r.state.Partitions), r.IsServing()
	for index := range r.state.Partitions {
		if partition := r.state.GetPartition(index); partition.GetSlots().Overlaps(h.partition.GetSlots()) {
			protected, _ := r.getProtected(partition)
			isProtected = isProtected && protected >= h.releaseAfter
		}
	}
	if isSplit && h.copyAfter == 0 && (!isProtected || h.executor != nil && r.now-h.unassignedAt < splitLinger) {
		return false
	}
	if h.executor != nil {
		r.detachExecutor(h)
	}
	if isProtected {
		r.removeStore(h, func() {
			r.hosts = slices.DeleteFunc(slices.Clone(r.hosts), func(other *host) bool { return other == h })
		})
	}
	return true
}

// SetRecordCacheSize replaces Config.RecordCacheSize from the next heartbeat.
func (r *Replica) SetRecordCacheSize(size int64) {
	defer r.unlock()
	r.lock()
	r.config.RecordCacheSize = size
}

func (r *Replica) getCacheShare() int64 {
	return r.config.RecordCacheSize / int64(max(1, len(r.hosts)))
}

func (r *Replica) maintainExecutor(h *host) {
	e := h.executor
	if e.GetApplied() >= h.lagTarget {
		h.lag, h.lagTarget = lagTracker{setAt: r.now}, stream.GetClosed(r.feeds)
	}
	h.isReady = e.GetApplied() >= h.attachedThrough && h.lag.getLag(r.now) < maxReadyLag
	if err := r.checkDivergence(h); err != nil {
		r.failExecutor(h, err)
		return
	}
	e.RequireDurable(r.getRequiredDurable(e.GetProgress().Durable))
	e.SetCacheSize(r.getCacheShare())
	if h.isMaintaining || !e.NeedsMaintenance(r.now) {
		return
	}
	h.isMaintaining = true
	now, logBase := r.now, r.getLogBase()
	var err error
	r.spawn(func() { err = e.Maintain(now, logBase) }, func() {
		if h.executor != e {
			return
		}
		if h.isMaintaining = false; err != nil {
			r.failExecutor(h, err)
		}
	})
}

func (r *Replica) getExecutorHealth() (healths []control.ExecutorHealth) {
	for _, h := range r.hosts {
		health := control.ExecutorHealth{Partition: h.partition.Index, PartitionCount: h.partition.Count, IsReady: h.isReady, Needed: max(h.copyAfter, h.copiedThrough)}
		health.HasFailed = !h.isReady && h.retryAt != 0 && r.now < h.retryAt+time.Second
		if h.transfer != nil {
			health.Needed = max(health.Needed, h.transfer.timestamp)
		}
		if h.executor != nil {
			progress := h.executor.GetProgress()
			health.Durable, health.Needed, health.Usage = progress.Durable, progress.Durable, progress.Usage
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

// feedExecutors hands each executor the merged log that it lacks.
func (r *Replica) feedExecutors() {
	closed := stream.GetClosed(r.feeds)
	for _, h := range r.hosts {
		if h.executor == nil || h.executor.GetEnqueued() >= closed {
			continue
		}
		// The step is bounded too, because batches are decoded under the lock.
		room := min(maxBacklog-h.executor.GetProgress().Backlog, maxBacklog/16)
		if room <= 0 {
			continue
		}
		var batches [][]executor.Ordered
		through := stream.Merge(r.feeds, h.executor.GetEnqueued(), func(index int, entry *stream.Entry) bool {
			batches = append(batches, r.decodeBatch(index, entry))
			room -= len(batches[len(batches)-1])
			return room > 0
		})
		h.executor.Enqueue(batches, through)
		r.runExecutor(h)
	}
}
