package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// Submit orders a valid transaction and calls done once with its stable outcome.
// After an error other than object.ErrUnknownOutcome this call has sent nothing.
func (r *Replica) Submit(transaction *object.Transaction, done func(object.Outcome, error)) {
	rejection := r.coordinator.waiting.shedEarly(transaction)
	isAdmitted := func() bool {
		if rejection != nil {
			return false
		}
		_, err := r.coordinator.checkTransaction(transaction)
		return err == nil
	}
	limits := r.serving.Load().packLimits
	r.coordinator.waiting.guaranteeLogRate(limits.GuaranteedLogRate)
	if limits.GuaranteedLogRate > 0 {
		limit, inUse := r.coordinator.waiting.ordinary.GetUsage()
		limits.IsLogCongested = inUse >= limit
	}
	// The packer also measures the rejected transactions, or an overload would look like a fall of the rate.
	switch {
	case r.packer.TryAdd(limits, transaction, isAdmitted, done):
	case rejection != nil:
		done(object.Outcome{}, rejection)
	default:
		r.encodeAndSubmit(transaction, done)
	}
}

func (r *Replica) encodeAndSubmit(transaction *object.Transaction, done func(object.Outcome, error)) {
	r.SubmitEncoded(transaction, executor.EncodeSubmission(transaction, len(r.GetState().Partitions)), done)
}

// SubmitEncoded is Submit for a caller that has the result of executor.EncodeSubmission.
func (r *Replica) SubmitEncoded(transaction *object.Transaction, encoded []byte, done func(object.Outcome, error)) {
	encoded = stream.AppendSubmissionChecksum(encoded)
	if transaction.IsDamaged() {
		r.config.Logger.Error("refusing a transaction", "error", object.ErrDamagedTransaction)
		done(object.Outcome{}, object.ErrDamagedTransaction)
		return
	}
	r.coordinator.submitTransaction(transaction, encoded, done)
}

// AwaitOutcome calls done once with the stable outcome of a transaction that another
// process has submitted, or with an error that says nothing about it. It appends nothing.
func (r *Replica) AwaitOutcome(
	id object.TransactionID, deadline object.Timestamp, voters cluster.SlotSet, done func(object.Outcome, error),
) {
	r.coordinator.awaitOutcome(id, deadline, voters, done)
}

// Propose sends command to the control leader unless the map already reflects
// it. The caller repeats the call until it is done or fails.
func (r *Replica) Propose(command control.Command) (isDone bool, err error) {
	defer r.unlock()
	if !r.lock() || r.state.Version == 0 {
		return false, nil
	}
	isDone, err = command.Check(r.state)
	if leader, _ := r.consensus.findLeader(controlGroup); leader != nil && !isDone && err == nil {
		r.sendLater(leader.id, ClassControl, &message{Command: &command})
	}
	return isDone, err
}

// ObserveNode records a heartbeat of a node without the metadata role. A node whose disk is stalled
// counts as silent, so that its blocks are rebuilt elsewhere, unless this process's disk is slow too.
func (r *Replica) ObserveNode(node cluster.NodeID, incarnation uint64, isDiskStalled bool) {
	defer r.unlock()
	r.lock()
	if isDiskStalled && r.consensus.disk.getSyncDelay(r.now) < timeouts.DiskProbe {
		return
	}
	r.detector.recordHeartbeats([]relayedHeartbeat{{control.Silence{Node: node}, incarnation}})
}

// Leave starts a planned stop. It reports whether the process has left the
// roster and leads no group.
func (r *Replica) Leave() (isDone bool) {
	defer r.unlock()
	if !r.lock() {
		return true
	}
	r.isLeaving = true
	return r.state.GetMember(r.config.Self) == nil && !slices.ContainsFunc(r.consensus.groups[:], (*stream.Group).IsLeader)
}

// SetRecordCacheSize replaces Config.RecordCacheSize from the next heartbeat.
func (r *Replica) SetRecordCacheSize(size int64) {
	defer r.unlock()
	r.lock()
	r.config.RecordCacheSize = size
}

// ObserveLogTime takes a log time that has kept running outside this replica. A restart of all replicas
// sets theirs back, which would extend the deadlines of the requests that other nodes still hold.
func (r *Replica) ObserveLogTime(logTime object.Timestamp) {
	// The margin keeps the errors of the nodes' estimates from accumulating.
	const margin = 100 * time.Millisecond
	if logTime.GetLogTime() > r.clock.getLogTime(r.environment.Now())+margin {
		defer r.unlock()
		r.lock()
		previousLogTime := r.getLogTime()
		r.advanceLogClock(logTime.GetLogTime())
		r.recordClockGain(previousLogTime)
	}
}
