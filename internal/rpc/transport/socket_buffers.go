package transport

import (
	"math/bits"
	"sync"
	"unsafe"
)

// maxOwnedBufferBytes is the largest buffer that a socket keeps while it is idle. It borrows larger ones.
const maxOwnedBufferBytes = 2 << 10

// socketBufferPools[i] holds the first bytes of buffers of 1<<i bytes, because a slice would need an allocation.
var socketBufferPools [bits.UintSize]sync.Pool

// acquireSocketBuffer returns a buffer whose length is the next power of two from size.
func acquireSocketBuffer(size int) []byte {
	class := bits.Len(uint(size - 1))
	if first, isPooled := socketBufferPools[class].Get().(*byte); isPooled {
		return unsafe.Slice(first, 1<<class)
	}
	return make([]byte, 1<<class)
}

// releaseSocketBuffer takes nil or a result of acquireSocketBuffer, to which nothing may refer any more.
func releaseSocketBuffer(buffer []byte) {
	if cap(buffer) > 0 {
		socketBufferPools[bits.Len(uint(cap(buffer)-1))].Put(unsafe.SliceData(buffer))
	}
}

// prepareReadBuffer precedes a read. s.unread must be empty.
func (s *socket) prepareReadBuffer() {
	if len(s.readBuffer) != s.readBufferBytes {
		releaseSocketBuffer(s.readBuffer)
		s.readBuffer = acquireSocketBuffer(s.readBufferBytes)
	}
}

// appendCiphertext starts with the size of the last write, so that a stream is not copied as its buffer
// grows. The caller holds s.writeMutex.
func (s *socket) appendCiphertext(data []byte) {
	if size := len(s.ciphertext) + len(data); size > cap(s.ciphertext) {
		previous := s.ciphertext
		s.ciphertext = acquireSocketBuffer(max(size, s.lastCiphertextBytes))[:len(previous)]
		copy(s.ciphertext, previous)
		releaseSocketBuffer(previous)
	}
	s.ciphertext = append(s.ciphertext, data...)
}

// clearCiphertext follows a complete write. The caller holds s.writeMutex.
func (s *socket) clearCiphertext() {
	if cap(s.ciphertext) > maxOwnedBufferBytes {
		s.lastCiphertextBytes = len(s.ciphertext)
		releaseSocketBuffer(s.ciphertext)
		s.ciphertext = nil
	}
	s.ciphertext = s.ciphertext[:0]
}
