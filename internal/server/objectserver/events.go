package objectserver

import (
	"context"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// maxEventReadCount bounds the polls for events. A client has one for all its watchers.
	maxEventReadCount = 1 << 16
	eventBufferSize   = 16 << 20
	// maxEventWait keeps a poll shorter than a client's attempt.
	maxEventWait = 2 * time.Second
)

func (s *Server) readEvents(ctx context.Context, request *transport.Request, query *object.EventRequest) (codec.Message, error) {
	if len(query.Prefix) > object.MaxKeyLength {
		return nil, fmt.Errorf("watch prefix has %d bytes, limit %d: %w", len(query.Prefix), object.MaxKeyLength, object.ErrTooLarge)
	}
	if query.After != 0 {
		if err := checkReadable(request, query.Prefix); err != nil {
			return nil, err
		}
	}
	query.Wait = min(max(query.Wait, 0), maxEventWait)
	page, err := s.feed.Read(ctx, *query)
	return &page, err
}
