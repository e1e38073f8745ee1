package codectest

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

// CheckReleasedEncoding takes a message with a field that the version after released has added. Under released it must
// have expectedHex, which that release has written for the other fields. Both encodings must decode without loss.
func CheckReleasedEncoding[T any, P codec.MessagePointer[T]](t *testing.T, message P, released protocol.Version, expectedHex string) {
	t.Helper()
	for _, version := range []protocol.Version{released, released + 1} {
		encoded, decoded := codec.AppendVersion(nil, message, version), P(new(T))
		require.Equal(t, version == released, hex.EncodeToString(encoded) == expectedHex, "%T under version %d is %x", message, version, encoded)
		require.NoError(t, codec.Decode(encoded, decoded))
		require.Equal(t, encoded, codec.AppendVersion(nil, decoded, version))
	}
}
