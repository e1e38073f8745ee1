package executor_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
)

// batchWallTime is shortly after the WallTime of newBookings.
const batchWallTime = 1.8e18 + 2e6

// newBatchEntry uses format 1 for legacy transactions.
func newBatchEntry(timestamp object.Timestamp, partitionCount int, transactions ...object.Transaction) *stream.Entry {
	var legacy stream.Batch
	var submissions [][]byte
	for _, transaction := range transactions {
		if transaction.IsLegacy {
			legacy.LegacyTransactions = append(legacy.LegacyTransactions, codec.Append(nil, &transaction))
		} else {
			submissions = append(submissions, executor.EncodeSubmission(&transaction, partitionCount))
		}
	}
	data := executor.AssembleBatch(submissions, batchWallTime)
	if len(submissions) == 0 {
		data = codec.Append(nil, &legacy)
	}
	return &stream.Entry{Header: stream.Header{Timestamp: timestamp}, Raft: &raftpb.Entry{Data: data}}
}

// filterEntry returns entry as a process that runs only partition receives it.
func filterEntry(entry *stream.Entry, partition cluster.Partition) *stream.Entry {
	data := stream.AppendFilteredBatch(nil, entry.GetBatch(), partition.GetSlots())
	return &stream.Entry{Header: entry.Header, Raft: &raftpb.Entry{Data: data}}
}

// newBookings returns transactions that each update two keys and create a third.
func newBookings(count, valueSize int) []object.Transaction {
	transactions, value := make([]object.Transaction, count), object.NewInlineValue(bytes.Repeat([]byte{1}, valueSize))
	for index := range transactions {
		first, second := fmt.Sprint("airline/seats/", index), fmt.Sprint("airline/fares/", index)
		third := fmt.Sprint("airline/bookings/", index)
		transactions[index] = object.Transaction{
			ID: object.TransactionID{uint64(index)}, Deadline: object.NewTimestamp(2e9),
			WallTime:   1.8e18 + int64(index)*1e4,
			Conditions: []object.Condition{{Key: first, Version: 1e12}, {Key: second, Version: 1e12}},
			Mutations: []object.Mutation{
				{Key: first, Value: value}, {Key: second, Value: value}, {Key: third, Value: value},
			},
			Hints: []object.Hint{{Key: first, Data: []byte("free")}},
		}
	}
	return transactions
}

func newBookingEntry(count, valueSize, partitionCount int) *stream.Entry {
	return newBatchEntry(object.NewTimestamp(1e9), partitionCount, newBookings(count, valueSize)...)
}

func TestWholeBatchHasTheSubmittedTransactions(t *testing.T) {
	transactions := newBookings(20, 200)
	// The differences of these times overflow.
	transactions[1].WallTime, transactions[1].Deadline = math.MinInt64, math.MaxUint64
	decoded := mustDecodeBatch(newBatchEntry(object.NewTimestamp(1e9), 12, transactions...), 12)
	require.Len(t, decoded, 1+len(transactions))
	for index, expected := range transactions {
		expected.BatchTime = batchWallTime
		require.Equal(t, expected, decoded[1+index].Transaction)
		require.Equal(t, index, decoded[1+index].Version.GetBatchIndex())
	}
}

func TestFilteredBatchesTogetherAreLittleLargerThanTheTransactions(t *testing.T) {
	for _, testCase := range []struct {
		partitionCount, valueSize int
		maxRatio                  float64
	}{{12, 64, 1.5}, {60, 64, 1.5}, {12, 2048, 1.05}} {
		entry := newBookingEntry(200, testCase.valueSize, testCase.partitionCount)
		var filteredSize, wholeSize int
		for index := range testCase.partitionCount {
			partition := cluster.Partition{Index: index, Count: testCase.partitionCount}
			filteredSize += len(filterEntry(entry, partition).GetBatch())
		}
		for _, transaction := range newBookings(200, testCase.valueSize) {
			wholeSize += len(codec.Append(nil, &transaction))
		}
		require.LessOrEqual(t, float64(filteredSize)/float64(wholeSize), testCase.maxRatio, "%+v", testCase)
	}
}

func TestHintGoesToThePartitionOfItsKey(t *testing.T) {
	const partitionCount = 12
	entry := newBookingEntry(1, 1, partitionCount)
	for index := range partitionCount {
		var hints []object.Hint
		filtered := filterEntry(entry, cluster.Partition{Index: index, Count: partitionCount})
		for _, part := range mustDecodeBatch(filtered, partitionCount) {
			hints = append(hints, part.Hints...)
		}
		isOwner := cluster.GetPartition("airline/seats/0", partitionCount) == index
		require.Equal(t, isOwner, len(hints) == 1, "partition %d gets the hints %+v", index, hints)
	}
}

func TestPartitionOfExistingDirectoryAdmitsOneItemPerBatch(t *testing.T) {
	h := newHarness(t, 2)
	h.commitTransaction(h.newTransaction(nil, newPut("d/first", "")))
	owner := h.getOwner("d/")
	var creates []object.Transaction
	for index := range 100 {
		key := h.findKey(fmt.Sprintf("d/%d-", index), 1-owner.GetPartition().Index)
		creates = append(creates, h.newTransaction(nil, newPut(key, "")))
	}
	h.appendBatch(creates...)
	owner.Enqueue([][]executor.Ordered{h.decodeLastBatch()}, h.closed)
	require.Equal(t, 1, owner.GetProgress().Backlog)
	h.runExecutor(owner.GetPartition().Index)
	require.Equal(t, h.closed, owner.GetApplied())
}

func TestDirectoryIsCreatedByFirstAppliedTransactionAfterItsDeletion(t *testing.T) {
	for partitionCount := 2; partitionCount <= 4; partitionCount++ {
		h := newHarness(t, partitionCount)
		h.commitTransaction(h.newTransaction(nil, newPut("d/", "")))
		other := (h.getOwner("d/").GetPartition().Index + 1) % partitionCount
		newCreate := func(uid uint32, conditions ...object.Condition) object.Transaction {
			put := newPut(h.findKey(fmt.Sprintf("d/%d/", uid), other), "")
			put.Attributes.UID = uid
			return h.newTransaction(conditions, put)
		}
		first := h.appendBatch(
			newCreate(4), h.newTransaction(nil, object.Mutation{Kind: object.Delete, Key: "d/"}),
			newCreate(2, object.Condition{Kind: object.IfExists, Key: h.findKey("absent", other)}),
			newCreate(3), newCreate(4))
		h.applyLog()
		var marker *object.Record
		h.getOwner("d/").Lookup("d/", executor.Latest, h.closed, func(found *object.Record, _ error) { marker = found })
		require.NotNil(t, marker)
		require.Equal(t, first+3, marker.Version)
		require.EqualValues(t, 3, marker.UID)
	}
}

func TestI10BatchIsLinearInChecksAndDirectories(t *testing.T) {
	var transaction object.Transaction
	for index := range 2000 {
		transaction.Conditions = append(transaction.Conditions, requireDirectory("d/", 7))
		transaction.Mutations = append(transaction.Mutations, newPut(fmt.Sprint("d/", index, "/file"), ""))
	}
	size := len(newBatchEntry(object.NewTimestamp(1e9), 12, transaction).GetBatch())
	require.Less(t, size, 5*len(codec.Append(nil, &transaction)))
}

func FuzzBatch(f *testing.F) {
	f.Add(newBookingEntry(3, 1, 3).GetBatch())
	f.Fuzz(func(t *testing.T, data []byte) {
		entry := &stream.Entry{Raft: &raftpb.Entry{Data: data}}
		for _, candidate := range []*stream.Entry{entry, filterEntry(entry, cluster.Partition{Count: 3})} {
			transactions, _ := executor.DecodeBatch(candidate, 0, 3)
			require.LessOrEqual(t, len(transactions), 1+object.MaxBatchLength)
		}
	})
}

func FuzzSubmission(f *testing.F) {
	transaction := newBookings(1, 1)[0]
	transaction.Conditions = append(transaction.Conditions, requireDirectory("airline/seats/", 7))
	f.Add(executor.EncodeSubmission(&transaction, 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, codec.Decode(executor.AssembleBatch([][]byte{data, data}, 0), new(stream.Batch)))
	})
}
