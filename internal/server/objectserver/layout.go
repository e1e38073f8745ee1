package objectserver

import (
	"context"
	"errors"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// readLayout returns the segments of the start of a range: at most one object.ExtentPage.
func (s *Server) readLayout(
	ctx context.Context, request *transport.Request, read *clientwire.LayoutRequest,
) (codec.Message, error) {
	if err := checkKey(request, read.Key); err != nil {
		return nil, err
	}
	if read.Version == 0 || read.Offset < 0 || read.Length <= 0 || read.Length > object.MaxObjectSize-read.Offset {
		return nil, fmt.Errorf("layout of key %q: version %d, offset %d or length %d is out of range: %w",
			read.Key, read.Version, read.Offset, read.Length, object.ErrInvalid)
	}
	// I3: the client chooses the version. It is stable once its snapshot is readable or has expired.
	_, _, err := object.Lookup(ctx, s.config.Metadata, read.Key, read.Version)
	if err != nil && !errors.Is(err, object.ErrExpired) {
		return nil, err
	}
	size := min(read.Length, clientwire.MaxDirectReadSize)
	if err := s.admitReply(ctx, request, size); err != nil {
		return nil, err
	}
	defer s.releaseReply(size)
	page, err := s.config.Metadata.QueryExtents(ctx, object.ExtentQuery{
		Key: read.Key, Version: read.Version, Revision: read.Version, Start: read.Offset, End: read.Offset + read.Length,
		MaxCount: getExtentAllowance(read.Length),
	})
	if err != nil {
		return nil, err
	}
	if len(page.Spans) == 0 {
		return nil, fmt.Errorf("layout of key %q: offset %d is past the end: %w", read.Key, read.Offset, object.ErrInvalid)
	}
	span := page.Spans[0]
	return new(s.signer.exportValue(span.Value).Slice(read.Offset-span.Offset, read.Length)), nil
}
