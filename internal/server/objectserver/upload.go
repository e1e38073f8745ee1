package objectserver

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

func (s *Server) uploadBlock(ctx context.Context, t *task, upload *clientwire.UploadRequest) (codec.Message, error) {
	if err := checkWritable(&t.origin); err != nil {
		return nil, err
	}
	if size := len(upload.Data); size == 0 || size > clientwire.BlockSize {
		return nil, fmt.Errorf("block has %d bytes, expected 1..%d: %w", size, clientwire.BlockSize, object.ErrInvalid)
	}
	t.trace.enterStage(stageAdmission)
	if err := s.admitUpload(ctx, int64(len(upload.Data))); err != nil {
		return nil, err
	}
	defer s.transfers.Release(int64(len(upload.Data)))
	t.trace.enterStage(stageReplication)
	extent, err := s.writeBlock(ctx, upload.Data)
	if err != nil {
		return nil, err
	}
	s.metrics.writtenBytes.Add(float64(len(upload.Data)))
	s.sampleUsage(&t.origin, "", hotspot.Usage{Writes: 1, Bytes: float64(len(upload.Data))})
	return &s.signer.exportValue(object.Value{extent})[0], nil
}

func (s *Server) writeBlock(ctx context.Context, data []byte) (object.Extent, error) {
	now := s.config.Metadata.GetLogTime()
	if now == 0 {
		return object.Extent{}, errNotServing
	}
	extent, err := s.config.Storage.WriteBlock(ctx, data, now.Add(clientwire.UploadLifetime))
	if errors.Is(err, object.ErrUnknownOutcome) {
		// A block that nothing refers to has no effect.
		err = fmt.Errorf("%s: %w", err.Error(), object.ErrUnavailable)
	}
	if err != nil {
		return extent, fmt.Errorf("write a block of %d bytes: %w", len(data), err)
	}
	return extent, nil
}
