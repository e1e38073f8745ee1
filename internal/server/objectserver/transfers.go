package objectserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// maxReplyWait leaves the caller time for the transfer or a retry.
const maxReplyWait = time.Second

// saturatedSchedulingDelay is the scheduling delay above which the node lacks processor time.
const saturatedSchedulingDelay = time.Millisecond

// newTransferLimiter bounds the bytes of uploads and large reads. It has room for
// reads while uploads, of which the node admits bufferSize, are stalled.
func newTransferLimiter(bufferSize int64) *admission.DelayLimiter {
	const minBytes, initialBytes = 1 << 20, 16 << 20
	return admission.NewDelayLimiter("large transfers", minBytes, initialBytes, 2*bufferSize)
}

// admitUpload waits until ctx ends: the bytes have arrived, so a rejection would
// save little. After nil the caller releases size to s.transfers.
func (s *Server) admitUpload(ctx context.Context, size int64) error {
	err := s.transfers.Acquire(ctx, size, admission.NoMaxWait)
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
	err := request.ReserveReply(s.deadlines.getContext(time.Now().Add(maxReplyWait)), size)
	if err == nil {
		err = s.transfers.Acquire(ctx, size, maxReplyWait)
	}
	if errors.Is(err, object.ErrOverloaded) {
		// A full link or a slow client also causes rejections, and fewer cached bytes would not help those.
		delay, _ := s.measureSchedulingDelay(ctx)
		if delay > saturatedSchedulingDelay {
			s.config.Storage.PauseCacheWrites()
		}
	}
	return err
}

func (s *Server) releaseReply(size int64) {
	if size > maxImmediateReadSize {
		s.transfers.Release(size)
	}
}
