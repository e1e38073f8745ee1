package control

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
)

// Silence is the time since a process last heard from a node.
type Silence struct {
	Node     cluster.NodeID
	Duration time.Duration
}

// Code implements codec.Message.
func (s *Silence) Code(c *codec.Coder) {
	codec.Uint(c, &s.Node)
	codec.Int(c, &s.Duration)
}

// ExecutorHealth is the progress of one executor.
type ExecutorHealth struct {
	Partition      int `json:"partition"`
	PartitionCount int `json:"partition_count"`
	// IsReady says that the executor keeps up with the log.
	IsReady bool `json:"ready"`
	// HasFailed says that its store has just failed, and that it is not ready since.
	HasFailed bool `json:"failed,omitempty"`
	// Durable is the timestamp through which its state survives a power loss.
	Durable object.Timestamp `json:"durable"`
	// Needed is the timestamp after which it needs the log.
	Needed object.Timestamp `json:"needed"`
	Usage  object.Usage     `json:"usage"`
	// Hash summarizes the executor's writes through HashedThrough.
	Hash          uint64           `json:"hash"`
	HashedThrough object.Timestamp `json:"hashed_through"`
	// KeyBudgetFullAt is that of executor.Progress.
	KeyBudgetFullAt object.Timestamp `json:"-"`
}

// GetPartition returns the executor's partition.
func (e *ExecutorHealth) GetPartition() cluster.Partition {
	return cluster.Partition{Index: e.Partition, Count: e.PartitionCount}
}

// Code implements codec.Message.
func (e *ExecutorHealth) Code(c *codec.Coder) {
	partition := e.GetPartition()
	partition.Code(c)
	if c.IsDecoding() {
		e.Partition, e.PartitionCount = partition.Index, partition.Count
	}
	codec.Bool(c, &e.IsReady)
	codec.Bool(c, &e.HasFailed)
	codec.Uint(c, &e.Durable)
	codec.Uint(c, &e.Needed)
	e.Usage.Code(c)
	codec.Fixed64(c, &e.Hash)
	codec.Uint(c, &e.HashedThrough)
	codec.Uint(c, &e.KeyBudgetFullAt)
}

// Health is what a metadata process reports about itself at each heartbeat.
type Health struct {
	// ExpiredThrough is the result of roster.Grantor.GetExpiredThrough. RevokedThrough
	// is the same for revocations alone, so that a removal, which writes wait for, does
	// not wait for the other members' grants of an old epoch.
	ExpiredThrough, RevokedThrough uint64
	// Lag is the time for which the process has been missing committed entries.
	Lag time.Duration
	// IsLagUnknown says that the process has not reached the committed entries since
	// its start. Lag is then only the time that it has tried for.
	IsLagUnknown bool
	// Stall is the process's StallMeter.Longest.
	Stall time.Duration
	// QuorumSilence is the time since the process heard a quorum of the voters, less
	// only its own last stall.
	QuorumSilence time.Duration
	// Coverage is a voter's result of Planner.GetCoverage.
	Coverage Coverage
	// IsLeaving says that the process is about to stop, or that its disk is stalled.
	IsLeaving bool
	// SyncDelay is the duration of the last write of the log, or that of the write in progress if it is longer.
	SyncDelay time.Duration
	// IsSendStalled says that the process's large messages reach no quorum of the voters.
	IsSendStalled bool
	// Fullness is that of the process's disk.
	Fullness diskio.Fullness
	// Silences lists the metadata nodes that have missed a heartbeat.
	Silences  []Silence
	Executors []ExecutorHealth
}

// Code implements codec.Message.
func (h *Health) Code(c *codec.Coder) {
	codec.Uint(c, &h.ExpiredThrough)
	codec.Uint(c, &h.RevokedThrough)
	codec.Int(c, &h.Lag)
	codec.Bool(c, &h.IsLagUnknown)
	codec.Int(c, &h.Stall)
	codec.Int(c, &h.QuorumSilence)
	codec.Uint(c, &h.Coverage)
	codec.Bool(c, &h.IsLeaving)
	codec.Int(c, &h.SyncDelay)
	codec.Bool(c, &h.IsSendStalled)
	codec.Uint(c, &h.Fullness)
	codec.Messages(c, &h.Silences)
	codec.Messages(c, &h.Executors)
}

// GetExecutor returns the health of the executor of partition, or nil.
func (h *Health) GetExecutor(partition cluster.Partition) *ExecutorHealth {
	for index := range h.Executors {
		if h.Executors[index].GetPartition() == partition {
			return &h.Executors[index]
		}
	}
	return nil
}

// GetSilence returns the time since the process heard node, or zero if it is below timeouts.Suspicion.
func (h *Health) GetSilence(node cluster.NodeID) time.Duration {
	for _, silence := range h.Silences {
		if silence.Node == node {
			return silence.Duration
		}
	}
	return 0
}

// Observation is what the control leader knows about a node.
type Observation struct {
	// HeardAt is the time of the node's last message, or zero.
	HeardAt             time.Duration
	Incarnation, RaftID uint64
	// Health is nil for a node without a metadata role, and before its first report.
	Health *Health
}
