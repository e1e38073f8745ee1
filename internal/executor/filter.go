package executor

import (
	"slices"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/stream"
)

// FilterBatch returns the part of entry's batch that executors of slots need, or
// nil if that is all of it. transactions is the result of DecodeBatch. Positions
// and routes are kept: another slot's transaction becomes empty, and another
// slot's mutation loses its value.
func FilterBatch(entry *stream.Entry, transactions []Ordered, slots cluster.SlotSet, partitionCount int) []byte {
	var source stream.Batch
	isPartial := slices.ContainsFunc(transactions, func(transaction Ordered) bool { return !slots.Covers(transaction.Voters) })
	if !isPartial || codec.Decode(entry.GetBatch(), &source) != nil {
		return nil
	}
	filtered, size := stream.Batch{Header: source.Header}, stream.HeaderSize
	var scratch []byte
	for offset := range transactions {
		transaction := &transactions[offset]
		if !transaction.Participants.Overlaps(slots) {
			continue
		}
		index := transaction.Version.GetBatchIndex()
		data := source.Transactions[index]
		if !slots.Covers(transaction.Voters) {
			start := len(scratch)
			scratch = appendWithoutValues(scratch, transaction, slots, partitionCount)
			data = scratch[start:]
		}
		filtered.Transactions = append(append(filtered.Transactions, make([][]byte, index-len(filtered.Transactions))...), data)
		size += len(data)
	}
	return codec.Append(make([]byte, 0, size+4*(len(filtered.Transactions)+1)), &filtered)
}

// appendWithoutValues encodes transaction without the values of keys outside slots.
func appendWithoutValues(destination []byte, transaction *Ordered, slots cluster.SlotSet, partitionCount int) []byte {
	reduced := transaction.Transaction
	reduced.Mutations = slices.Clone(reduced.Mutations)
	for index := range reduced.Mutations {
		mutation := &reduced.Mutations[index]
		if !transaction.Voters.Overlaps(slots) || !slots.Covers(cluster.GetKeySlots(mutation.Key, partitionCount)) {
			mutation.Value = nil
		}
	}
	return codec.Append(destination, &reduced)
}
