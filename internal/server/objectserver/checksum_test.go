package objectserver

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestCommitThatDiffersFromItsChecksumIsRefused(t *testing.T) {
	f := startServerFixture(t)
	peer := f.connectPeer(t, security.Credential{})
	encoded := transport.Encoded(codec.AppendVersion(nil, f.newCommit(object.Mutation{Kind: object.Put, Key: "seat0"}), protocol.Newest))
	damaged := transport.Encoded(bytes.Replace(encoded, []byte("seat0"), []byte("seat1"), 1))
	var reply clientwire.CommitReply
	err := peer.Call(t.Context(), transport.MethodClientCommit, &damaged, &reply)
	require.ErrorIs(t, err, object.ErrUnavailable)
	require.ErrorContains(t, err, "checksum")
	require.NoError(t, peer.Call(t.Context(), transport.MethodClientCommit, &encoded, &reply))
	require.Equal(t, object.StatusApplied, reply.Outcome.Status)
}
