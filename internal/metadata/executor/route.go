package executor

import (
	"iter"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// Route lists the slot groups that take part in a transaction. A split of the
// partitions does not change it.
type Route struct {
	// DecidingSlots evaluate a condition or a mutation, and so give a verdict.
	DecidingSlots cluster.SlotSet
	// Participants adds the groups that may have to create a parent directory.
	Participants cluster.SlotSet
}

// GetDecidingSlots returns the groups that decide transaction in any batch, and so report its outcome.
func GetDecidingSlots(transaction *object.Transaction, partitionCount int) (decidingSlots cluster.SlotSet) {
	for index := range transaction.Conditions {
		if condition := &transaction.Conditions[index]; condition.Kind == object.IfPrefixUnchanged {
			decidingSlots |= getAllSlots(partitionCount) // H4
		} else if !isShareable(transaction, condition) {
			decidingSlots |= cluster.GetKeySlots(condition.Key, partitionCount)
		}
	}
	for index := range transaction.Mutations {
		decidingSlots |= getMutationSlots(&transaction.Mutations[index], partitionCount)
	}
	return decidingSlots
}

func getAllSlots(partitionCount int) cluster.SlotSet {
	return cluster.AllSlots >> (cluster.MaxSlotGroupCount - cluster.GetSlotGroupCount(partitionCount))
}

// getMutationSlots returns the groups that must get mutation.
func getMutationSlots(mutation *object.Mutation, partitionCount int) cluster.SlotSet {
	if mutation.ChangesPolicy() {
		return getAllSlots(partitionCount)
	}
	return cluster.GetKeySlots(mutation.Key, partitionCount)
}

func getMarkerSlots(creations []object.Creation, partitionCount int) (slots cluster.SlotSet) {
	for marker := range object.IterateMarkers(creations) {
		slots |= cluster.GetKeySlots(marker, partitionCount)
	}
	return slots
}

// Ordered is a transaction at its position in the merged log. A process decodes
// it once, and its executors share it without modifying it.
type Ordered struct {
	// Transaction lacks the operations of other slots if its batch was filtered.
	object.Transaction
	Route
	// Creations is empty in a transaction of batch format 2, which has them in parents.
	Creations []object.Creation
	Version   object.Timestamp
	numbering numbering
	isCheck   bool
	checkUses []checkUse
	// parents, if not nil, makes this a summary of the batch's parent directories and no transaction.
	parents *batchParents
	// checksum is the result of computeChecksum at the decoding, or zero.
	checksum uint64
}

// SetRoute computes Route and Creations of a whole transaction that uses no check.
func (o *Ordered) SetRoute(partitionCount int) {
	o.Creations = o.AppendCreations(nil)
	decidingSlots := GetDecidingSlots(&o.Transaction, partitionCount)
	for index := range o.Conditions {
		if condition := &o.Conditions[index]; isShareable(&o.Transaction, condition) {
			decidingSlots |= cluster.GetKeySlots(condition.Key, partitionCount)
		}
	}
	o.Route = Route{decidingSlots, decidingSlots | getMarkerSlots(o.Creations, partitionCount)}
}

// isNeededBy reports whether an executor of slots must admit o.
func (o *Ordered) isNeededBy(slots cluster.SlotSet) bool {
	return o.DecidingSlots.Overlaps(slots) || (o.isCheck || len(o.Creations) > 0) && o.Participants.Overlaps(slots)
}

func (o *Ordered) countOperations() int { return len(o.Conditions) + len(o.Mutations) }

// iterateMarkers yields the markers of the directories that the transaction creates if they are missing.
func (o *Ordered) iterateMarkers() iter.Seq2[string, *object.Creation] {
	return object.IterateMarkers(o.Creations)
}
