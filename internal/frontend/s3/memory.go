package s3

import (
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// The memory that requests hold, in bytes.
const (
	// streamCost covers the first, the previous and the current chunk of a download.
	streamCost    = 3 * maxBufferedSize
	readAheadCost = 16 << 20
	// uploadCost omits the blocks in flight, which the client bounds for all uploads together.
	uploadCost    = clientwire.BlockSize
	listEntryCost = 1 << 10
)

// setMemoryLimit gives requests three eighths of the process's limit.
func (s *Server) setMemoryLimit(limit int64) {
	s.bufferMemory = admission.NewSemaphore("the bytes of S3 requests", limit/8, limit/8, limit/8)
	s.transferMemory = admission.NewSemaphore("the bytes of S3 transfers", limit/4, limit/4, limit/4)
}

// reserveBuffer waits until the request may hold size more bytes.
func (r *request) reserveBuffer(size int64) error {
	if size == 0 {
		return nil
	}
	err := r.bufferMemory.Acquire(r.Context(), size, maxQueueWait)
	if err == nil {
		r.bufferedSize += size
	}
	return err
}

// setBufferedSize corrects the reservation to what the request holds. It never waits.
func (r *request) setBufferedSize(size int64) {
	if size != r.bufferedSize {
		r.bufferMemory.Release(r.bufferedSize - size)
		r.bufferedSize = size
	}
}

// acquireTransferSlot admits a streamed body that holds cost bytes. The caller must
// call release unless err is set.
func (r *request) acquireTransferSlot(cost int64) (release func(), err error) {
	deadline := time.Now().Add(transferQueueTimeout)
	select {
	case r.transferSlots <- struct{}{}:
	case <-time.After(transferQueueTimeout):
		return nil, newError(codeSlowDown, "transfers in progress reached max_transfers=%d", cap(r.transferSlots))
	}
	if err := r.transferMemory.Acquire(r.Context(), cost, max(0, time.Until(deadline))); err != nil {
		<-r.transferSlots
		return nil, err
	}
	return func() {
		r.transferMemory.Release(cost)
		<-r.transferSlots
	}, nil
}
