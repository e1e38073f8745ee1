package service

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func TestCompressionPausesAfterIncompressibleMessage(t *testing.T) {
	text, noise := bytes.Repeat([]byte(`{"seat": "14C"}`), 1000), make([]byte, 2*minCompressedSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var c compressor
	for _, step := range []struct {
		name         string
		now          time.Duration
		to           cluster.NodeID
		data         []byte
		isCompressed bool
	}{
		{"small message", 1, 1, text[:minCompressedSize-1], false},
		{"text", 1, 1, text, true},
		{"random bytes", 1, 1, noise, false},
		{"text during the pause", incompressiblePause, 1, text, false},
		{"text to another node", incompressiblePause, 2, text, true},
		{"text after the pause", incompressiblePause + 1, 1, text, true},
		{"text above the limit", time.Second, 1, make([]byte, maxCompressedSize+1), false},
	} {
		var received []byte
		c.sendMessage(step.now, step.to, new(transport.Encoded(step.data)), protocol.Newest, func(method transport.Method, message *transport.Encoded) {
			require.Equal(t, step.isCompressed, method == transport.MethodCompressedReplicaMessage, step.name)
			received = codec.Append(nil, message)
			if step.isCompressed {
				var err error
				received, err = decompressMessage(received)
				require.NoError(t, err, step.name)
			}
		})
		require.True(t, bytes.Equal(step.data, received), "%s: received %d bytes that differ from the %d sent", step.name, len(received), len(step.data))
	}
}

func TestOversizedCompressedMessageIsRefused(t *testing.T) {
	_, err := decompressMessage(s2.Encode(nil, make([]byte, maxCompressedSize+1)))
	require.ErrorIs(t, err, codec.ErrMalformed)
}
