package stream

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// The checksum of an empty batch is where a stub has its marker.
func TestNoEmptyBatchIsAStub(t *testing.T) {
	for timestamp := range object.Timestamp(4096) {
		entry := &raftpb.Entry{Data: newEmptyBatch(Header{Timestamp: timestamp, ClusterVersion: protocol.V5})}
		require.False(t, IsStub(entry))
		require.Equal(t, entry.GetData(), NewStub(entry, InSpillLog).GetData())
	}
}

func TestH32StubIsNeitherAcceptedNorDecoded(t *testing.T) {
	header := Header{Timestamp: newStamp(7), MapVersion: 3, ClusterVersion: protocol.V5}
	data := codec.Append(nil, &Batch{Header: header, Preamble: make([]byte, 100)})
	entry := &raftpb.Entry{Data: appendBatchChecksum(data, 0, hashBody(data))}
	stub := NewStub(entry, InSpillLog)
	require.False(t, IsStub(entry))
	require.True(t, IsStub(stub) && HasTransactions(stub) && IsDamaged(stub))
	require.Equal(t, header, ReadHeader(stub.GetData()))
	require.Equal(t, InSpillLog, GetLocation(stub))
	require.Equal(t, len(entry.GetData()), getDataSize(stub))
	require.Error(t, codec.Decode(stub.GetData(), new(Batch)))
}
