package backend

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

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

// DeleteOrphanedDirectoryMoves deletes the records of directories that were removed through a view or another
// interface. It checks one page from a random position, which bounds its cost. It reports whether
// another call is worthwhile, because a quarter of that page or more were orphans.
func (s *Store) DeleteOrphanedDirectoryMoves(w waiter) (hasMore bool, _ error) {
	keys, err := s.sampleDirectoryMoves(w)
	if err != nil {
		return false, err
	}
	var transaction clientcore.Transaction
	for _, key := range keys {
		version, err := s.findOrphanedMove(w, key)
		if err != nil {
			return false, err
		}
		if version != 0 {
			transaction.Conditions = append(transaction.Conditions, clientcore.IfVersion(key, version))
			transaction.Mutations = append(transaction.Mutations, clientcore.Delete(key))
		}
	}
	if len(transaction.Mutations) == 0 {
		return false, nil
	}
	_, err = s.Client.Commit(w.GetContext(), transaction)
	if errors.Is(err, clientcore.ErrConflict) {
		// Another mount has deleted one of the records.
		return true, nil
	}
	return err == nil && 4*len(transaction.Mutations) >= len(keys), err
}

// sampleDirectoryMoves returns the keys of the move records that follow a random position, and then of the first ones.
func (s *Store) sampleDirectoryMoves(w waiter) (keys []string, _ error) {
	const sampleLength = 128
	request := clientcore.ListRequest{Prefix: clientwire.DirectoryMovePrefix + s.AccessPrefix, Delimiter: "/"}
	for _, after := range []string{clientwire.GetFileIDKey(clientwire.DirectoryMovePrefix, s.AccessPrefix, rand.Uint64()), ""} {
		request.After, request.Limit = after, sampleLength-len(keys)
		page, err := s.Client.List(w.GetContext(), request)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			if !fstree.IsDirectoryKey(entry.Key) && !slices.Contains(keys, entry.Key) {
				keys = append(keys, entry.Key)
			}
		}
		if len(keys) >= sampleLength {
			break
		}
	}
	return keys, nil
}

// findOrphanedMove returns the version of the move record at key if its directory is gone, and otherwise zero.
func (s *Store) findOrphanedMove(w waiter, key string) (clientcore.Version, error) {
	record, err := s.FetchForReading(w, key)
	if err != nil || !record.Exists() {
		return 0, err
	}
	directory, err := s.resolveMove(w, record)
	if err != nil || directory.Exists() {
		return 0, err
	}
	return record.Version, nil
}

// resolveMove returns the current state of the object that has the move record.
func (s *Store) resolveMove(w waiter, record *fstree.Record) (*fstree.Record, error) {
	var target fstree.Address
	if err := codec.Decode(record.Data, &target); err != nil {
		return nil, fmt.Errorf("decode move record %q: %w", record.Key, err)
	}
	return s.Resolve(w, &target, s.Fetch)
}

// FindDirectoryMovedInto returns the key of a directory with one of fileIDs that has ever been moved and is now under parent, or "".
func (s *Store) FindDirectoryMovedInto(w waiter, parent string, fileIDs []uint64) (key string, _ error) {
	reads := make([]clientcore.ReadRequest, len(fileIDs))
	for index, fileID := range fileIDs {
		reads[index] = clientcore.ReadRequest{Key: clientwire.GetFileIDKey(clientwire.DirectoryMovePrefix, s.AccessPrefix, fileID), Length: SmallFileSize}
	}
	const maxReadCount = 1024
	for chunk := range slices.Chunk(reads, maxReadCount) {
		records, err := s.Client.ReadMany(w.GetContext(), chunk...)
		if err != nil {
			return "", err
		}
		for index := range records {
			if !records[index].Exists() {
				continue
			}
			directory, err := s.resolveMove(w, (*fstree.Record)(&records[index]))
			if err != nil {
				return "", err
			} else if directory.Exists() && strings.HasPrefix(directory.Key, parent) {
				return directory.Key, nil
			}
		}
	}
	return "", nil
}
