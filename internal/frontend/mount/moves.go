package mount

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// A mount deletes the expired move records of files after writing this many.
const fileMovesPerDeletion = 8192

func (v *volume) getMoveKey(moved fstree.Address) string {
	return clientwire.GetFileIDKey(clientwire.GetMovePrefix(moved.Key), v.accessPrefix, moved.FileID)
}

// recordMove returns the mutation that lets every mount find the object at target.
func (v *volume) recordMove(target fstree.Address) clientcore.Mutation {
	v.moveCount.Add(1)
	return v.client.RecordMove(target.Export())
}

// resolve returns the current state of the object that at identifies, and updates at. The
// state is absent if the object is gone: it never describes another object at the same key.
func (v *volume) resolve(w waiter, at *fstree.Address, fetch fstree.FetchFunction) (*fstree.Record, error) {
	for candidate := *at; ; {
		current, err := fetch(w, candidate.Key)
		if err != nil {
			return nil, err
		}
		if current.FileID == at.FileID {
			*at = candidate
			return current, nil
		}
		found, err := v.client.FindFile(w.GetContext(), clientcore.FindFileRequest{File: candidate.Export()})
		if err != nil {
			return nil, err
		}
		isRemoved := object.IsRemovedKey(found.File.Key)
		if isRemoved {
			v.scheduleDeletion(found.Version)
		}
		if found.Version == 0 || isRemoved && fstree.IsDirectoryKey(at.Key) {
			return &fstree.Record{Key: at.Key}, nil
		}
		candidate = fstree.ImportAddress(found.File, v.prefix)
	}
}

func (v *volume) deleteExpiredFileMoves(w waiter) error {
	v.moveCount.Store(0)
	return v.deleteInternalObjects(w, clientwire.FileMovePrefix, func(_ *clientcore.Info, age time.Duration) bool {
		return age >= clientwire.FileMoveLifetime
	})
}

// deleteOrphanedDirectoryMoves deletes the records of directories that were removed through
// another interface. It checks one page from a random position, which bounds its cost.
func (v *volume) deleteOrphanedDirectoryMoves(w waiter) error {
	const pageLimit = 128
	page, err := v.client.List(w.GetContext(), clientcore.ListRequest{
		Prefix:    clientwire.DirectoryMovePrefix + v.accessPrefix,
		After:     clientwire.GetFileIDKey(clientwire.DirectoryMovePrefix, v.accessPrefix, rand.Uint64()),
		Delimiter: "/", Limit: pageLimit,
	})
	for index := 0; err == nil && index < len(page.Entries); index++ {
		if key := page.Entries[index].Key; !fstree.IsDirectoryKey(key) {
			err = v.deleteMoveIfOrphaned(w, key)
		}
	}
	return err
}

func (v *volume) deleteMoveIfOrphaned(w waiter, key string) error {
	record, err := v.fetchForReading(w, key)
	if err != nil || !record.Exists() {
		return err
	}
	var target fstree.Address
	err = codec.Decode(record.Data, &target)
	if err != nil {
		return fmt.Errorf("decode move record %q: %w", key, err)
	}
	directory, err := v.resolve(w, &target, v.fetch)
	if err != nil || directory.Exists() {
		return err
	}
	_, err = v.client.Commit(w.GetContext(), clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfVersion(key, record.Version)},
		Mutations:  []clientcore.Mutation{clientcore.Delete(key)},
	})
	if errors.Is(err, clientcore.ErrConflict) {
		return nil
	}
	return err
}
