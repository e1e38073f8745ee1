package replica

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// partitionReplica is the life cycle of one partition's store on this node.
type partitionReplica struct {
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
	// isMarking says that the executor has been ready or has marked a batch. From then on it must mark them all.
	isMarking bool
	lag       lagTracker
	lagTarget object.Timestamp
	// copyAfter, if not zero, says that the store must be replaced by a copy at
	// or after that timestamp.
	copyAfter object.Timestamp
	transfer  *transfer
	// failedSources holds the nodes from which the copy did not finish. They are tried again after all others.
	failedSources []cluster.NodeID
	// copiedThrough is the timestamp of the last complete copy.
	copiedThrough object.Timestamp
	// retryAt is the time of the next attempt after failure.
	retryAt time.Duration
	failure error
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
func (h *partitionReplica) replaceStore(open func() (io.Closer, error)) error {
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

func (h *partitionReplica) close() {
	h.storeMutex.Lock()
	h.isClosed = true
	h.storeMutex.Unlock()
	_ = h.replaceStore(nil)
}

func (h *partitionReplica) hasFailed(now time.Duration) bool {
	return !h.isReady && h.failure != nil && now < h.retryAt+time.Second
}
