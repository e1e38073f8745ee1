package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
)

const nextVersion = protocol.Newest + 1

type versionedMessage struct{ original, added string }

func (m *versionedMessage) Code(c *codec.Coder) {
	codec.String(c, &m.original)
	if c.Includes(nextVersion) {
		codec.String(c, &m.added)
	}
}

func TestFramesQueuedBeforeHandshakeGetNegotiatedVersion(t *testing.T) {
	for selected, expectedField := range map[protocol.Version]string{protocol.Newest: "", nextVersion: "added"} {
		c := newConnection(nil, nil)
		c.versions = protocol.Range{Oldest: protocol.Newest, Newest: nextVersion}
		originals := []string{"first", "second", "after the handshake"}
		for index, original := range originals {
			if index == 2 {
				c.selectVersion(selected)
			}
			require.NoError(t, c.enqueue(frameHeader{}, &versionedMessage{original, "added"}, maxQueuedBytes))
		}
		data := c.pending[0].data
		require.EqualValues(t, len(data), c.queuedBytes.Load())
		for _, original := range originals {
			header, err := parseHeader(data)
			require.NoError(t, err)
			var decoded versionedMessage
			require.NoError(t, codec.Decode(data[headerBytes:][:header.payloadBytes], &decoded))
			require.Equal(t, versionedMessage{original, expectedField}, decoded)
			data = data[headerBytes+header.payloadBytes:]
		}
		require.Empty(t, data)
	}
}
