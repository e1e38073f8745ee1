package objectserver

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func (s *Server) loadHomes(ctx context.Context, request *transport.Request, read *clientwire.Read) (codec.Message, error) {
	if err := checkKey(request, read.Key); err != nil {
		return nil, err
	}
	if read.Offset < 0 || read.Offset > object.MaxObjectSize || read.Length < 0 || read.Length > clientwire.MaxReadSize {
		return nil, fmt.Errorf("load %d bytes at offset %d, length limit %d: %w", read.Length, read.Offset, clientwire.MaxReadSize, object.ErrInvalid)
	}
	record, _, err := object.Lookup(ctx, s.config.Metadata, read.Key, 0)
	if err != nil || record == nil {
		return &clientwire.LoadHomesReply{}, err
	}
	extents := extentReader{server: s, allowance: getExtentAllowance(read.Length)}
	defer extents.release()
	value, err := object.ReadExtents(ctx, &extents, read.Key, record, read.Offset, read.Length)
	if err != nil {
		return nil, err
	}
	reply := clientwire.LoadHomesReply{Revision: record.Revision}
	reply.MissingBytes, err = s.config.Storage.LoadHomes(ctx, read.Key, value, read.Offset, read.Length)
	return &reply, err
}
