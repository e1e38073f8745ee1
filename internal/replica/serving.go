package replica

import (
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/control"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/roster"
	"tierstore.example/tierstore/internal/stream"
	"tierstore.example/tierstore/internal/wal"
)

// lease is this incarnation's membership of the roster.
type lease struct {
	// request has a zero JoinedAt while the process is no member.
	request roster.Grant
	expiry  time.Duration
	// joinedThrough is a committed batch that was cut after the join, or zero.
	// Every later timestamp needs this member's receipt to become stable (H9).
	joinedThrough object.Timestamp
	// A gated member also needs a gate's lease, which ends at gateExpiry, and
	// must have applied gateFloor.
	isGated    bool
	gateExpiry time.Duration
	gateFloor  object.Timestamp
}

// getReadable returns the lease under which reads are answered.
func (l lease) getReadable() lease {
	if l.isGated {
		l.expiry = min(l.expiry, l.gateExpiry)
		if l.joinedThrough != 0 {
			l.joinedThrough = max(l.joinedThrough, l.gateFloor)
		}
	}
	return l
}

func (l *lease) isLive(now time.Duration) bool { return now < l.expiry && l.joinedThrough != 0 }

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
}

func (r *Replica) trackMembership() {
	var joinedAt uint64
	var isGated bool
	if member := r.state.GetMember(r.config.Self); member != nil && member.Incarnation == r.self.disk.Incarnation {
		joinedAt, isGated = member.JoinedAt, member.IsGated
	}
	if joinedAt != r.lease.request.JoinedAt {
		r.config.Logger.Info("roster membership changed", "joined_at", joinedAt, "map_version", r.state.Version)
		r.lease = lease{isGated: isGated}
	}
	r.lease.request = roster.Grant{JoinedAt: joinedAt, Epoch: r.state.Epoch}
}

// findJoin looks for the batch that makes this process a member in the merged log.
func (r *Replica) findJoin() {
	joinedAt := r.lease.request.JoinedAt
	for _, feed := range r.feeds {
		if entry := feed.GetCommitted(); joinedAt != 0 && r.lease.joinedThrough == 0 && entry.MapVersion >= joinedAt {
			before := feed.FindLast(func(entry *stream.Entry) bool { return entry.MapVersion < joinedAt })
			if before.MapVersion < joinedAt {
				before = feed.GetEntry(before.Index + 1)
			}
			r.lease.joinedThrough = before.Timestamp
			r.publishServing()
		}
	}
}

// grantLease answers a request. A restarted voter grants nothing until it has
// every revocation that it may have reported on (H20).
func (r *Replica) grantLease(p *peer, request roster.Grant) {
	mayGrant := request.Epoch == r.state.Epoch && r.groups[controlGroup].IsCaughtUp() && slices.Contains(r.state.VoterIDs, r.self.disk.ID)
	// A grant that p cannot hear would only delay its removal.
	if !mayGrant || p.report.Health.GetSilence(r.config.Self) != 0 || !r.grantor.Grant(r.now, &r.state.Map, p.id, request) {
		return
	}
	if p.granted = request; p == r.self {
		p.received = request
		r.renewLease()
	}
}

func (r *Replica) renewLease() {
	var grants []roster.Grant
	for _, p := range r.peers {
		grants = append(grants, p.received)
	}
	request := r.lease.request
	if expiry := roster.GetLeaseExpiry(grants, request.JoinedAt, request.Epoch); request.JoinedAt != 0 && expiry > r.lease.expiry {
		if r.now >= r.lease.expiry {
			r.deferred = append(r.deferred, r.resumeReads)
		}
		r.lease.expiry = expiry
		r.publishServing()
	}
}

func (r *Replica) publishServing() {
	next := &servingState{state: r.state}
	if r.err == nil {
		next.lease, next.membership, next.isLogFull = r.lease.getReadable(), r.lease, r.getLogSize() > r.config.GetLogLimit()
	}
	for _, h := range r.hosts {
		if h.executor != nil {
			next.hosted = append(next.hosted, h.executor)
		}
		if h.isReady && h.partition.Count == len(r.state.Partitions) {
			next.ready = slices.Insert(next.ready, 0, h.executor)
		} else if h.isReady {
			next.ready = append(next.ready, h.executor)
		}
	}
	// The margin covers the writes of the seconds in which a failed destager is replaced.
	const inlineMargin = 32 << 20
	for _, p := range r.peers {
		for index := 0; r.isLive(p) && index < len(p.report.Health.Executors); index++ {
			health := &p.report.Health.Executors[index]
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
	next.lease, next.membership = r.lease.getReadable(), r.lease
	r.serving.Store(&next)
	r.trackServing(&next)
}

func (s *servingState) hasLease(now time.Duration) bool { return s.lease.isLive(now) }

// IsServing reports whether the process holds its roster lease.
func (r *Replica) IsServing() bool { return r.serving.Load().membership.isLive(r.environment.Now()) }

// GetExecutor returns an executor that owns one of slots and may answer a read
// which has already arrived (I4), and the watermark to pass to it.
func (r *Replica) GetExecutor(slots cluster.SlotSet) (*executor.Executor, object.Timestamp, error) {
	return r.findExecutor(func(partition cluster.Partition) bool { return partition.GetSlots().Overlaps(slots) })
}

// GetPartitionExecutor is GetExecutor for a read of exactly the keys of partition.
func (r *Replica) GetPartitionExecutor(partition cluster.Partition) (*executor.Executor, object.Timestamp, error) {
	return r.findExecutor(func(other cluster.Partition) bool { return other == partition })
}

// GetOpenExecutor returns the executor of partition whether or not it may answer
// reads. It serves only to continue a scan, whose snapshot was stable when it began.
func (r *Replica) GetOpenExecutor(partition cluster.Partition) (*executor.Executor, error) {
	for _, e := range r.serving.Load().hosted {
		if e.GetPartition() == partition {
			return e, nil
		}
	}
	return nil, errNoExecutor
}

var errNoExecutor = fmt.Errorf("node has no current executor of the requested slots: %w", object.ErrUnavailable)

func (r *Replica) findExecutor(isSuitable func(cluster.Partition) bool) (*executor.Executor, object.Timestamp, error) {
	s := r.serving.Load()
	if !s.hasLease(r.environment.Now()) {
		return nil, 0, r.leaseError
	}
	for _, e := range s.ready {
		if isSuitable(e.GetPartition()) && e.GetApplied() >= s.lease.joinedThrough {
			return e, r.reported.Get(), nil
		}
	}
	return nil, 0, errNoExecutor
}

// GetSnapshot returns a timestamp that covers every stable transaction (H13).
func (r *Replica) GetSnapshot() (object.Timestamp, error) {
	s := r.serving.Load()
	if !s.hasLease(r.environment.Now()) {
		return 0, r.leaseError
	}
	return max(r.reported.Get(), s.lease.joinedThrough), nil
}

// StartSnapshot calls done with the result of GetSnapshot, after a brief lapse of the
// lease if there is one. It never blocks, and done must not either.
func (r *Replica) StartSnapshot(done func(object.Timestamp, error)) {
	if timestamp, err := r.GetSnapshot(); err == nil || !r.parkRead(cluster.AllSlots, func() { done(r.GetSnapshot()) }) {
		done(timestamp, err)
	}
}

// WaitStable calls done once timestamp is stable or the lease is lost.
func (r *Replica) WaitStable(timestamp object.Timestamp, done func(error)) {
	r.stable.Wait(timestamp, done)
}

func (r *Replica) raiseStable(timestamp object.Timestamp) {
	if timestamp > r.knownStable {
		r.announceStable(r.knownStable, timestamp)
		r.knownStable = timestamp
		r.deferred = append(r.deferred, func() { r.stable.Advance(timestamp) })
	}
}

// cancelReads makes a cut-off process refuse its waiting requests.
func (r *Replica) cancelReads() {
	hosted, err := r.serving.Load().hosted, r.leaseError
	r.deferred = append(r.deferred, func() {
		r.stable.Cancel(err)
		for _, e := range hosted {
			e.CancelReads(err)
		}
	})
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
	// IsReady adds that all of its executors and voters have caught up.
	IsReady    bool                     `json:"ready"`
	MapVersion uint64                   `json:"map_version"`
	Stable     object.Timestamp         `json:"stable"`
	LogBytes   int64                    `json:"log_bytes"`
	Groups     []GroupStatus            `json:"groups"`
	Executors  []control.ExecutorHealth `json:"executors"`
}

// GetStatus returns the replica's status.
func (r *Replica) GetStatus() Status {
	defer r.unlock()
	r.lock()
	status := Status{IsServing: r.IsServing(), MapVersion: r.state.Version, Stable: r.stable.Get(), LogBytes: r.getLogSize(), Executors: r.getExecutorHealth()}
	status.IsReady = status.IsServing && r.state.IsActive(r.config.Self)
	for index, nodes := range r.state.Partitions {
		if _, _, err := r.GetPartitionExecutor(r.state.GetPartition(index)); err != nil && slices.Contains(nodes, r.config.Self) {
			status.IsReady = false
		}
	}
	for _, group := range r.groups {
		leader, term := group.GetLeader()
		commit, _ := group.GetPosition(group.GetCommitIndex())
		status.Groups = append(status.Groups, GroupStatus{uint16(control.GetNodeID(leader)), term, group.IsVoter(), group.IsCaughtUp(), commit})
		if slices.Contains(r.state.Voters, r.config.Self) && !group.IsCaughtUp() {
			status.IsReady = false
		}
	}
	return status
}
