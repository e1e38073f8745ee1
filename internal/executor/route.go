package executor

import (
	"iter"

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

// GetVoters returns the Voters of transaction's route.
func GetVoters(transaction *object.Transaction, partitionCount int) (voters cluster.SlotSet) {
	for index := range transaction.Conditions {
		if condition := &transaction.Conditions[index]; condition.Kind == object.IfPrefixUnchanged {
			voters |= cluster.AllSlots >> (cluster.MaxSlotGroupCount - cluster.GetSlotGroupCount(partitionCount)) // H4
		} else {
			voters |= cluster.GetKeySlots(condition.Key, partitionCount)
		}
	}
	for index := range transaction.Mutations {
		voters |= cluster.GetKeySlots(transaction.Mutations[index].Key, partitionCount)
	}
	return voters
}

func getMarkerSlots(creations []object.Creation, partitionCount int) (slots cluster.SlotSet) {
	for index := range creations {
		for marker := range creations[index].IterateMarkers() {
			slots |= cluster.GetKeySlots(marker, partitionCount)
		}
	}
	return slots
}

// Ordered is a transaction at its position in the merged log. A process decodes
// it once, and its executors share it without modifying it.
type Ordered struct {
	// Transaction lacks the operations of other slots if its batch was filtered.
	object.Transaction
	Route
	Creations []object.Creation
	Version   object.Timestamp
	numbering numbering
}

// SetRoute computes Route and Creations of a whole transaction. Creations is
// appended to buffer, which SetRoute returns.
func (o *Ordered) SetRoute(partitionCount int, buffer []object.Creation) []object.Creation {
	start := len(buffer)
	buffer = o.AppendCreations(buffer)
	o.Voters, o.Creations = GetVoters(&o.Transaction, partitionCount), buffer[start:]
	o.Participants = o.Voters | getMarkerSlots(o.Creations, partitionCount)
	return buffer
}

func (o *Ordered) countOperations() int { return len(o.Conditions) + len(o.Mutations) }

// iterateMarkers yields the markers of the directories that the transaction creates if they are missing.
func (o *Ordered) iterateMarkers() iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range o.Creations {
			for marker := range o.Creations[index].IterateMarkers() {
				if !yield(marker) {
					return
				}
			}
		}
	}
}

// DecodeBatch returns the transactions of entry. Every replica skips the same
// invalid ones, which no coordinator submits.
func DecodeBatch(entry *stream.Entry, streamIndex, partitionCount int) []Ordered {
	if entry.IsFiltered {
		return decodeFilteredBatch(entry, streamIndex, partitionCount)
	}
	var batch stream.Batch
	if codec.Decode(entry.GetBatch(), &batch) != nil || len(batch.Transactions) > object.MaxBatchLength {
		return nil
	}
	transactions, creations := make([]Ordered, 0, len(batch.Transactions)), make([]object.Creation, 0, len(batch.Transactions))
	for index, data := range batch.Transactions {
		transactions = append(transactions, Ordered{Version: entry.Timestamp.GetPosition(streamIndex, index)})
		ordered := &transactions[len(transactions)-1]
		if codec.Decode(data, &ordered.Transaction) != nil || ordered.Validate() != nil {
			transactions = transactions[:len(transactions)-1]
			continue
		}
		creations = ordered.SetRoute(partitionCount, creations)
	}
	return transactions
}
