package objectserver

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

func checkDirectory(request *transport.Request, directory string) error {
	switch {
	case directory == "":
		return checkReadable(request, directory)
	case !object.IsDirectory(directory):
		return fmt.Errorf("directory %.100q does not end in a slash: %w", directory, object.ErrInvalid)
	}
	return checkKey(request, directory)
}

func (s *Server) getDirectoryTimes(
	ctx context.Context, request *transport.Request, query *object.DirectoryTimesRequest,
) (codec.Message, error) {
	if count := len(query.Directories); count > clientwire.MaxReadCount {
		return nil, fmt.Errorf("request has %d directories, limit %d: %w", count, clientwire.MaxReadCount, object.ErrTooLarge)
	}
	for _, directory := range query.Directories {
		if err := checkDirectory(request, directory); err != nil {
			return nil, err
		}
	}
	times, err := s.config.Metadata.GetDirectoryTimes(ctx, query.Directories)
	return &object.DirectoryTimesReply{Times: times}, err
}
