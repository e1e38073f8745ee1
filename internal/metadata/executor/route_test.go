package executor_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/stream"
)

func mustDecodeBatch(entry *stream.Entry, partitionCount int) []executor.Ordered {
	transactions, err := executor.DecodeBatch(entry, 0, partitionCount)
	if err != nil {
		panic(err)
	}
	return transactions
}

func newMutationEntry(mutation object.Mutation) *stream.Entry {
	transaction := object.Transaction{Mutations: []object.Mutation{mutation}}
	return newBatchEntry(object.NewTimestamp(1e9), 1, transaction)
}

func TestH32LimitsOfAdmissionDoNotApplyToEntries(t *testing.T) {
	transactions := mustDecodeBatch(newMutationEntry(object.Mutation{Key: strings.Repeat("k", object.MaxKeyLength+1)}), 1)
	require.Len(t, transactions, 1)
	require.ErrorIs(t, transactions[0].Validate(), object.ErrTooLarge)
}

func TestH32NoPartOfAnEntryIsSkipped(t *testing.T) {
	changeEntry := func(change func(data []byte) []byte) *stream.Entry {
		entry := newMutationEntry(object.Mutation{Key: "k"})
		entry.Raft.Data = change(entry.Raft.Data)
		return entry
	}
	for name, entry := range map[string]*stream.Entry{
		"truncated preamble": changeEntry(func(data []byte) []byte { return data[:stream.HeaderSize+2] }),
		"truncated range":    changeEntry(func(data []byte) []byte { return data[:len(data)-1] }),
		"unknown range":      changeEntry(func(data []byte) []byte { return append(data, 0, 1, 7) }),
		"later format": changeEntry(func(data []byte) []byte {
			data[stream.HeaderSize+1]++
			return data
		}),
		"unknown mutation": newMutationEntry(object.Mutation{Kind: 200, Key: "k"}),
		"empty extent":     newMutationEntry(object.Mutation{Key: "k", Value: object.Value{{}}}),
	} {
		_, err := executor.DecodeBatch(filterEntry(entry, cluster.Partition{Count: 1}), 0, 1)
		require.Error(t, err, name)
		// That would make every replica discard its store.
		require.NotErrorIs(t, err, object.ErrCorrupt, name)
	}
}
