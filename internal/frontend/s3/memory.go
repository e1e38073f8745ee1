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

// setMemoryLimit gives requests nine sixteenths of the process's limit.
func (s *Server) setMemoryLimit(limit int64) {
	s.maxSuspendedBytes = limit / 8
	s.headerMemory = admission.NewSemaphore("the bytes of large S3 headers", limit/16, limit/16, limit/16)
	s.bufferMemory = admission.NewSemaphore("the bytes of S3 requests", limit/8, limit/8, limit/8)
	s.transferMemory = admission.NewSemaphore("the bytes of S3 transfers", limit/4, limit/4, limit/4)
}

// reserveBuffer waits until the request may hold size more bytes.
func (r *request) reserveBuffer(size int64) error { return r.reserveBufferWithin(size, maxQueueWait) }

func (r *request) reserveBufferWithin(size int64, maxWait time.Duration) error {
	if size == 0 {
		return nil
	}
	err := r.bufferMemory.Acquire(r.Context(), size, maxWait)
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

// transfer is a request's claim to a transfer slot and to cost bytes of transferMemory.
type transfer struct {
	// reservedCost is zero while the request holds neither.
	cost, reservedCost int64
	reservedAt         time.Time
}

// acquireTransferSlot admits a streamed body that holds cost bytes. The caller must
// call release unless err is set.
func (r *request) acquireTransferSlot(cost int64) (release func(), err error) {
	outer := r.transfer
	r.transfer = &transfer{cost: cost}
	release = func() {
		r.releaseTransfer()
		r.transfer = outer
	}
	if err := r.reserveTransfer(transferQueueTimeout); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// reserveTransfer reserves r.transfer. maxWait may be admission.NoMaxWait.
func (r *request) reserveTransfer(maxWait time.Duration) error {
	var timeout <-chan time.Time
	deadline := time.Now().Add(maxWait)
	if maxWait != admission.NoMaxWait {
		timeout = time.After(maxWait)
	}
	select {
	case r.transferSlots <- struct{}{}:
	case <-timeout:
		return newError(codeSlowDown, "transfers in progress reached max_transfers=%d", cap(r.transferSlots))
	}
	if maxWait != admission.NoMaxWait {
		maxWait = max(0, time.Until(deadline))
	}
	if err := r.transferMemory.Acquire(r.Context(), r.transfer.cost, maxWait); err != nil {
		<-r.transferSlots
		return err
	}
	r.transfer.reservedCost, r.transfer.reservedAt = r.transfer.cost, time.Now()
	return nil
}

func (r *request) releaseTransfer() {
	if r.transfer != nil && r.transfer.reservedCost != 0 {
		r.transferMemory.Release(r.transfer.reservedCost)
		<-r.transferSlots
		r.transfer.reservedCost = 0
	}
}
