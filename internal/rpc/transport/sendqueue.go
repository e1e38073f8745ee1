package transport

import (
	"fmt"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// maxQueuedBytes is where a connection refuses requests and stops reading them.
	maxQueuedBytes = 64 << 20
	// maxQueuedReplyBytes is higher, because a reply's work is already done.
	maxQueuedReplyBytes = 256 << 20
	// maxInlineBytes limits the encryption that a sender performs itself.
	maxInlineBytes = 64 << 10
	// fullBufferBytes is where the queue starts another buffer, so that a burst of
	// small frames is not copied again as one grows.
	fullBufferBytes = 48 << 10
	// writeChunkBytes is the plaintext per system call.
	writeChunkBytes = 256 << 10
	// burstInterval separates an isolated message, which its sender writes, from
	// a burst, which the writer goroutine coalesces.
	burstInterval = 30 * time.Microsecond
)

var errQueueFull = fmt.Errorf("send queue is full: %w", object.ErrOverloaded)

// frameBuffer holds whole frames.
type frameBuffer struct {
	data []byte
	// releaseTime is when an injected delay ends.
	releaseTime time.Duration
	// reservedBytes is the sum over the frames.
	reservedBytes int64
}

// bufferPools[i] holds buffers of at least 1<<i bytes. An idle connection holds
// none, a small message does not pin a bulk buffer, and a busy connection rarely
// has to grow one.
var bufferPools [bulkBufferClass + 1]sync.Pool

// bulkBufferClass also holds all larger buffers, which one large frame has grown.
const bulkBufferClass = 18

// acquireBuffer returns one that fits the connection's recent writes.
func (c *connection) acquireBuffer() *frameBuffer {
	return acquireBufferOfSize(int(c.recentBufferBytes.Load()))
}

// acquireBufferOfSize returns one with room for size bytes, or else one of bulkBufferClass.
func acquireBufferOfSize(size int) *frameBuffer {
	class := min(bits.Len(uint(max(size, 1<<10))), bulkBufferClass)
	if buffer, ok := bufferPools[class].Get().(*frameBuffer); ok {
		return buffer
	}
	return &frameBuffer{data: make([]byte, 0, 1<<class)}
}

func (c *connection) releaseBuffer(buffer *frameBuffer) {
	size := int64(len(buffer.data))
	c.queuedBytes.Add(-size)
	c.recentBufferBytes.Store(max(size, min(c.recentBufferBytes.Load(), maxInlineBytes)*15/16))
	if buffer.reservedBytes > 0 {
		c.reservations.Release(buffer.reservedBytes)
	}
	buffer.recycle()
}

func (b *frameBuffer) recycle() {
	b.data, b.reservedBytes = b.data[:0], 0
	bufferPools[min(bits.Len(uint(cap(b.data)))-1, bulkBufferClass)].Put(b)
}

// sizedMessage is a message that knows the approximate length of its encoding. Large log
// messages alternate with small ones, so a connection's recent writes do not predict it.
type sizedMessage interface{ estimateSize() int }

// reserveCapacity moves b.data to larger pooled memory unless size more bytes fit.
func (b *frameBuffer) reserveCapacity(size int) {
	if size += len(b.data); size <= cap(b.data) || cap(b.data) >= 1<<bulkBufferClass {
		return
	}
	other := acquireBufferOfSize(size)
	b.data, other.data = append(other.data, b.data...), b.data
	other.recycle()
}

// sendQueue is the sending half of a connection, guarded by its mutex.
//
// Invariant: if pending is not empty, then isFlushing, isCorked or isHeld holds,
// and the goroutine that clears the flag examines pending.
type sendQueue struct {
	pending []*frameBuffer
	// delayed holds frames until their injected delay or link cut ends.
	delayed     []*frameBuffer
	queuedBytes atomic.Int64
	// recentBufferBytes is a decaying maximum of the buffers written.
	recentBufferBytes atomic.Int64
	// isFlushing gives one goroutine the use of the TLS writer and of flushing.
	isFlushing bool
	flushing   []*frameBuffer
	// isCorked holds while the reader dispatches buffered frames, so that their
	// replies share a write.
	isCorked bool
	// isHeld holds while the scheduler has a call of releaseHeld.
	isHeld        bool
	lastFlushTime time.Duration
	wakeWriter    chan struct{}
	// minRoundTrip is the socket's, and is read again from roundTripExpiry.
	minRoundTrip, roundTripExpiry time.Duration
	// pacedUntil is the time before which the replyPacer allows no small write.
	pacedUntil time.Duration
	// pingedAt is when the unanswered ping of appendTimedPing was written, or zero.
	pingedAt time.Duration
	// hasPendingPong keeps pending from waiting, which the peer would take for a queue.
	hasPendingPong bool
}

// enqueue encodes a frame unless limitBytes are queued. It never blocks.
func (c *connection) enqueue(header frameHeader, message codec.Message, limitBytes int64) error {
	if c.queuedBytes.Load() >= limitBytes {
		return errQueueFull
	}
	c.mutex.Lock()
	if c.closeErr != nil {
		c.mutex.Unlock()
		return c.closeErr
	}
	var buffer *frameBuffer
	if c.link != nil {
		buffer = c.getDelayedBuffer()
	}
	if buffer == nil {
		if len(c.pending) == 0 || len(c.pending[len(c.pending)-1].data) >= fullBufferBytes {
			c.pending = append(c.pending, c.acquireBuffer())
		}
		buffer = c.pending[len(c.pending)-1]
	}
	if sized, isSized := message.(sizedMessage); isSized {
		buffer.reserveCapacity(headerBytes + sized.estimateSize())
	}
	previousBytes := len(buffer.data)
	var err error
	buffer.data, err = appendFrames(buffer.data, header, message, c.versions)
	if err == nil {
		buffer.reservedBytes += header.reservedBytes
	}
	c.queuedBytes.Add(int64(len(buffer.data) - previousBytes))
	c.hasPendingPong = c.hasPendingPong || header.kind == framePong
	c.startProbing()
	c.flushAndUnlock(flushFrame)
	return err
}

func (c *connection) cork() {
	c.mutex.Lock()
	c.isCorked = true
	c.mutex.Unlock()
}

// uncork also applies back pressure: a peer that does not read its replies
// cannot submit more requests.
func (c *connection) uncork() {
	c.mutex.Lock()
	c.isCorked = false
	c.flushAndUnlock(flushBatch)
	limitBytes := int64(maxQueuedBytes)
	if c.credential.Node == 0 {
		limitBytes = 2 * maxReservedBytes
	}
	for c.peer == nil && c.queuedBytes.Load() >= limitBytes {
		select {
		case <-c.closed:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

// yield runs on the reader goroutine.
func (c *connection) yield() {
	c.mutex.Lock()
	wasCorked := c.isCorked
	c.isCorked = false
	c.flushAndUnlock(flushNow)
	runtime.Gosched()
	if wasCorked {
		c.cork()
	}
}

// flushReason says why pending may be ready to be written.
type flushReason uint8

const (
	// flushFrame follows one frame, which may be the first of a burst.
	flushFrame flushReason = iota
	// flushBatch follows the dispatch of all buffered input.
	flushBatch
	// flushNow is held only by the replyPacer.
	flushNow
)

// flushAndUnlock starts writing pending and releases c.mutex without blocking.
func (c *connection) flushAndUnlock(reason flushReason) {
	if len(c.pending) == 0 || c.isFlushing {
		c.mutex.Unlock()
		return
	}
	isSmall := len(c.pending) == 1 && len(c.pending[0].data) <= maxInlineBytes
	if isSmall && (c.isCorked || c.holdPending(reason)) {
		c.mutex.Unlock()
		return
	}
	c.isFlushing = true
	if isSmall && (reason != flushFrame || clock.GetUptime()-c.lastFlushTime > burstInterval) {
		isComplete := c.writePending(false)
		if isComplete && len(c.pending) == 0 {
			c.isFlushing = false
			c.mutex.Unlock()
			return
		}
	}
	if c.wakeWriter == nil {
		c.wakeWriter = make(chan struct{}, 1)
		go c.runWriter()
	}
	c.mutex.Unlock()
	c.wakeWriter <- struct{}{} // isFlushing guarantees that the channel is empty.
}

// writePending releases c.mutex while it writes. On a failure it returns false
// and leaves the socket to report the error again to the writer goroutine.
func (c *connection) writePending(mayBlock bool) (isComplete bool) {
	if c.mayLinger() {
		c.appendTimedPing(clock.GetUptime())
	}
	c.pending, c.flushing, c.hasPendingPong = c.flushing[:0], c.pending, false
	c.mutex.Unlock()
	isComplete = true
	unflushedBytes := 0
	for index, buffer := range c.flushing {
		for data := buffer.data; len(data) > 0 && isComplete; {
			chunk := data[:min(len(data), writeChunkBytes)]
			data = data[len(chunk):]
			if _, err := c.tls.Write(chunk); err != nil {
				c.socket.Close()
			}
			unflushedBytes += len(chunk)
			if unflushedBytes < writeChunkBytes && (len(data) > 0 || index < len(c.flushing)-1) {
				continue
			}
			isComplete, _ = c.socket.flush(mayBlock)
			if c.sentCounters != nil {
				c.sentCounters.recordWrite(unflushedBytes)
			}
			// A stream must not keep the processor from leases and elections for 10 ms at a time.
			if mayBlock && unflushedBytes >= writeChunkBytes {
				runtime.Gosched()
			}
			unflushedBytes = 0
		}
		c.releaseBuffer(buffer)
		c.flushing[index] = nil
	}
	c.mutex.Lock()
	c.recordFlush(clock.GetUptime())
	// Bytes remain if the last buffer was empty, because its frame was too large.
	return isComplete && unflushedBytes == 0
}

func (c *connection) runWriter() {
	for {
		select {
		case <-c.wakeWriter:
		case <-c.closed:
			return
		}
		// Let the goroutines that are already runnable add to the batch.
		runtime.Gosched()
		for isIdle := false; !isIdle; {
			if _, err := c.socket.flush(true); err != nil {
				c.close(err)
				return
			}
			c.mutex.Lock()
			isIdle = len(c.pending) == 0 || c.writePending(true) && len(c.pending) == 0
			if isIdle {
				c.isFlushing = false
			}
			c.mutex.Unlock()
		}
	}
}
