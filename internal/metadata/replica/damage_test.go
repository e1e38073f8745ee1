package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/stream"
)

func TestSubmissionHasChecksumAfterEveryProtocolVersion(t *testing.T) {
	submissions := [][]byte{stream.AppendSubmissionChecksum([]byte("transaction"))}
	for _, version := range []protocol.Version{protocol.First, protocol.V5} {
		sent, received := message{Packet: &packet{Transactions: submissions}, Forward: &forward{Transactions: submissions}}, message{}
		encoded := codec.AppendVersion(nil, &sent, version)
		require.NoError(t, codec.Decode(encoded, &received))
		require.Equal(t, submissions, received.Packet.Transactions)
		require.Equal(t, submissions, received.Forward.Transactions)
		require.Equal(t, version >= protocol.V5, bytes.Contains(encoded, submissions[0]), "the checksum is sent under version %d", version)
	}
}

func TestDamagedTransactionIsNotSubmitted(t *testing.T) {
	s := newScript(t, 1, 3)
	transaction := newPut("key")
	transaction.Checksum = transaction.ComputeChecksum(nil)
	transaction.Mutations[0].Value[0].Data[0] ^= 1
	var err error
	s.Submit(transaction, func(_ object.Outcome, cause error) { err = cause })
	require.ErrorIs(t, err, object.ErrDamagedTransaction)
}
