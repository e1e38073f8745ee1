package admission

import "tierstore.example/tierstore/internal/base/object"

// The cost of a commit is in the unit of object.Transaction.GetCost, about a nanosecond.
const (
	// LogByteCost is the cost of copying one byte of a transaction through the relay tree.
	LogByteCost = 8
	// MinCommitLimit is the cost that a sender of commits may always have in flight.
	MinCommitLimit = 256 << 10 * LogByteCost
	// MaxOrdinaryExecutionCost is above the execution cost of any put of one value. A
	// transaction that exceeds it is expensive, and waits apart from the others.
	MaxOrdinaryExecutionCost = 256 << 10
	// MaxConcurrentExecutionCost is the execution cost above which all transactions
	// of a site go to one coordinator, which starts them one after another.
	MaxConcurrentExecutionCost = 4 << 20
)

// GetCommitCost returns the cost by which commits are admitted.
func GetCommitCost(executionCost, encodedSize int64) int64 {
	return executionCost + LogByteCost*encodedSize
}

// MinLargeCommitSize is the least size in bytes for which IsLargeCommit is true.
const MinLargeCommitSize = 16 << 10

// IsLargeCommit reports whether a commit of size bytes must be limited by bytes instead of by count.
// A receiver can reject a commit only after it has arrived, over the links that heartbeats use.
func IsLargeCommit(size int) bool { return size >= MinLargeCommitSize }

// IsPaced reports whether a coordinator may queue transaction. Relayouts are paced by
// their senders instead, and end an overload of inline bytes.
func IsPaced(transaction *object.Transaction) bool {
	return len(transaction.Mutations) == 0 || transaction.Mutations[0].Kind != object.Relayout
}
