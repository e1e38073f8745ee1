package objectserver

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// readRange reads a range that lies inside value and is at most MaxReadSize long.
// key names the object that value is the whole content of, or is empty.
func (s *Server) readRange(ctx context.Context, key string, value object.Value, offset, length int64) ([]byte, object.Tier, error) {
	if length == 0 {
		return nil, object.TierMemory, nil
	}
	if length > maxImmediateReadSize {
		if err := s.replyBuffers.Acquire(ctx, length); err != nil {
			return nil, 0, fmt.Errorf("wait for a buffer of %d bytes: %w", length, object.ErrOverloaded)
		}
		defer s.replyBuffers.Release(length)
	}
	return s.config.Storage.Read(ctx, key, value, offset, length)
}

func (s *Server) readValue(ctx context.Context, t *task, segments *clientwire.Value) (codec.Message, error) {
	var size int64
	value := make(object.Value, len(*segments))
	for index := range value {
		var err error
		segment := &(*segments)[index]
		size += segment.Length
		if size > clientwire.MaxReadSize || segment.Source != nil {
			return nil, fmt.Errorf("value exceeds %d bytes or names a source key: %w", clientwire.MaxReadSize, object.ErrInvalid)
		}
		value[index], err = s.signer.importSegment(segment)
		if err != nil {
			return nil, err
		}
	}
	// Cache units follow extent boundaries, so the outer extents regain their full ranges.
	var offset int64
	if last := len(value) - 1; last >= 0 {
		if segment := &(*segments)[last]; segment.Capability != nil {
			value[last].Length = segment.Capability.Length - segment.Offset
		}
		if segment := &(*segments)[0]; segment.Capability != nil {
			offset = segment.Offset
			value[0].Offset, value[0].Length = value[0].Offset-offset, value[0].Length+offset
		}
	}
	t.trace.enterStage(stageAdmission)
	if err := s.admitReply(ctx, &t.origin, size); err != nil {
		return nil, err
	}
	defer s.releaseReply(size)
	t.trace.enterStage(stageContent)
	data, tier, err := s.readRange(ctx, "", value, offset, size)
	if err != nil {
		return nil, err
	}
	s.metrics.countRead(tier, len(data))
	s.sampleUsage(&t.origin, "", hotspot.Usage{Reads: 1, Bytes: float64(len(data))})
	return &clientwire.DataReply{Tier: tier, Data: data}, nil
}
