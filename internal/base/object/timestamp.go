package object

import "time"

// Timestamp is a position in the merged log. From the highest bit it holds 52
// bits of log time in microseconds, 3 bits of stream index and 9 bits of index
// within the batch. Log time starts at a value that the cluster's bootstrap
// chooses, and then follows the nodes' monotonic clocks.
type Timestamp uint64

const (
	batchIndexBits = 9
	streamBits     = 3
	positionBits   = batchIndexBits + streamBits
	// MaxBatchLength is the largest number of transactions in one batch.
	MaxBatchLength = 1 << batchIndexBits
	// MaxStreamCount is the largest number of streams.
	MaxStreamCount = 1 << streamBits
)

// NewTimestamp returns the last position in the microsecond of logTime.
func NewTimestamp(logTime time.Duration) Timestamp {
	return Timestamp(logTime/time.Microsecond)<<positionBits | (1<<positionBits - 1)
}

// GetLogTime returns the time component of t.
func (t Timestamp) GetLogTime() time.Duration {
	return time.Duration(t>>positionBits) * time.Microsecond
}

// Add returns the last position at duration after t, clamped at log time zero.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return NewTimestamp(max(0, t.GetLogTime()+duration))
}

// GetBatchIndex returns the index within its batch of the transaction at t.
func (t Timestamp) GetBatchIndex() int { return int(t % MaxBatchLength) }

// GetPosition returns the position of transaction index in the batch that
// stream stamped with t.
func (t Timestamp) GetPosition(stream, index int) Timestamp {
	return t>>positionBits<<positionBits | Timestamp(stream<<batchIndexBits|index)
}
