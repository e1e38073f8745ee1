package clientcore

import (
	"context"
	"fmt"

	"tierstore.example/tierstore/internal/namespace"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// MaxRecordedMoves is the number of a transaction's moves that FindFile can follow.
const MaxRecordedMoves = namespace.MaxRecordedMoves

type (
	// FileAddress is the identity of a file or directory, and where it was last seen.
	FileAddress = clientwire.FileAddress
	// FindFileRequest names a file, and optionally a hold on it.
	FindFileRequest = clientwire.FindFileRequest
	// FindFileReply has the Version zero if the file is gone or outside the credential's prefix.
	FindFileReply = clientwire.FindFileReply
)

// FindFile returns the current address of a file or directory, for adapters that have open
// files. A file that was deleted or replaced in the last 15 seconds gets a key under
// ReservedPrefix, and keeps it for as long as it has a hold. A read-only credential suffices.
func (c *Client) FindFile(ctx context.Context, request FindFileRequest) (FindFileReply, error) {
	var reply FindFileReply
	err := c.pool.invoke(ctx, &call{method: transport.MethodClientFindFile, request: &request, reply: &reply})
	if err != nil {
		return FindFileReply{}, fmt.Errorf("find the file that had key %q: %w", request.File.Key, err)
	}
	return reply, nil
}

// RecordMove returns the mutation that lets FindFile follow an object to target. CommitGuarded
// adds one for each Move, unless its transaction has any.
func (c *Client) RecordMove(target FileAddress) Mutation {
	key, content := c.namespace.EncodeMoveRecord(&target)
	record := Put(key, Bytes(content))
	record.isMoveRecord = true
	return record
}
