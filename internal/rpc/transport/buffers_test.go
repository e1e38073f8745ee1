package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveCapacityKeepsTheBufferedFrames(t *testing.T) {
	for _, size := range []int{0, 2 << 10, 100 << 10, 1<<bulkBufferClass - headerBytes} {
		buffer := acquireBufferOfSize(0)
		buffer.data, buffer.reservedBytes, buffer.releaseTime = append(buffer.data, "frame"...), 7, 9
		buffer.reserveCapacity(size)
		// The former memory is in a pool, so another connection may write to it.
		other := acquireBufferOfSize(0)
		other.data = append(other.data, "other"...)
		require.Equal(t, frameBuffer{data: []byte("frame"), reservedBytes: 7, releaseTime: 9}, *buffer, "size %d", size)
		require.GreaterOrEqual(t, cap(buffer.data), len(buffer.data)+size, "size %d", size)
	}
}

func TestEstimatedSizeCoversTheEncoding(t *testing.T) {
	data := Encoded(make([]byte, 1000))
	require.Len(t, encodePayload(&data), data.estimateSize())
	largest := &piece{Session: ^uint64(0), Sequence: ^uint64(0), Index: 255, Count: 255, Method: 255, Data: data}
	require.LessOrEqual(t, len(encodePayload(largest)), largest.estimateSize())
}

func TestLocalPayloadsShareNoMemory(t *testing.T) {
	first, second := Encoded(bytes.Repeat([]byte{1}, 1000)), Encoded(bytes.Repeat([]byte{2}, 1000))
	payload := encodePayload(&first)
	require.Equal(t, []byte(second), encodePayload(&second))
	require.Equal(t, []byte(first), payload)
}
