package executor_test

import (
	"bytes"
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/executor"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

func newBatchEntry(timestamp object.Timestamp, transactions []executor.Ordered) *stream.Entry {
	batch := stream.Batch{Header: stream.Header{Timestamp: timestamp}}
	for index := range transactions {
		batch.Transactions = append(batch.Transactions, codec.Append(nil, &transactions[index].Transaction))
	}
	return &stream.Entry{Header: batch.Header, Raft: &raftpb.Entry{Data: codec.Append(nil, &batch)}}
}

func decodeFiltered(timestamp object.Timestamp, data []byte, partitionCount int) []executor.Ordered {
	return executor.DecodeBatch(&stream.Entry{Header: stream.Header{Timestamp: timestamp}, Raft: &raftpb.Entry{Data: data}, IsFiltered: true}, 0, partitionCount)
}

// filterBatch returns transactions as a process that runs only partition receives them.
func filterBatch(transactions []executor.Ordered, partition cluster.Partition) []executor.Ordered {
	entry := newBatchEntry(transactions[0].Version.Add(0), transactions)
	return decodeFiltered(entry.Timestamp, executor.AppendFilteredBatch(nil, entry, transactions, partition.GetSlots(), partition.Count), partition.Count)
}

// newBookings returns a batch of transactions that each update two keys and create a third.
func newBookings(count, valueSize, partitionCount int) (*stream.Entry, []executor.Ordered) {
	transactions, value := make([]executor.Ordered, count), object.NewInlineValue(bytes.Repeat([]byte{1}, valueSize))
	for index := range transactions {
		first, second := fmt.Sprint("airline/seats/", index), fmt.Sprint("airline/fares/", index)
		transactions[index].Transaction = object.Transaction{
			ID: object.TransactionID{uint64(index)}, Deadline: object.NewTimestamp(2e9), WallTime: 1.8e18 + int64(index)*1e4,
			Conditions: []object.Condition{{Key: first, Version: 1e12}, {Key: second, Version: 1e12}},
			Mutations:  []object.Mutation{{Key: first, Value: value}, {Key: second, Value: value}, {Key: fmt.Sprint("airline/bookings/", index), Value: value}},
			Hints:      []object.Hint{{Key: first, Data: []byte("free")}},
		}
	}
	entry := newBatchEntry(object.NewTimestamp(1e9), transactions)
	return entry, executor.DecodeBatch(entry, 0, partitionCount)
}

func TestFilteredBatchesTogetherAreLittleLargerThanTheBatch(t *testing.T) {
	for _, testCase := range []struct {
		partitionCount, valueSize int
		maxRatio                  float64
	}{{12, 64, 1.5}, {60, 64, 1.5}, {12, 2048, 1.05}} {
		entry, transactions := newBookings(200, testCase.valueSize, testCase.partitionCount)
		size := 0
		for index := range testCase.partitionCount {
			size += len(executor.AppendFilteredBatch(nil, entry, transactions, cluster.Partition{Index: index, Count: testCase.partitionCount}.GetSlots(), testCase.partitionCount))
		}
		if ratio := float64(size) / float64(len(entry.GetBatch())); ratio > testCase.maxRatio {
			t.Errorf("%+v: the partitions get %.2f times the batch's bytes", testCase, ratio)
		}
	}
}

func TestHintGoesToThePartitionOfItsKey(t *testing.T) {
	const partitionCount = 12
	_, transactions := newBookings(1, 1, partitionCount)
	for index := range partitionCount {
		var hints []object.Hint
		for _, part := range filterBatch(transactions, cluster.Partition{Index: index, Count: partitionCount}) {
			hints = append(hints, part.Hints...)
		}
		if isOwner := cluster.GetPartition(transactions[0].Hints[0].Key, partitionCount) == index; isOwner != (len(hints) == 1) {
			t.Errorf("partition %d gets the hints %+v, and owns the key: %t", index, hints, isOwner)
		}
	}
}

func TestFilteredBatchKeepsMoreDirectoriesThanItNumbers(t *testing.T) {
	transactions := make([]executor.Ordered, 200)
	for index := range transactions {
		transactions[index].Mutations = []object.Mutation{{Key: fmt.Sprint("d", index%100, "/file"), Attributes: object.Attributes{GID: uint32(index)}}}
	}
	transactions = executor.DecodeBatch(newBatchEntry(object.NewTimestamp(1e9), transactions), 0, 1)
	parts := filterBatch(transactions, cluster.Partition{Count: 1})
	for index, expected := range transactions {
		if actual := parts[index].Creations; len(actual) != 1 || actual[0] != expected.Creations[0] {
			t.Errorf("transaction %d has the creations %+v, expected %+v", index, actual, expected.Creations)
		}
	}
}

func FuzzFilteredBatch(f *testing.F) {
	entry, transactions := newBookings(3, 1, 3)
	f.Add(executor.AppendFilteredBatch(nil, entry, transactions, cluster.Partition{Count: 3}.GetSlots(), 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		if count := len(decodeFiltered(entry.Timestamp, data, 3)); count > object.MaxBatchLength {
			t.Errorf("decoded %d transactions, limit %d", count, object.MaxBatchLength)
		}
	})
}
