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

// IfEntriesUnchanged holds if no name has been added to directory, removed from it or given to another file after since.
// That is the ListPage.Timestamp, at most 30 seconds old, of a listing from after the cluster reached protocol.V5.
func IfEntriesUnchanged(directory string, since Version) Condition {
	return Condition{Kind: object.IfPrefixUnchanged, Key: directory, Version: since, Number: object.CoversOnlyEntries}
}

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
