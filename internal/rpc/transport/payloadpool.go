package transport

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// PooledContentBytes is the content of the payloads that ReleasePayload recycles.
	PooledContentBytes = 1 << 20
	// pooledPayloadBytes leaves room for a few other fields.
	pooledPayloadBytes = PooledContentBytes + 8<<10
)

var payloadPool = sync.Pool{New: func() any { return new([pooledPayloadBytes]byte) }}

// The payloads that ReleaseSmallPayload recycles have 1<<classStepBits size classes for each power of two.
const minSmallPayloadBytes, maxSmallPayloadBits, classStepBits = 64, 17, 2

var (
	// smallPayloadPools holds the first bytes of buffers, because a slice would need an allocation.
	smallPayloadPools [(maxSmallPayloadBits + 1) << classStepBits]sync.Pool
	// areSmallPayloadsReleased spares the other processes the search of empty pools.
	areSmallPayloadsReleased atomic.Bool
)

// getSizeClass returns the pool for size and the capacity of its buffers, or nil.
func getSizeClass(size int) (_ *sync.Pool, capacity int) {
	if size < minSmallPayloadBytes || size > 1<<maxSmallPayloadBits {
		return nil, 0
	}
	shift := bits.Len(uint(size-1)) - 1 - classStepBits
	stepCount := (size-1)>>shift + 1
	return &smallPayloadPools[shift<<classStepBits+stepCount], stepCount << shift
}

// ReleaseSmallPayload is ReleasePayload for a payload of up to 128 KiB.
func ReleaseSmallPayload(payload []byte) {
	if !areSmallPayloadsReleased.Load() {
		areSmallPayloadsReleased.Store(true)
	}
	if pool, capacity := getSizeClass(cap(payload)); pool != nil && capacity == cap(payload) {
		pool.Put(unsafe.SliceData(payload))
	}
}

func allocatePayload(size int) []byte {
	if pool, capacity := getSizeClass(size); pool != nil && areSmallPayloadsReleased.Load() {
		if first, isPooled := pool.Get().(*byte); isPooled {
			return unsafe.Slice(first, capacity)[:size]
		}
		return make([]byte, size, capacity)
	}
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
