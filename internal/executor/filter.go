package executor

import (
	"slices"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

// minStrippedSize is the bytes of values below which a transaction is passed on
// whole, because encoding it again costs more than sending them.
const minStrippedSize = 256

// FilterBatch returns the part of entry's batch that executors of slots need, or
// nil if that is all of it. transactions is the result of DecodeBatch. Positions
// and routes are kept: another slot's transaction becomes empty, and another
// slot's mutation may lose its value.
func FilterBatch(entry *stream.Entry, transactions []Ordered, slots cluster.SlotSet, partitionCount int) []byte {
	var source stream.Batch
	isPartial := slices.ContainsFunc(transactions, func(transaction Ordered) bool { return !slots.Covers(transaction.Voters) })
	if !isPartial || codec.Decode(entry.GetBatch(), &source) != nil {
		return nil
	}
	// The kept transactions replace the others in place.
	keptCount, size := 0, stream.HeaderSize
	var scratch []byte
	var reduced object.Transaction
	for offset := range transactions {
		transaction := &transactions[offset]
		if !transaction.Participants.Overlaps(slots) {
			continue
		}
		index := transaction.Version.GetBatchIndex()
		clear(source.Transactions[keptCount:index])
		if !slots.Covers(transaction.Voters) && isMostlyValues(transaction, len(source.Transactions[index])) {
			removeValues(&reduced, transaction, slots, partitionCount)
			start := len(scratch)
			scratch = codec.Append(scratch, &reduced)
			source.Transactions[index] = scratch[start:]
		}
		keptCount, size = index+1, size+len(source.Transactions[index])
	}
	source.Transactions = source.Transactions[:keptCount]
	return codec.Append(make([]byte, 0, size+4*(keptCount+1)), &source)
}

func isMostlyValues(transaction *Ordered, encodedSize int) bool {
	var size int64
	for index := range transaction.Mutations {
		size += transaction.Mutations[index].Value.GetInlineSize()
	}
	return size >= minStrippedSize && 4*size >= 3*int64(encodedSize)
}

// removeValues sets reduced to transaction without the values of keys outside slots.
func removeValues(reduced *object.Transaction, transaction *Ordered, slots cluster.SlotSet, partitionCount int) {
	mutations := reduced.Mutations[:0]
	mutations = append(mutations, transaction.Mutations...)
	*reduced = transaction.Transaction
	reduced.Mutations = mutations
	for index := range mutations {
		if !transaction.Voters.Overlaps(slots) || !slots.Covers(cluster.GetKeySlots(mutations[index].Key, partitionCount)) {
			mutations[index].Value = nil
		}
	}
}
