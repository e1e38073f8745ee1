package clientcore

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// MaxRecordedMoves is the number of a transaction's moves that FindFile can follow.
const MaxRecordedMoves = 4096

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

// RecordMove returns the mutation that lets FindFile follow an object to target. Commit
// adds one for each Move, unless its transaction has any.
func (c *Client) RecordMove(target FileAddress) Mutation {
	key := clientwire.GetFileIDKey(clientwire.GetMovePrefix(target.Key), c.identity.GetCredential().Prefix, target.FileID)
	record := Put(key, Bytes(codec.Append(nil, &target)))
	record.isMoveRecord = true
	return record
}

// addMoveRecords returns the mutations of transaction, and the records of as many moves as fit.
func (c *Client) addMoveRecords(ctx context.Context, transaction *Transaction) ([]Mutation, error) {
	mutations := slices.Clip(transaction.Mutations)
	var targets []FileAddress
	for index := range mutations {
		mutation := &mutations[index]
		if mutation.isMoveRecord {
			return mutations, nil
		}
		if mutation.isMoveTarget && !strings.HasPrefix(mutation.wire.Key, ReservedPrefix) {
			targets = append(targets, FileAddress{Key: mutation.wire.Key, FileID: mutation.wire.FileID})
		}
	}
	// A node adds two conditions for the source of each move.
	freeCount := MaxOperationCount - len(transaction.Conditions) - len(mutations) - 2*len(targets)
	targets = targets[:max(0, min(len(targets), freeCount, MaxRecordedMoves))]
	if len(targets) == 0 {
		return mutations, nil
	}
	err := c.readAncestorIDs(ctx, targets)
	for _, target := range targets {
		mutations = append(mutations, c.RecordMove(target))
	}
	return mutations, err
}

// readAncestorIDs completes targets. The FileID of a missing directory is zero.
func (c *Client) readAncestorIDs(ctx context.Context, targets []FileAddress) error {
	prefixLength := len(c.identity.GetCredential().Prefix)
	var reads []ReadRequest
	readIndexes := make(map[string]int)
	for _, target := range targets {
		for key := object.GetParent(target.Key); len(key) > prefixLength; key = object.GetParent(key) {
			if _, isListed := readIndexes[key]; !isListed {
				readIndexes[key] = len(reads)
				reads = append(reads, ReadRequest{Key: key})
			}
		}
	}
	directories, err := c.ReadMany(ctx, reads...)
	if err != nil {
		return fmt.Errorf("read the directories of a move: %w", err)
	}
	for index := range targets {
		target := &targets[index]
		for key := object.GetParent(target.Key); len(key) > prefixLength; key = object.GetParent(key) {
			target.AncestorIDs = append(target.AncestorIDs, directories[readIndexes[key]].FileID)
		}
	}
	return nil
}
