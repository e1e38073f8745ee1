package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/watermark"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

// readService answers reads from the state that events publish. It never takes the replica's lock.
type readService struct {
	environment Environment
	logClock    *logClock
	leaseError  error
	serving     atomic.Pointer[servingState]
	stable      watermark.Watermark
	// reported is the timestamp through which this process has sent receipts for all streams.
	reported    watermark.Watermark
	bindings    bindingState
	parkedReads parkedReads
	lookupQuota lookupQuota
	diskLookups diskLookupQueue
	resumption  resumption
	// leaseGrace is the duration for which a lapsed lease cancels nothing.
	leaseGrace atomic.Int64
	// longValidityAt is the last time at which a lookup asked for more than maxShortValidity.
	longValidityAt atomic.Int64
	// isAlone is the last result of failureDetector.isAlone. The clients then do better at a sibling.
	isAlone atomic.Bool
	// isIsolated says that waiting requests cannot finish here.
	isIsolated atomic.Bool
}

func newReadService(config *Config, clock *logClock) *readService {
	r := &readService{environment: config.Environment, logClock: clock}
	r.diskLookups.spawn, r.diskLookups.maxWorkerCount = config.Environment.Spawn, config.MaxDiskLookups
	r.lookupQuota.processorCount = config.ProcessorCount
	r.leaseError = fmt.Errorf("node %d holds no lease to read: %w", config.Self, object.ErrUnavailable)
	r.bindings.directory = cachelease.NewDirectory(config.Bindings, bindingSource{r}, config.Random.Uint64())
	r.bindings.tracked = new(servingState)
	return r
}

// GetState returns the newest known control state.
func (r *readService) GetState() *control.State { return r.serving.Load().state }

// GetLogTime returns the current log time, or zero before the cluster is known.
func (r *readService) GetLogTime() object.Timestamp {
	if r.GetState().Version == 0 {
		return 0
	}
	return object.NewTimestamp(r.logClock.getLogTime(r.environment.Now()))
}

// cancelReads makes a cut-off process refuse its waiting requests. The caller holds no lock.
func (r *readService) cancelReads() {
	r.stable.Cancel(r.leaseError)
	for _, e := range r.serving.Load().hosted {
		e.CancelReads(r.leaseError)
	}
}

// GetStall says why the cluster makes no progress, or returns "". It is for reports
// only: requests that do not depend on the cause are still served.
func (r *readService) GetStall() string { return r.serving.Load().stall }

// servingState is what reads and submissions need, published as one value.
type servingState struct {
	state *control.State
	// lease covers reads. membership is the roster lease alone, which a gate's
	// lease can lapse within.
	lease, membership lease
	// hosted holds the open executors, and ready those that keep up. During a
	// split their slots overlap, and those of the current partitions come first.
	hosted, ready []*executor.Executor
	// isInlineFull holds the slots of the partitions that are far above their inline budget.
	isInlineFull cluster.SlotSet
	isLogFull    bool
	// isLagging says that the process is gated, and receives the log too late to report outcomes.
	isLagging bool
	// keyBudgetFullAt is the highest of any executor, because a key's markers reach all partitions.
	keyBudgetFullAt object.Timestamp
	// packLimits are those of this coordinator.
	packLimits packing.Limits
	// stall is the result of findStall.
	stall string
	// suspects is the result of listSuspects.
	suspects []cluster.NodeID
}

func (s *servingState) hasLease(now time.Duration) bool { return s.lease.isLive(now) }

// IsServing reports whether the process holds its roster lease.
func (r *readService) IsServing() bool {
	return r.serving.Load().membership.isLive(r.environment.Now())
}

// GetExecutor returns an executor that owns one of slots and may answer a read
// which has already arrived (I4), and the watermark to pass to it.
func (r *readService) GetExecutor(slots cluster.SlotSet) (*executor.Executor, object.Timestamp, error) {
	return r.findExecutor(func(partition cluster.Partition) bool { return partition.GetSlots().Overlaps(slots) })
}

// GetPartitionExecutor is GetExecutor for a read of exactly the keys of partition.
func (r *readService) GetPartitionExecutor(partition cluster.Partition) (*executor.Executor, object.Timestamp, error) {
	return r.findExecutor(func(other cluster.Partition) bool { return other == partition })
}

// GetOpenExecutor returns the executor of partition whether or not it may answer
// reads. It serves only to continue a scan, whose snapshot was stable when it began.
func (r *readService) GetOpenExecutor(partition cluster.Partition) (*executor.Executor, error) {
	for _, e := range r.serving.Load().hosted {
		if e.GetPartition() == partition {
			return e, nil
		}
	}
	return nil, errNoExecutor
}

var errNoExecutor = fmt.Errorf("node has no current executor of the requested slots: %w", object.ErrUnavailable)

func (r *readService) findExecutor(isSuitable func(cluster.Partition) bool) (*executor.Executor, object.Timestamp, error) {
	s := r.serving.Load()
	if !s.hasLease(r.environment.Now()) {
		return nil, 0, r.leaseError
	}
	return r.findLeasedExecutor(s, isSuitable)
}

// findLeasedExecutor leaves the check of the lease of s to its caller.
func (r *readService) findLeasedExecutor(s *servingState, isSuitable func(cluster.Partition) bool) (*executor.Executor, object.Timestamp, error) {
	for _, e := range s.ready {
		if isSuitable(e.GetPartition()) && e.GetApplied() >= s.lease.joinedThrough {
			return e, r.reported.Get(), nil
		}
	}
	return nil, 0, errNoExecutor
}

// GetSnapshot returns a timestamp that covers every stable transaction (H13).
func (r *readService) GetSnapshot() (object.Timestamp, error) {
	s := r.serving.Load()
	if !s.hasLease(r.environment.Now()) {
		return 0, r.leaseError
	}
	return max(r.reported.Get(), s.lease.joinedThrough), nil
}

// StartSnapshot calls done with the result of GetSnapshot, after a brief lapse of the
// lease if there is one. It never blocks, and done must not either.
func (r *readService) StartSnapshot(done func(object.Timestamp, error)) {
	if timestamp, err := r.GetSnapshot(); err == nil || !r.parkRead(cluster.AllSlots, func() { done(r.GetSnapshot()) }) {
		done(timestamp, err)
	}
}

// GetStable returns the highest timestamp that this process knows to be stable.
func (r *readService) GetStable() object.Timestamp { return r.stable.Get() }

// WaitStable calls done once timestamp is stable or the lease is lost.
func (r *readService) WaitStable(timestamp object.Timestamp, done func(error)) {
	r.stable.Wait(timestamp, done)
}

// IsCutOff reports whether the lease has lapsed for longer than a pause or starvation explains, or isAlone.
// Until then waiting requests go on: only the start of a read needs the lease.
func (r *readService) IsCutOff() bool {
	return r.isAlone.Load() || r.getLeaseState(r.environment.Now()) == leaseLost
}

// IsIsolated reports whether the process has stopped, or was cut off and heard no quorum at its last heartbeat.
func (r *readService) IsIsolated() bool { return r.isIsolated.Load() }

func (r *readService) getLeaseGrace() time.Duration { return time.Duration(r.leaseGrace.Load()) }

var errLagging = fmt.Errorf("node is at least %v behind the log: %w", control.EvictionLag, object.ErrUnavailable)

// getSubmissionExecutor returns an executor that will report the outcome of a
// transaction on slots. Outcomes wait until they are stable, and so need no lease.
func (r *readService) getSubmissionExecutor(slots cluster.SlotSet) (*executor.Executor, error) {
	if r.IsCutOff() {
		return nil, r.leaseError
	}
	if r.serving.Load().isLagging {
		return nil, errLagging
	}
	return r.findReadyExecutor(slots)
}

func (r *readService) findReadyExecutor(slots cluster.SlotSet) (*executor.Executor, error) {
	for _, e := range r.serving.Load().ready {
		if e.GetPartition().GetSlots().Overlaps(slots) {
			return e, nil
		}
	}
	return nil, errNoExecutor
}
