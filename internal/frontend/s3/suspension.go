package s3

import (
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
)

// A request that waits for a paused or slow client is suspended when others need what it holds: it frees most of its
// memory and releases its slots. It keeps its connection, and queues without a timeout when its client continues.
// No request waits for one of these while it holds a later one: a request slot, bufferMemory, a transfer slot, transferMemory.
// See journal/bug-paused-s3-clients-stop-endpoint.md.
const (
	// defaultSuspensionDelay is the time in which a client must move pieceSize bytes to keep its slots.
	defaultSuspensionDelay = 100 * time.Millisecond
	// transferTimeSlice is how long a transfer keeps its slot while a suspended request waits to continue.
	transferTimeSlice = 500 * time.Millisecond
	// pieceSize is the size of the buffer that a blocked read or write of a large body refers to.
	pieceSize = 64 << 10
	// maxSuspendedUploadSize is the most content that a suspended upload keeps. It stores more as a block.
	maxSuspendedUploadSize = 256 << 10
	// suspendedRequestCost covers the state of a request apart from its content.
	suspendedRequestCost = 16 << 10
)

var pieces = sync.Pool{New: func() any { return new([pieceSize]byte) }}

// suspension is the state of a request that can wait for its client.
type suspension struct {
	// mutex guards isWaiting. While that is set, it also guards the other fields and all that the request has reserved.
	mutex     sync.Mutex
	isWaiting bool
	timer     *time.Timer
	// shrink, unless it is nil, frees what it can and returns the bytes that remain.
	shrink func() (int64, error)
	// size is the request's share of suspendedBytes, and is zero unless it is suspended.
	size int64
	// bufferedSize and needsRequestSlot describe what the request has released.
	bufferedSize     int64
	needsRequestSlot bool
}

// setShrink sets suspension.shrink until the caller calls reset.
func (r *request) setShrink(shrink func() (int64, error)) (reset func()) {
	r.suspension.shrink = shrink
	return func() { r.suspension.shrink = nil }
}

// waitForClient calls transfer, which only reads from or writes to the connection. The
// request may then be suspended, and must call resume before it takes more memory.
func (r *request) waitForClient(transfer func()) {
	if t := r.transfer; t != nil && t.reservedCost != 0 && r.resumingCount.Load() > 0 && time.Since(t.reservedAt) >= transferTimeSlice {
		// Long transfers would otherwise keep that request waiting until its client gives up.
		t.reservedAt = time.Now()
		r.trySuspension()
	}
	if r.suspensionDelay > 0 {
		r.setWaiting(true)
		defer r.setWaiting(false)
	}
	transfer()
}

func (r *request) setWaiting(isWaiting bool) {
	s := &r.suspension
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.isWaiting = isWaiting; {
	case !isWaiting:
		s.timer.Stop()
	case s.timer == nil:
		s.timer = time.AfterFunc(r.suspensionDelay, r.considerSuspension)
	default:
		s.timer.Reset(r.suspensionDelay)
	}
}

func (r *request) considerSuspension() {
	s := &r.suspension
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isWaiting && s.size == 0 && (!r.holdsScarceResource() || !r.trySuspension()) {
		s.timer.Reset(r.suspensionDelay)
	}
}

func isScarce(limit, inUse int64) bool { return inUse >= limit-limit/8 }

func (r *request) holdsScarceResource() bool {
	return r.hasRequestSlot && isScarce(r.requests.GetUsage()) ||
		r.bufferedSize > 0 && isScarce(r.bufferMemory.GetUsage()) ||
		r.transfer != nil && (isScarce(int64(cap(r.transferSlots)), int64(len(r.transferSlots))) || isScarce(r.transferMemory.GetUsage()))
}

// trySuspension releases nothing unless the remaining memory of the request fits in maxSuspendedBytes.
func (r *request) trySuspension() (isSuspended bool) {
	s, size := &r.suspension, r.bufferedSize
	if s.shrink != nil {
		var err error
		if size, err = s.shrink(); err != nil {
			// The transfer meets this error itself if it lasts.
			return false
		}
	}
	size += suspendedRequestCost
	if r.suspendedBytes.Add(size) > r.maxSuspendedBytes {
		r.suspendedBytes.Add(-size)
		return false
	}
	s.size, s.bufferedSize, s.needsRequestSlot = size, r.bufferedSize, s.needsRequestSlot || r.hasRequestSlot
	r.setBufferedSize(0)
	r.releaseTransfer()
	r.releaseRequestSlot()
	return true
}

// resume reserves the transfer slot and the memory again. It omits the request slot, which would let queued transfers
// keep all other requests out.
func (r *request) resume() error {
	s := &r.suspension
	if s.size == 0 {
		return nil
	}
	r.resumingCount.Add(1)
	defer r.resumingCount.Add(-1)
	if err := r.reserveBufferWithin(s.bufferedSize, admission.NoMaxWait); err != nil {
		return err
	}
	if r.transfer != nil {
		if err := r.reserveTransfer(admission.NoMaxWait); err != nil {
			return err
		}
	}
	r.endSuspension()
	return nil
}

// resumeAfterBody is resume with the request slot, for the work that follows a body.
func (r *request) resumeAfterBody() error {
	s := &r.suspension
	if s.needsRequestSlot && s.size != 0 && r.transfer == nil {
		r.resumingCount.Add(1)
		err := r.requests.Acquire(r.Context(), 1, admission.NoMaxWait)
		r.resumingCount.Add(-1)
		if err != nil {
			return err
		}
		r.hasRequestSlot, s.needsRequestSlot = true, false
	}
	err := r.resume()
	if err == nil && s.needsRequestSlot {
		// The holders of all request slots may wait for this request's transfer slot or memory, so it takes
		// its slot beyond the limit. The limits of those resources bound the excess.
		r.requests.Release(-1)
		r.hasRequestSlot, s.needsRequestSlot = true, false
	}
	return err
}

func (r *request) endSuspension() {
	if r.suspension.size != 0 {
		r.suspendedBytes.Add(-r.suspension.size)
		r.suspension.size = 0
	}
}
