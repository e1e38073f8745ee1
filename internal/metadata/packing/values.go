package packing

import (
	"slices"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
)

// minValueSize is the size from which a value is packed. A smaller one is about as large as
// the rest of its mutation, and would cost each site's first reader another call.
const minValueSize = 256

// estimateLogSize returns about the bytes that transaction takes in the log with its values.
func estimateLogSize(transaction *object.Transaction) int64 {
	const headSize, operationSize = 40, 30
	size := int64(headSize)
	for index := range transaction.Conditions {
		condition := &transaction.Conditions[index]
		size += int64(operationSize + len(condition.Key) + len(condition.Data))
	}
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		size += int64(operationSize+len(mutation.Key)) + mutation.Value.GetInlineSize()
	}
	return size
}

func isPackable(mutation *object.Mutation) bool {
	size := mutation.Value.GetInlineSize()
	return mutation.Kind == object.Put && size >= minValueSize && size == mutation.Value.GetSize()
}

// getPackableSize returns the bytes that appendValues appends, or zero if all values should stay inline.
func getPackableSize(transaction *object.Transaction) (size int64) {
	// The next byte condition would have to read the value and put it into the log as a hint.
	comparesBytes := slices.ContainsFunc(transaction.Conditions, func(condition object.Condition) bool {
		return condition.Kind == object.IfBytes
	})
	for index := range transaction.Mutations {
		if mutation := &transaction.Mutations[index]; isPackable(mutation) {
			size += mutation.Value.GetSize()
		}
	}
	// maxPendingSize does not count the rest of a transaction.
	if comparesBytes || transaction.GetOperationCost()-size > admission.MaxOrdinaryExecutionCost {
		return 0
	}
	return size
}

func appendValues(data []byte, transaction *object.Transaction) []byte {
	for index := range transaction.Mutations {
		if mutation := &transaction.Mutations[index]; isPackable(mutation) {
			for _, extent := range mutation.Value {
				data = append(data, extent.Data...)
			}
		}
	}
	return data
}

// replaceValues returns a copy of transaction that refers to the result of appendValues at
// offset of block, and the offset after that.
func replaceValues(transaction *object.Transaction, block object.BlockID, offset int64) (*object.Transaction, int64) {
	packed := *transaction
	packed.Mutations = slices.Clone(transaction.Mutations)
	for index := range packed.Mutations {
		if mutation := &packed.Mutations[index]; isPackable(mutation) {
			length := mutation.Value.GetSize()
			mutation.Value = object.Value{{Length: length, Block: block, Offset: offset}}
			offset += length
		}
	}
	return &packed, offset
}
