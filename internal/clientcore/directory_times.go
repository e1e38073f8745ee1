package clientcore

import (
	"context"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// DirectoryTimes holds the times of a directory, which change when an entry is added, removed
// or renamed. Its method ApplyTo(*Attributes) puts them into the attributes of the directory's marker.
type DirectoryTimes = object.DirectoryTimes

// GetDirectoryTimes returns the current times of directories, each a key that ends in
// a slash, or "" for the root. Unlike Stat, it asks every partition.
func (c *Client) GetDirectoryTimes(ctx context.Context, directories ...string) (times []DirectoryTimes, err error) {
	for chunk := range slices.Chunk(directories, clientwire.MaxReadCount) {
		request, reply := object.DirectoryTimesRequest{Directories: chunk}, object.DirectoryTimesReply{}
		err := c.pool.invoke(ctx, &call{method: transport.MethodClientDirectoryTimes, request: &request, reply: &reply})
		if err != nil {
			return nil, err
		}
		if len(reply.Times) != len(chunk) {
			return nil, fmt.Errorf("reply has %d times, expected %d: %w", len(reply.Times), len(chunk), object.ErrCorrupt)
		}
		times = append(times, reply.Times...)
	}
	return times, nil
}
