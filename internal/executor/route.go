package executor

import (
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

// Route lists the slot groups that take part in a transaction. A split of the
// partitions does not change it.
type Route struct {
	// Voters evaluate a condition or a mutation, and so give a verdict.
	Voters cluster.SlotSet
	// Participants adds the groups that may have to create a parent directory.
	Participants cluster.SlotSet
}

// GetRoute returns the route of transaction.
func GetRoute(transaction *object.Transaction, partitionCount int) (route Route) {
	for index := range transaction.Conditions {
		if condition := &transaction.Conditions[index]; condition.Kind == object.IfPrefixUnchanged {
			route.Voters |= cluster.AllSlots >> (cluster.MaxSlotGroupCount - cluster.GetSlotGroupCount(partitionCount)) // H4
		} else {
			route.Voters |= cluster.GetKeySlots(condition.Key, partitionCount)
		}
	}
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		route.Voters |= cluster.GetKeySlots(mutation.Key, partitionCount)
		if mutation.Kind.IsCreating() {
			for parent := range object.IterateParents(mutation.Key) {
				route.Participants |= cluster.GetKeySlots(parent, partitionCount)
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

func (o *Ordered) countOperations() int { return len(o.Conditions) + len(o.Mutations) }

// DecodeBatch returns the transactions of entry. Every replica skips the same
// invalid ones, which no coordinator submits.
func DecodeBatch(entry *stream.Entry, streamIndex, partitionCount int) []Ordered {
	var batch stream.Batch
	if codec.Decode(entry.GetBatch(), &batch) != nil || len(batch.Transactions) > object.MaxBatchLength {
		return nil
	}
	transactions := make([]Ordered, 0, len(batch.Transactions))
	for index, data := range batch.Transactions {
		// FilterBatch has removed it.
		if len(data) == 0 {
			continue
		}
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
	// Recipients are all participants, because a partition may be split later.
	Recipients cluster.SlotSet
	// Voters are the voters outside the partition. Only Run sets them, and they are not encoded.
	Voters  cluster.SlotSet
	Outcome object.Outcome
}

// Code implements codec.Message.
func (v *Verdict) Code(c *codec.Coder) {
	codec.Uint(c, &v.Version)
	codec.Uint(c, &v.Recipients)
	v.Outcome.Code(c)
}
