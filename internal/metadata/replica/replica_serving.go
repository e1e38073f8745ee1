package replica

import (
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/packing"
	"tierstore.example/tierstore/internal/metadata/wal"
)

// stableProgress is the stable timestamp at the last heartbeat at which it had risen or nothing waited for it.
type stableProgress struct {
	timestamp  object.Timestamp
	observedAt time.Duration
}

// findExecutedSlots returns the slots that have a ready executor on a live peer that satisfies isCounted.
func (d *failureDetector) findExecutedSlots(isCounted func(*peer) bool) (slots cluster.SlotSet) {
	for _, p := range d.peers {
		for index := 0; d.isLive(p) && index < len(p.report.Health.Executors); index++ {
			if health := &p.report.Health.Executors[index]; health.IsReady && isCounted(p) {
				slots |= health.GetPartition().GetSlots()
			}
		}
	}
	return slots
}

// findStall says what keeps transactions from finishing, or returns "".
func (r *Replica) findStall() string {
	if r.log.knownStable > r.stableProgress.timestamp || r.log.knownStable >= r.log.demand {
		r.stableProgress = stableProgress{r.log.knownStable, r.now}
	}
	executing := r.detector.findExecutedSlots(func(*peer) bool { return true })
	for index := range r.state.Partitions {
		if partition := r.state.GetPartition(index); !executing.Covers(partition.GetSlots()) {
			return fmt.Sprintf("no executor of partition %v keeps up with the log", partition)
		}
	}
	if r.now-r.stableProgress.observedAt >= timeouts.StableStall {
		return fmt.Sprintf("transactions are waiting, and none has become visible for %v", timeouts.StableStall)
	}
	return ""
}

// GetExecutorFailure returns why an executor has just stopped, or nil if none has.
func (r *Replica) GetExecutorFailure() error {
	defer r.unlock()
	r.lock()
	for _, h := range r.partitions.hosted {
		if h.hasFailed(r.now) {
			return fmt.Errorf("executor of partition %v: %w", h.partition, h.failure)
		}
	}
	return nil
}

func (r *Replica) publishIfStale() {
	if r.isServingStale {
		r.publishServing()
	} else if r.isLeaseStale {
		r.publishLease()
	}
	r.isServingStale, r.isLeaseStale = false, false
}

func (r *Replica) publishServing() {
	next := &servingState{state: r.state, stall: r.findStall(), suspects: r.detector.listSuspects()}
	if r.err == nil {
		next.lease, next.membership, next.isLogFull = r.readLease.lease.getReadable(), r.readLease.lease, r.partitions.isLogFull()
	}
	if report := r.detector.self.report; report != nil {
		next.isLagging = r.readLease.lease.isGated && report.Health.Lag >= control.EvictionLag
	}
	for _, h := range r.partitions.hosted {
		if h.executor != nil {
			next.hosted = append(next.hosted, h.executor)
		}
		if h.isReady && h.partition.Count == len(r.state.Partitions) {
			next.ready = slices.Insert(next.ready, 0, h.executor)
		} else if h.isReady {
			next.ready = append(next.ready, h.executor)
		}
	}
	if self := r.config.Self; r.config.Packs != nil {
		next.packLimits = r.config.PackLimits.GetShare(&r.state.Map, self, r.state.HasDedicatedVoters(r.getSite(self)))
	}
	// The margin covers the writes of the seconds in which a failed destager is replaced.
	const inlineMargin = 32 << 20
	for _, p := range r.detector.peers {
		for index := 0; r.detector.isLive(p) && index < len(p.report.Health.Executors); index++ {
			health := &p.report.Health.Executors[index]
			next.keyBudgetFullAt = max(next.keyBudgetFullAt, health.KeyBudgetFullAt)
			if health.IsReady && health.Usage.InlineBytes > r.config.InlineBudget/int64(max(1, health.PartitionCount))+inlineMargin {
				next.isInlineFull |= health.GetPartition().GetSlots()
			}
		}
	}
	r.serving.Store(next)
	r.trackServing(next)
}

// publishLease is publishServing for a change of the lease alone.
func (r *Replica) publishLease() {
	next := *r.serving.Load()
	next.lease, next.membership = r.readLease.lease.getReadable(), r.readLease.lease
	r.serving.Store(&next)
	r.trackServing(&next)
}

// GroupStatus describes this process in one Raft group.
type GroupStatus struct {
	Leader     uint16 `json:"leader"`
	Term       uint64 `json:"term"`
	IsVoter    bool   `json:"voter"`
	IsCaughtUp bool   `json:"caught_up"`
	// Commit is the last entry that the voter knows to be committed.
	Commit wal.Position `json:"-"`
}

// Status describes a replica.
type Status struct {
	IsServing bool `json:"serving"`
	// IsReady adds that all of its executors and voters have caught up, and that the cluster makes progress.
	IsReady    bool             `json:"ready"`
	MapVersion uint64           `json:"map_version"`
	Stable     object.Timestamp `json:"stable"`
	LogBytes   int64            `json:"log_bytes"`
	// ResidentLogBytes is the part of LogBytes that is in memory. IsLogFull says that the node refuses writes for either.
	ResidentLogBytes int64 `json:"resident_log_bytes"`
	IsLogFull        bool  `json:"log_full,omitempty"`
	// SyncDelay and IsSendStalled are those of control.Health.
	SyncDelay     time.Duration `json:"sync_delay_ns"`
	IsSendStalled bool          `json:"send_stalled,omitempty"`
	// LockTime is the total time for which the replica's events, which run one at a time, have run.
	LockTime  time.Duration            `json:"-"`
	Groups    []GroupStatus            `json:"groups"`
	Executors []control.ExecutorHealth `json:"executors"`
	Packing   packing.Status           `json:"packing"`
}

// hasReadyExecutor reports whether an executor of partition answers reads, apart from a brief lapse of its gate's or its short lease.
func (r *Replica) hasReadyExecutor(partition cluster.Partition) bool {
	s := r.serving.Load()
	tolerant := s.membership
	if tolerant.gateExpiry != 0 {
		tolerant.gateExpiry += timeouts.LeaseLapse
	}
	tolerant.shortExpiry += timeouts.LeaseLapse
	tolerant = tolerant.getReadable()
	return tolerant.isLive(r.now) && slices.ContainsFunc(s.ready, func(e *executor.Executor) bool {
		return e.GetPartition() == partition && e.GetApplied() >= tolerant.joinedThrough
	})
}

// GetStatus returns the replica's status.
func (r *Replica) GetStatus() Status {
	defer r.unlock()
	r.lock()
	status := Status{IsServing: r.IsServing(), MapVersion: r.state.Version, Stable: r.stable.Get(), LogBytes: r.log.getLogSize(), Executors: r.partitions.getExecutorHealth()}
	status.ResidentLogBytes, status.IsLogFull = r.log.getResidentSize(), r.partitions.isLogFull()
	status.LockTime, status.Packing = r.lockTime, r.packer.GetStatus()
	status.SyncDelay, status.IsSendStalled = r.consensus.disk.getSyncDelay(r.now), r.consensus.replication.isSendStalled
	status.IsReady = status.IsServing && r.state.IsActive(r.config.Self) && r.GetStall() == "" &&
		status.SyncDelay < timeouts.DiskStall && !status.IsSendStalled
	for index, nodes := range r.state.Partitions {
		if slices.Contains(nodes, r.config.Self) && !r.hasReadyExecutor(r.state.GetPartition(index)) {
			status.IsReady = false
		}
	}
	for _, group := range r.consensus.groups {
		leader, term := group.GetLeader()
		commit, _ := group.GetPosition(group.GetCommitIndex())
		status.Groups = append(status.Groups, GroupStatus{uint16(control.GetNodeID(leader)), term, group.IsVoter(), group.IsCaughtUp(), commit})
		if slices.Contains(r.state.Voters, r.config.Self) && !group.IsCaughtUp() {
			status.IsReady = false
		}
	}
	return status
}
