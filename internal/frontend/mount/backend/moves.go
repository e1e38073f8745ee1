package backend

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// GetMoveKey returns the key of the record that RecordMove writes for moved.
func (s *Store) GetMoveKey(moved fstree.Address) string {
	return clientwire.GetFileIDKey(clientwire.GetMovePrefix(moved.Key), s.AccessPrefix, moved.FileID)
}

// RecordMove returns the mutation that lets every mount find the object at target.
func (s *Store) RecordMove(target fstree.Address) clientcore.Mutation {
	return s.Client.RecordMove(target.Export())
}

// Resolve returns the current state of the object that at identifies, and updates at. The
// state is absent if the object is gone: it never describes another object at the same key.
func (s *Store) Resolve(w waiter, at *fstree.Address, fetch fstree.FetchFunction) (*fstree.Record, error) {
	for candidate := *at; ; {
		current, err := fetch(w, candidate.Key)
		if err != nil {
			return nil, err
		}
		if current.FileID == at.FileID {
			*at = candidate
			return current, nil
		}
		found, err := s.Client.FindFile(w.GetContext(), clientcore.FindFileRequest{File: candidate.Export()})
		if err != nil {
			return nil, err
		}
		isRemoved := object.IsRemovedKey(found.File.Key)
		if isRemoved {
			s.ScheduleDeletion(found.Version)
		}
		if found.Version == 0 || isRemoved && fstree.IsDirectoryKey(at.Key) {
			return &fstree.Record{Key: at.Key}, nil
		}
		candidate = fstree.ImportAddress(found.File, s.Prefix)
	}
}

// DeleteOrphanedDirectoryMoves deletes the records of directories that were removed through
// another interface. It checks one page from a random position, which bounds its cost.
func (s *Store) DeleteOrphanedDirectoryMoves(w waiter) error {
	const pageLimit = 128
	page, err := s.Client.List(w.GetContext(), clientcore.ListRequest{
		Prefix:    clientwire.DirectoryMovePrefix + s.AccessPrefix,
		After:     clientwire.GetFileIDKey(clientwire.DirectoryMovePrefix, s.AccessPrefix, rand.Uint64()),
		Delimiter: "/", Limit: pageLimit,
	})
	for index := 0; err == nil && index < len(page.Entries); index++ {
		if key := page.Entries[index].Key; !fstree.IsDirectoryKey(key) {
			err = s.deleteMoveIfOrphaned(w, key)
		}
	}
	return err
}

func (s *Store) deleteMoveIfOrphaned(w waiter, key string) error {
	record, err := s.FetchForReading(w, key)
	if err != nil || !record.Exists() {
		return err
	}
	var target fstree.Address
	err = codec.Decode(record.Data, &target)
	if err != nil {
		return fmt.Errorf("decode move record %q: %w", key, err)
	}
	directory, err := s.Resolve(w, &target, s.Fetch)
	if err != nil || directory.Exists() {
		return err
	}
	_, err = s.Client.Commit(w.GetContext(), clientcore.Transaction{
		Conditions: []clientcore.Condition{clientcore.IfVersion(key, record.Version)},
		Mutations:  []clientcore.Mutation{clientcore.Delete(key)},
	})
	if errors.Is(err, clientcore.ErrConflict) {
		return nil
	}
	return err
}
