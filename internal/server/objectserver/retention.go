package objectserver

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// retainBlocks keeps the blocks of segments for a reader whose version may have been replaced.
func (s *Server) retainBlocks(_ context.Context, _ *transport.Request, segments *clientwire.Value) (codec.Message, error) {
	if len(*segments) > clientwire.MaxRetainedSegments {
		return nil, fmt.Errorf("request retains %d segments, limit %d: %w", len(*segments), clientwire.MaxRetainedSegments, object.ErrTooLarge)
	}
	var ids []object.BlockID
	for index := range *segments {
		extent, err := s.signer.importSegment(&(*segments)[index])
		if err != nil {
			return nil, err
		}
		if extent.IsStored() {
			ids = append(ids, extent.Block)
		}
	}
	return &codec.Empty{}, s.config.Storage.RetainBlocks(ids)
}
