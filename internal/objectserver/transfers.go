package objectserver

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/admission"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// maxReplyWait leaves the caller time for the transfer or a retry.
const maxReplyWait = time.Second

// newTransferLimiter bounds the bytes of uploads and large reads. It has room for
// reads while uploads, of which the node admits bufferSize, are stalled.
func newTransferLimiter(bufferSize int64) *admission.DelayLimiter {
	const minBytes, initialBytes = 1 << 20, 16 << 20
	return admission.NewDelayLimiter("large transfers", minBytes, initialBytes, 2*bufferSize)
}

// admitUpload waits until ctx ends: the bytes have arrived, so a rejection would
// save little. Only one upload at a time queues among the reads, because it costs
// ten times as much as they do. After nil the caller releases size to s.transfers.
func (s *Server) admitUpload(ctx context.Context, size int64) error {
	err := s.uploadTurn.Acquire(ctx, 1)
	if err == nil {
		err = s.transfers.Acquire(ctx, size, admission.NoMaxWait)
		s.uploadTurn.Release(1)
	}
	if err != nil {
		return fmt.Errorf("block of %d bytes waited for earlier transfers: %s: %w", size, err.Error(), object.ErrOverloaded)
	}
	return nil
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
	return s.transfers.Acquire(ctx, size, maxReplyWait)
}

func (s *Server) releaseReply(size int64) {
	if size > maxImmediateReadSize {
		s.transfers.Release(size)
	}
}
