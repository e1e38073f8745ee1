package executor

import (
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

// PartitionSet is a bit mask of partitions.
type PartitionSet uint64

// NewPartitionSet returns the set that holds only partition.
func NewPartitionSet(partition int) PartitionSet { return 1 << partition }

// Contains reports whether partition is in the set.
func (s PartitionSet) Contains(partition int) bool { return s&NewPartitionSet(partition) != 0 }

// Route lists the partitions that take part in a transaction.
type Route struct {
	// Voters evaluate a condition or a mutation, and so give a verdict.
	Voters PartitionSet
	// Participants adds the partitions that may have to create a parent directory.
	Participants PartitionSet
}

// GetRoute returns the route of transaction.
func GetRoute(transaction *object.Transaction, partitionCount int) (route Route) {
	for index := range transaction.Conditions {
		if condition := &transaction.Conditions[index]; condition.Kind == object.IfPrefixUnchanged {
			route.Voters |= NewPartitionSet(partitionCount) - 1 // H4
		} else {
			route.Voters |= NewPartitionSet(cluster.GetPartition(condition.Key, partitionCount))
		}
	}
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		route.Voters |= NewPartitionSet(cluster.GetPartition(mutation.Key, partitionCount))
		if mutation.Kind.IsCreating() {
			for parent := range object.IterateParents(mutation.Key) {
				route.Participants |= NewPartitionSet(cluster.GetPartition(parent, partitionCount))
			}
		}
	}
	route.Participants |= route.Voters
	return route
}

// Ordered is a transaction at its position in the merged log. A process decodes
// it once, and its executors share it without modifying it.
type Ordered struct {
	object.Transaction
	Route
	Version object.Timestamp
}

// DecodeBatch returns the transactions of entry. Every replica skips the same
// invalid ones, which no coordinator submits.
func DecodeBatch(entry *stream.Entry, streamIndex, partitionCount int) []Ordered {
	var batch stream.Batch
	if codec.Decode(entry.GetBatch(), &batch) != nil || len(batch.Transactions) > object.MaxBatchLength {
		return nil
	}
	transactions := make([]Ordered, 0, len(batch.Transactions))
	for index, data := range batch.Transactions {
		transactions = append(transactions, Ordered{Version: entry.Timestamp.GetPosition(streamIndex, index)})
		ordered := &transactions[len(transactions)-1]
		if codec.Decode(data, &ordered.Transaction) != nil || ordered.Validate() != nil {
			transactions = transactions[:len(transactions)-1]
			continue
		}
		ordered.Route = GetRoute(&ordered.Transaction, partitionCount)
	}
	return transactions
}

// Verdict is one partition's share of the outcome of the submission at Version.
// If Outcome.Version differs, it is the whole outcome of an earlier submission.
type Verdict struct {
	Version object.Timestamp
	// Recipients are the other participants.
	Recipients PartitionSet
	Outcome    object.Outcome
}

// Code implements codec.Message.
func (v *Verdict) Code(c *codec.Coder) {
	codec.Uint(c, &v.Version)
	codec.Uint(c, &v.Recipients)
	v.Outcome.Code(c)
}
