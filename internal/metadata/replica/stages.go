package replica

import (
	"time"

	"tierstore.example/tierstore/internal/metadata/stream"
)

// Stage is a part of a commit whose duration is measured.
type Stage string

// The stages. A coordinator passes the first four in order.
const (
	// StagePack is the write of a pack, which only the transactions in it await.
	StagePack Stage = "pack"
	// StageQueue ends when the log has room.
	StageQueue Stage = "queue"
	// StageExecution ends when the transaction is committed and a local executor has all verdicts.
	StageExecution Stage = "execution"
	// StageStability ends when the outcome is stable.
	StageStability Stage = "stability"
	// StageSync is one write of a voter's log.
	StageSync Stage = "sync"
)

// The parts of StageExecution after a leader's proposal. They are distances in log time, which
// each process samples at its heartbeats while the log is dense.
const (
	// StageArrival is the age of the newest round that has arrived from all streams.
	StageArrival Stage = "arrival"
	// StageQuorum is the distance from that round to the newest one that is known to be committed.
	StageQuorum Stage = "quorum"
	// StageApply is the distance from there to the applied timestamp of a local executor.
	StageApply Stage = "apply"
)

// The parts of StageStability, which are sampled with those.
const (
	// StageReceipt is the distance from the newest round to the newest receipts, which cache leases or a gate's members hold back.
	StageReceipt Stage = "receipt"
	// StageGateLease is the length of a gated member's lease, which bounds the wait for a slow one.
	StageGateLease Stage = "gate_lease"
)

// observeLogStages runs at each heartbeat.
func (r *Replica) observeLogStages() {
	observeStage := r.config.ObserveStage
	if observeStage == nil || r.log.density < minHoldingDensity {
		return
	}
	arrived, closed := stream.GetArrived(r.log.feeds).GetLogTime(), stream.GetClosed(r.log.feeds).GetLogTime()
	observeStage(StageArrival, max(0, r.GetLogTime().GetLogTime()-arrived))
	observeStage(StageQuorum, arrived-closed)
	observeStage(StageReceipt, max(0, arrived-r.reported.Get().GetLogTime()))
	if r.readLease.lease.isGated {
		observeStage(StageGateLease, r.readLease.gateHolder.grantedDuration)
	}
	for _, h := range r.partitions.hosted {
		if h.isReady && h.executor != nil {
			observeStage(StageApply, max(0, closed-h.executor.GetApplied().GetLogTime()))
		}
	}
}

// stageSamplePeriod is the number of transactions of which one is measured.
const stageSamplePeriod = 16

// stageTimer measures the successive stages of one transaction. A nil one does nothing.
type stageTimer struct {
	config    *Config
	startedAt time.Duration
}

// newStageTimer returns nil unless the next transaction is sampled.
func (c *coordinator) newStageTimer() *stageTimer {
	if c.config.ObserveStage == nil || c.submitCount.Add(1)%stageSamplePeriod != 1 {
		return nil
	}
	return &stageTimer{c.config, c.config.Environment.Now()}
}

// finishStage starts the next stage.
func (t *stageTimer) finishStage(stage Stage) {
	if t != nil {
		now := t.config.Environment.Now()
		t.config.ObserveStage(stage, now-t.startedAt)
		t.startedAt = now
	}
}
