package stream

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func cutBatch(queue *Queue, version protocol.Version) (entry *Entry) {
	queue.Cut(Header{Timestamp: object.NewTimestamp(time.Second), MapVersion: 7, ClusterVersion: version}, func(data []byte) bool {
		entry = &Entry{Raft: &raftpb.Entry{Data: data}}
		return true
	})
	return entry
}

func queueTwoRanges() *Queue {
	queue := new(Queue)
	queue.Add(AppendSubmissionChecksum(AppendRange(nil, 0b01, &Header{Timestamp: 1})))
	queue.Add(AppendSubmissionChecksum(AppendRange(nil, 0b10, &Header{Timestamp: 2})))
	return queue
}

func TestEveryFlippedBitOfBatchIsDetected(t *testing.T) {
	queue := queueTwoRanges()
	queue.Seal(concatenateSubmissions)
	whole := cutBatch(queue, protocol.V5).Raft.GetData()
	for name, testCase := range map[string]struct {
		data            []byte
		hasTransactions bool
	}{
		"whole":             {whole, true},
		"filtered":          {AppendFilteredBatch(nil, whole, 0b01), true},
		"filtered to empty": {AppendFilteredBatch([]byte{1}, whole, 0b100)[1:], false},
		"empty":             {cutBatch(queue, protocol.V5).Raft.GetData(), false},
		"ahead":             {NewAheadBatch(ReadHeader(whole)), false},
	} {
		entry := &raftpb.Entry{Data: testCase.data}
		require.False(t, IsDamaged(entry), name)
		require.Equal(t, testCase.hasTransactions, HasTransactions(entry), name)
		require.Equal(t, ReadHeader(whole), ReadHeader(testCase.data), name)
		for bit := range 8 * len(testCase.data) {
			damaged := slices.Clone(testCase.data)
			damaged[bit/8] ^= 1 << (bit % 8)
			require.True(t, IsDamaged(&raftpb.Entry{Data: damaged}), "%s, bit %d", name, bit)
			require.True(t, IsDamaged(&raftpb.Entry{Data: AppendFilteredBatch(nil, damaged, 0b01)}), "%s, bit %d, after a relay", name, bit)
		}
	}
}

func TestBatchBeforeV5HasNoChecksum(t *testing.T) {
	queue := queueTwoRanges()
	queue.Seal(concatenateSubmissions)
	entry := cutBatch(queue, protocol.First)
	var batch Batch
	require.NoError(t, codec.Decode(entry.GetBatch(), &batch))
	require.Equal(t, codec.Append(nil, &batch), entry.Raft.GetData())
	require.False(t, IsDamaged(entry.Raft))
}

func TestQueueProposesNothingDamaged(t *testing.T) {
	queue := queueTwoRanges()
	intact := VerifySubmission(queue.unsealed[1])
	queue.unsealed[0][3] ^= 1
	queue.Seal(concatenateSubmissions)
	var batch Batch
	require.NoError(t, codec.Decode(cutBatch(queue, protocol.V5).GetBatch(), &batch))
	require.Equal(t, intact, batch.Ranges)

	queue = queueTwoRanges()
	queue.Seal(concatenateSubmissions)
	queue.sealed[0].data[HeaderSize+8] ^= 1
	entry := cutBatch(queue, protocol.V5)
	require.False(t, entry.HasTransactions() || IsDamaged(entry.Raft))
	require.True(t, queue.IsEmpty())
}
