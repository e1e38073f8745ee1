package executor

import (
	"bytes"
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/stream"
)

func TestFilteredBatchKeepsPositionsRoutesAndOwnValues(t *testing.T) {
	const partitionCount = 12
	value := object.NewInlineValue(bytes.Repeat([]byte{1}, 1000))
	batch := stream.Batch{Header: stream.Header{Timestamp: object.NewTimestamp(1e9)}}
	for index := range 200 {
		transaction := object.Transaction{Mutations: []object.Mutation{{Key: fmt.Sprint("a/", index), Value: value}, {Key: fmt.Sprint("b", index), Value: value}}}
		batch.Transactions = append(batch.Transactions, codec.Append(nil, &transaction))
	}
	entry := &stream.Entry{Header: batch.Header, Raft: &raftpb.Entry{Data: codec.Append(nil, &batch)}}
	all := DecodeBatch(entry, 1, partitionCount)
	for index := range partitionCount {
		slots := cluster.Partition{Index: index, Count: partitionCount}.GetSlots()
		data := FilterBatch(entry, all, slots, partitionCount)
		if len(data) > len(entry.GetBatch())/5 {
			t.Errorf("partition %d gets %d of %d bytes, expected at most a fifth", index, len(data), len(entry.GetBatch()))
		}
		kept := DecodeBatch(&stream.Entry{Header: batch.Header, Raft: &raftpb.Entry{Data: data}}, 1, partitionCount)
		for _, expected := range all {
			if !expected.Participants.Overlaps(slots) {
				continue
			}
			if len(kept) == 0 || kept[0].Version != expected.Version || kept[0].Route != expected.Route {
				t.Fatalf("partition %d lacks the transaction at %d with the route %+v", index, expected.Version, expected.Route)
			}
			for _, mutation := range kept[0].Mutations {
				if isOwn := slots.Covers(cluster.GetKeySlots(mutation.Key, partitionCount)); isOwn != (mutation.Value.GetSize() == 1000) {
					t.Fatalf("partition %d gets %d bytes for key %q, which it owns: %t", index, mutation.Value.GetSize(), mutation.Key, isOwn)
				}
			}
			kept = kept[1:]
		}
		if len(kept) > 0 {
			t.Errorf("partition %d gets %d transactions of others", index, len(kept))
		}
	}
}
