package codec_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/codec"
)

type byteStrings [][]byte

func (b *byteStrings) Code(c *codec.Coder) { codec.Slice(c, (*[][]byte)(b), codec.Bytes) }

func TestChecksumCoversEveryElementAndIsStable(t *testing.T) {
	var message byteStrings
	for size := range 1000 {
		message = append(message, bytes.Repeat([]byte{1}, size%200+1))
	}
	// Clients and nodes of different releases must agree on this value.
	const expected uint64 = 0xeaa9d5d19f2d405d
	require.Equal(t, expected, codec.ComputeChecksum(&message))
	for index := range message {
		message[index][0] ^= 1
		require.NotEqual(t, expected, codec.ComputeChecksum(&message), "element %d", index)
		message[index][0] ^= 1
	}
}
