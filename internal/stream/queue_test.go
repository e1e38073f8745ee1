package stream

import (
	"slices"
	"testing"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// cutBatch returns the transactions of the next batch.
func cutBatch(t *testing.T, queue *Queue, room int) [][]byte {
	var batch Batch
	remainingRoom, ok := queue.Cut(Header{}, room, func(data []byte) bool { return codec.Decode(data, &batch) == nil })
	requireEqual(t, "Cut", ok, true)
	requireEqual(t, "remaining room", remainingRoom, room-len(slices.Concat(batch.Transactions...)))
	return batch.Transactions
}

func TestQueueSplitsAndRetainsRefusedBatches(t *testing.T) {
	var queue Queue
	for range object.MaxBatchLength + 1 {
		queue.Add([]byte{1})
	}
	queue.Cut(Header{}, maxQueueSize, func([]byte) bool { return false })
	for _, expected := range []int{object.MaxBatchLength, 1, 0} {
		transactions := cutBatch(t, &queue, maxQueueSize)
		requireEqual(t, "batch length", len(transactions), expected)
	}
}

func TestBacklogDropsCopiesOfWaitingTransactions(t *testing.T) {
	var queue Queue
	addTransactions := func(ids ...uint64) {
		for _, id := range ids {
			queue.Add(codec.Append(nil, &object.Transaction{ID: object.TransactionID{0, id}, WallTime: int64(queue.size)}))
		}
	}
	cutIDs := func(room int) (ids string) {
		transactions := cutBatch(t, &queue, room)
		for _, data := range transactions {
			ids += string('0' + rune(data[8]))
		}
		return ids
	}
	addTransactions(1, 2, 3, 2)
	requireEqual(t, "batch without room", cutIDs(0), "")
	addTransactions(3, 4)
	requireEqual(t, "batch with a byte of room", cutIDs(1), "1")
	addTransactions(1, 4)
	requireEqual(t, "remaining transactions", cutIDs(maxQueueSize), "2341")
}
