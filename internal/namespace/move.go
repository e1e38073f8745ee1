package namespace

import (
	"context"
	"fmt"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// MaxRecordedMoves is the number of a transaction's moves that the descriptors of mounts can follow.
const MaxRecordedMoves = 4096

// EncodeMoveRecord returns the key and the content of the object that lets a node find an object at target.
func (n *Namespace) EncodeMoveRecord(target *clientwire.FileAddress) (key string, content []byte) {
	return clientwire.GetFileIDKey(clientwire.GetMovePrefix(target.Key), n.store.GetAccessPrefix(), target.FileID), codec.Append(nil, target)
}

// planMoveRecords returns the records of the first MaxRecordedMoves moves of transaction,
// and conditions on the identities of the directories that they name.
func (n *Namespace) planMoveRecords(ctx context.Context, transaction *Transaction) (records []clientwire.Mutation, _ []object.Condition, _ error) {
	var targets []clientwire.FileAddress
	movedIDs := make(map[string]uint64)
	for _, index := range transaction.MoveIndexes {
		if put := &transaction.Mutations[index]; !strings.HasPrefix(put.Key, object.ReservedPrefix) {
			targets, movedIDs[put.Key] = append(targets, clientwire.FileAddress{Key: put.Key, FileID: put.FileID}), put.FileID
		}
	}
	targets = targets[:min(len(targets), MaxRecordedMoves)]
	if len(targets) == 0 {
		return nil, nil, nil
	}
	replacedIDs, err := n.readReplacedDirectories(ctx, targets, movedIDs)
	if err != nil {
		return nil, nil, err
	}
	conditions, err := n.readAncestorIDs(ctx, targets, movedIDs)
	addRecord := func(key string, content []byte) {
		record := newMutation(object.Put, key)
		record.Overwrite, record.Value = object.KeepAccess, clientwire.Value{{Data: content, Length: int64(len(content))}}
		records = append(records, record)
	}
	for index := range targets {
		key, content := n.EncodeMoveRecord(&targets[index])
		addRecord(key, content)
		if replacedID := replacedIDs[targets[index].Key]; replacedID != 0 {
			// The addresses of the entries still name the replaced directory, so its record leads to the moved one.
			key, _ = n.EncodeMoveRecord(&clientwire.FileAddress{Key: targets[index].Key, FileID: replacedID})
			addRecord(key, content)
		}
	}
	return records, conditions, err
}

// readReplacedDirectories returns, by key, the FileIDs of the directories that targets replace, except those in movedIDs.
func (n *Namespace) readReplacedDirectories(
	ctx context.Context, targets []clientwire.FileAddress, movedIDs map[string]uint64,
) (map[string]uint64, error) {
	var keys []string
	for _, target := range targets {
		if object.IsDirectory(target.Key) {
			keys = append(keys, target.Key)
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	directories, err := n.store.ReadInfos(ctx, keys)
	if err != nil {
		return nil, fmt.Errorf("read the destinations of a move: %w", err)
	}
	isMoved, replacedIDs := make(map[uint64]bool), make(map[string]uint64)
	for _, fileID := range movedIDs {
		isMoved[fileID] = true
	}
	for index, key := range keys {
		if fileID := directories[index].FileID; !isMoved[fileID] {
			replacedIDs[key] = fileID
		}
	}
	return replacedIDs, nil
}

// readAncestorIDs completes targets, and returns the conditions under which the result holds. fileIDs
// has the keys that the transaction moves an object to. The FileID of a directory that it creates is zero.
func (n *Namespace) readAncestorIDs(
	ctx context.Context, targets []clientwire.FileAddress, fileIDs map[string]uint64,
) (conditions []object.Condition, _ error) {
	prefixLength := len(n.store.GetAccessPrefix())
	var keys []string
	for _, target := range targets {
		for key := object.GetParent(target.Key); len(key) > prefixLength; key = object.GetParent(key) {
			if _, isListed := fileIDs[key]; !isListed {
				fileIDs[key], keys = 0, append(keys, key)
			}
		}
	}
	directories, err := n.store.ReadInfos(ctx, keys)
	if err != nil {
		return nil, fmt.Errorf("read the directories of a move: %w", err)
	}
	for index, key := range keys {
		condition := object.Condition{Kind: object.IfVersion, Key: key}
		if directory := &directories[index]; directory.Version != 0 {
			fileIDs[key], condition.Kind, condition.Number = directory.FileID, object.IfFileID, int64(directory.FileID)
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
