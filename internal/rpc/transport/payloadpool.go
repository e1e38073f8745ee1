package transport

import "sync"

const (
	// PooledContentBytes is the content of the payloads that ReleasePayload recycles.
	PooledContentBytes = 1 << 20
	// pooledPayloadBytes leaves room for a few other fields.
	pooledPayloadBytes = PooledContentBytes + 8<<10
)

var payloadPool = sync.Pool{New: func() any { return new([pooledPayloadBytes]byte) }}

func allocatePayload(size int) []byte {
	if size < PooledContentBytes || size > pooledPayloadBytes {
		return make([]byte, size)
	}
	buffer, _ := payloadPool.Get().(*[pooledPayloadBytes]byte)
	return buffer[:size]
}

// ReleasePayload lets a later message reuse payload, to which nothing may refer
// any more. It is optional, and spares a stream the zeroing and collection of
// as much memory as it transfers.
func ReleasePayload(payload []byte) {
	if cap(payload) == pooledPayloadBytes {
		payloadPool.Put((*[pooledPayloadBytes]byte)(payload[:pooledPayloadBytes]))
	}
}
