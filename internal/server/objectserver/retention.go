package objectserver

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// retainBlocks keeps the blocks of segments for a reader whose version may have been replaced, and renews their capabilities.
// A refused capability does not fail the request, which also has those of the client's other readers.
func (s *Server) retainBlocks(_ context.Context, _ *transport.Request, segments *clientwire.Value) (codec.Message, error) {
	if len(*segments) > clientwire.MaxRetainedSegments {
		return nil, fmt.Errorf("request retains %d segments, limit %d: %w", len(*segments), clientwire.MaxRetainedSegments, object.ErrTooLarge)
	}
	var ids []object.BlockID
	secrets := s.signer.getSecrets()
	reply := &clientwire.RetentionReply{IsRotating: len(secrets) > 1}
	for index, segment := range *segments {
		if segment.Capability == nil {
			continue
		}
		secretIndex, renewal := findSigningSecret(secrets, segment.Capability), clientwire.CapabilityRenewal{SegmentIndex: uint32(index)}
		if secretIndex >= 0 {
			ids = append(ids, segment.Capability.Block)
		}
		if secretIndex > 0 {
			renewal.Signature = computeSignature(secrets[0], segment.Capability)
		}
		if secretIndex != 0 {
			reply.Renewals = append(reply.Renewals, renewal)
		}
	}
	return reply, s.config.Storage.RetainBlocks(ids)
}
