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

// addMoveRecords returns transaction with the records of as many moves as fit, and with
// conditions on the identities of the directories that they name.
func (c *Client) addMoveRecords(ctx context.Context, transaction Transaction) (Transaction, error) {
	var targets []FileAddress
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		if mutation.isMoveRecord {
			return transaction, nil
		}
		if mutation.isMoveTarget && !strings.HasPrefix(mutation.wire.Key, ReservedPrefix) {
			targets = append(targets, FileAddress{Key: mutation.wire.Key, FileID: mutation.wire.FileID})
		}
	}
	freeCount := transaction.countFreeOperations()
	movedIDs := make(map[string]uint64)
	for _, target := range targets {
		movedIDs[target.Key] = target.FileID
	}
	targets = targets[:min(len(targets), freeCount, MaxRecordedMoves)]
	if len(targets) == 0 {
		return transaction, nil
	}
	conditions, err := c.readAncestorIDs(ctx, targets, movedIDs)
	transaction.Conditions = slices.Concat(transaction.Conditions, conditions[:min(len(conditions), freeCount-len(targets))])
	transaction.Mutations = slices.Clip(transaction.Mutations)
	for _, target := range targets {
		transaction.Mutations = append(transaction.Mutations, c.RecordMove(target))
	}
	return transaction, err
}

// readAncestorIDs completes targets, and returns the conditions under which the result holds. fileIDs
// has the keys that the transaction moves an object to. The FileID of a directory that it creates is zero.
func (c *Client) readAncestorIDs(ctx context.Context, targets []FileAddress, fileIDs map[string]uint64) (conditions []Condition, _ error) {
	prefixLength := len(c.identity.GetCredential().Prefix)
	var reads []ReadRequest
	for _, target := range targets {
		for key := object.GetParent(target.Key); len(key) > prefixLength; key = object.GetParent(key) {
			if _, isListed := fileIDs[key]; !isListed {
				fileIDs[key], reads = 0, append(reads, ReadRequest{Key: key})
			}
		}
	}
	directories, err := c.ReadMany(ctx, reads...)
	if err != nil {
		return nil, fmt.Errorf("read the directories of a move: %w", err)
	}
	for index, read := range reads {
		condition := IfAbsent(read.Key)
		if directory := &directories[index]; directory.Exists() {
			fileIDs[read.Key], condition = directory.FileID, IfFileID(read.Key, directory.FileID)
		}
		conditions = append(conditions, condition)
	}
	for index := range targets {
		target := &targets[index]
		for key := object.GetParent(target.Key); len(key) > prefixLength; key = object.GetParent(key) {
			target.AncestorIDs = append(target.AncestorIDs, fileIDs[key])
		}
	}
	return conditions, nil
}
