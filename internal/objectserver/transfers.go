package objectserver

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/admission"
	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/transport"
)

// Uploads and large reads share processors and links with heartbeats and lease
// renewals. So one limit bounds their bytes in flight, and follows the time that
// a small message spends in queues. The excess waits here, where it delays
// nothing else. See journal/overload.md.
const (
	targetQueueDelay   = 30 * time.Millisecond
	queueDelayInterval = 20 * time.Millisecond
	minTransferBytes   = 1 << 20
	// The limit exceeds initialTransferBytes only while it is used, so that a
	// sudden overload does not start all at once.
	initialTransferBytes = 16 << 20
	// maxReplyWait leaves the caller time for the transfer or a retry.
	maxReplyWait = time.Second
)

// acquireTransfer waits until size bytes may move. After nil the caller releases
// them to s.transfers.
func (s *Server) acquireTransfer(ctx context.Context, size int64, maxWait time.Duration) error {
	select {
	case s.transferStarted <- struct{}{}:
	default:
	}
	return s.transfers.Acquire(ctx, size, maxWait)
}

// admitReply paces the replies with more than maxImmediateReadSize of content. It
// waits for the connection first, so that a client that does not read holds no
// share of the limit. After nil the caller calls releaseReply.
func (s *Server) admitReply(ctx context.Context, request *transport.Request, size int64) error {
	if size <= maxImmediateReadSize {
		return nil
	}
	if err := request.ReserveReply(s.deadlines.getContext(time.Now().Add(maxReplyWait)), size); err != nil {
		return err
	}
	return s.acquireTransfer(ctx, size, maxReplyWait)
}

func (s *Server) releaseReply(size int64) {
	if size > maxImmediateReadSize {
		s.transfers.Release(size)
	}
}

// runTransferControl adjusts the limit of s.transfers while transfers are started or in flight.
func (s *Server) runTransferControl() {
	for {
		if _, inUse := s.transfers.GetUsage(); inUse == 0 {
			select {
			case <-s.transferStarted:
			case <-s.ctx.Done():
				return
			}
		}
		if delay, isMeasured := s.config.Storage.MeasureQueueDelay(s.ctx); isMeasured {
			s.transfers.AdjustLimit(func(limit, inUse int64) int64 { return getNextTransferLimit(limit, inUse, delay) })
		}
		if clock.Sleep(s.ctx, queueDelayInterval) != nil {
			return
		}
	}
}

func getNextTransferLimit(limit, inUse int64, queueDelay time.Duration) int64 {
	if queueDelay > targetQueueDelay {
		return max(limit/2, limit*2*int64(targetQueueDelay)/int64(targetQueueDelay+queueDelay))
	}
	return min(max(initialTransferBytes, 2*inUse), limit+limit/8)
}

// newTransferSemaphore has room for reads while uploads, of which the node admits bufferSize, are stalled.
func newTransferSemaphore(bufferSize int64) *admission.Semaphore {
	return admission.NewSemaphore("large transfers", minTransferBytes, initialTransferBytes, 2*bufferSize)
}
