package objectserver

import (
	"context"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/clientwire"
	"tierstore.example/tierstore/internal/object"
)

// prepareTransaction resolves the tickets and sources of commit. It has no effect
// on any object, and blocks only if there are sources.
func (s *Server) prepareTransaction(ctx context.Context, commit *clientwire.CommitRequest) (*object.Transaction, error) {
	transaction := &object.Transaction{
		ID: commit.ID, Deadline: commit.Deadline, WallTime: commit.WallTime,
		Conditions: slices.Clip(commit.Conditions), Mutations: make([]object.Mutation, len(commit.Mutations)),
	}
	if count := len(commit.Conditions) + len(commit.Mutations); count > object.MaxOperationCount {
		return nil, fmt.Errorf("transaction has %d operations, limit %d: %w", count, object.MaxOperationCount, object.ErrTooLarge)
	}
	sources, err := s.guardSources(ctx, commit, transaction)
	if err != nil {
		return nil, err
	}
	extentCount := 0
	for index := range commit.Mutations {
		if transaction.Mutations[index], err = s.resolveMutation(&commit.Mutations[index], sources, commit.Deadline); err != nil {
			return nil, fmt.Errorf("mutation %d on key %q: %w", index, commit.Mutations[index].Key, err)
		}
		if extentCount += len(transaction.Mutations[index].Value); extentCount > maxTransactionExtents {
			return nil, fmt.Errorf("transaction has more than %d extents: %w", maxTransactionExtents, object.ErrTooLarge)
		}
	}
	if err := transaction.Validate(); err != nil {
		return nil, err
	}
	if sources != nil {
		if err := s.spillInlineBytes(ctx, transaction); err != nil {
			return nil, err
		}
	}
	return transaction, nil
}

// maxTransactionExtents is about what fits object.MaxTransactionSize. It stops a
// short request that copies one fragmented object many times.
const maxTransactionExtents = object.MaxTransactionSize / 32

// guardSources returns the records that commit copies from, and conditions the
// transaction on their versions and then on their revisions (H23). A record
// that is not the requested version fails one of the two conditions.
func (s *Server) guardSources(ctx context.Context, commit *clientwire.CommitRequest, transaction *object.Transaction) (map[string]*object.Record, error) {
	sources := commit.GetSources()
	if len(sources) == 0 {
		return nil, nil
	}
	if len(sources) > object.MaxOperationCount {
		return nil, fmt.Errorf("transaction copies from %d objects, limit %d: %w", len(sources), object.MaxOperationCount, object.ErrTooLarge)
	}
	records := make([]*object.Record, len(sources))
	if err := runParallel(len(sources), func(index int) (err error) {
		records[index], err = s.config.Metadata.Peek(ctx, sources[index].Key)
		return err
	}); err != nil {
		return nil, fmt.Errorf("look up the sources of a copy: %w", err)
	}
	transaction.Conditions = commit.GetConditions(sources)
	recordsByKey := make(map[string]*object.Record, len(sources))
	for index, source := range sources {
		if _, isGuarded := recordsByKey[source.Key]; isGuarded {
			continue
		}
		recordsByKey[source.Key] = records[index]
		guard := object.Condition{Kind: object.IfRevision, Key: source.Key, Version: records[index].GetRevision()}
		transaction.Conditions = append(transaction.Conditions, guard)
	}
	return recordsByKey, nil
}

func (s *Server) resolveMutation(mutation *clientwire.Mutation, sources map[string]*object.Record, deadline object.Timestamp) (object.Mutation, error) {
	resolved := mutation.Resolve(make(object.Value, 0, len(mutation.Value)))
	isUploadExpiring := false
	for index := range mutation.Value {
		segment := &mutation.Value[index]
		if segment.Source == nil {
			extent, err := s.signer.importSegment(segment)
			if err != nil {
				return resolved, err
			}
			resolved.Value = append(resolved.Value, extent)
			isUploadExpiring = isUploadExpiring || extent.IsStored() && extent.Block.Deadline < deadline
		} else if record := sources[segment.Source.Key]; record != nil {
			resolved.Value = append(resolved.Value, record.Value.Slice(segment.Offset, segment.Length)...)
			resolved.ReusesBlocks = true
		}
		if len(resolved.Value) > object.MaxExtentCount {
			return resolved, fmt.Errorf("value has more than %d extents: %w", object.MaxExtentCount, object.ErrTooLarge)
		}
	}
	// ReusesBlocks exempts the whole value from the executors' check of block
	// deadlines, so its uploads must outlive the transaction.
	if resolved.ReusesBlocks && isUploadExpiring {
		return resolved, fmt.Errorf("upload is past its deadline: %w", object.ErrExpired)
	}
	return resolved, nil
}

// spillInlineBytes moves copied inline bytes to blocks if they would overfill
// the log entry, as when a directory of many small files is renamed.
func (s *Server) spillInlineBytes(ctx context.Context, transaction *object.Transaction) error {
	var size int64
	var extents []*object.Extent
	for _, mutation := range transaction.Mutations {
		for index := range mutation.Value {
			if extent := &mutation.Value[index]; mutation.ReusesBlocks && extent.IsInline() {
				size, extents = size+extent.Length, append(extents, extent)
			}
		}
	}
	if size <= clientwire.MaxCommitInlineSize {
		return nil
	}
	var packs [][]*object.Extent
	for len(extents) > 0 {
		count, packSize := 1, extents[0].Length
		for ; count < len(extents) && packSize+extents[count].Length <= clientwire.BlockSize; count++ {
			packSize += extents[count].Length
		}
		packs, extents = append(packs, extents[:count]), extents[count:]
	}
	return runParallel(len(packs), func(index int) error { return s.writePack(ctx, packs[index]) })
}

// writePack stores inline extents in one block and makes them refer to it.
func (s *Server) writePack(ctx context.Context, extents []*object.Extent) error {
	if err := s.replyBuffers.Acquire(ctx, clientwire.BlockSize); err != nil {
		return fmt.Errorf("wait for a block buffer: %w", object.ErrOverloaded)
	}
	defer s.replyBuffers.Release(clientwire.BlockSize)
	data := make([]byte, 0, clientwire.BlockSize)
	for _, extent := range extents {
		data = append(data, extent.Data...)
	}
	stored, err := s.writeBlock(ctx, data)
	if err != nil {
		return err
	}
	for _, extent := range extents {
		*extent = object.Extent{Length: extent.Length, Block: stored.Block, Offset: stored.Offset}
		stored.Offset += extent.Length
	}
	return nil
}
