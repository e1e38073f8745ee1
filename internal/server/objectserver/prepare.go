package objectserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// prepareTransaction resolves the capabilities and sources of commit. It has no effect
// on any object, and blocks only if there are sources or needsFootprintCheck.
func (s *Server) prepareTransaction(ctx context.Context, commit *clientwire.CommitRequest) (*object.Transaction, error) {
	transaction := &object.Transaction{
		ID: commit.ID, Deadline: commit.Deadline, WallTime: commit.WallTime,
		Conditions: slices.Clip(commit.Conditions), Mutations: make([]object.Mutation, len(commit.Mutations)),
	}
	allowsBulk := s.config.Network.GetClusterVersion() >= protocol.V6
	if err := commit.CheckOperationCount(0, allowsBulk); err != nil {
		return nil, err
	}
	versions := commit.GetSources()
	if len(versions) > object.MaxOperationCount {
		return nil, fmt.Errorf("transaction copies from %d objects, limit %d: %w",
			len(versions), object.MaxOperationCount, object.ErrTooLarge)
	}
	if err := s.checkFootprint(ctx, commit, versions); err != nil {
		return nil, err
	}
	sources, err := s.guardSources(ctx, commit, versions, transaction)
	if err != nil {
		return nil, err
	}
	var reader *sourceReader
	if sources != nil {
		reader = &sourceReader{extents: extentReader{server: s, allowance: clientwire.MaxLayoutLength}, records: sources}
		defer reader.extents.release()
	}
	extentCount := 0
	for index := range commit.Mutations {
		transaction.Mutations[index], err = s.resolveMutation(ctx, &commit.Mutations[index], reader, commit.Deadline)
		if err != nil {
			return nil, fmt.Errorf("mutation %d on key %q: %w", index, commit.Mutations[index].Key, err)
		}
		extentCount += len(transaction.Mutations[index].Value)
		if extentCount > maxTransactionExtents {
			return nil, fmt.Errorf("transaction has more than %d extents: %w", maxTransactionExtents, object.ErrTooLarge)
		}
	}
	if sources != nil {
		if err := cmp.Or(commit.CheckOperationCount(len(transaction.Conditions)-len(commit.Conditions), allowsBulk), transaction.Validate()); err != nil {
			return nil, err
		}
		if err := s.spillInlineBytes(ctx, transaction); err != nil {
			return nil, err
		}
	}
	return transaction, transaction.CheckAdmission()
}

// maxTransactionExtents is about what fits object.MaxTransactionSize. It stops a
// short request that copies one fragmented object many times.
const maxTransactionExtents = object.MaxTransactionSize / 32

// guardSources returns the records that commit copies from, and conditions the
// transaction on their versions and then on their revisions (H23). A record
// that is not the requested version fails one of the two conditions.
func (s *Server) guardSources(
	ctx context.Context, commit *clientwire.CommitRequest, sources []clientwire.Source, transaction *object.Transaction,
) (map[string]*object.Record, error) {
	if len(sources) == 0 {
		return nil, nil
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

// sourceReader reads the ranges that one transaction copies.
type sourceReader struct {
	extents extentReader
	records map[string]*object.Record
	// fetchedSize counts the inline bytes that were read from trees.
	fetchedSize int64
}

// maxFetchedInlineSize stops a short request that copies the same inline bytes many times.
const maxFetchedInlineSize = 128 << 20

// readSegment returns the extents of a segment whose source exists.
func (r *sourceReader) readSegment(ctx context.Context, segment *clientwire.Segment) (object.Value, error) {
	key, record := segment.Source.Key, r.records[segment.Source.Key]
	if record.Tree == nil {
		return record.Value.Slice(segment.Offset, segment.Length), nil
	}
	value, err := object.ReadExtents(ctx, &r.extents, key, record, segment.Offset, segment.Length)
	if errors.Is(err, object.ErrExpired) {
		// The client's retry finds the new record, and the log then reports the conflict (H1).
		return nil, fmt.Errorf("source %q changed while its extents were read: %w", key, object.ErrUnavailable)
	}
	r.fetchedSize += value.GetInlineSize()
	if r.fetchedSize > maxFetchedInlineSize {
		return nil, fmt.Errorf("sources have more than %d bytes awaiting destaging: %w",
			maxFetchedInlineSize, object.ErrOverloaded)
	}
	return value.Slice(segment.Offset, segment.Length), err
}

func (s *Server) resolveMutation(
	ctx context.Context, mutation *clientwire.Mutation, sources *sourceReader, deadline object.Timestamp,
) (object.Mutation, error) {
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
		} else if sources.records[segment.Source.Key] != nil {
			extents, err := sources.readSegment(ctx, segment)
			if err != nil {
				return resolved, err
			}
			resolved.Value = append(resolved.Value, extents...)
			resolved.ReusesBlocks = true
			if len(mutation.Value) == 1 {
				s.keepContentHistory(&resolved, sources.records[segment.Source.Key])
			}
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

// keepContentHistory gives mutation, which copies from source alone, the history of source if it moves all of it.
func (s *Server) keepContentHistory(mutation *object.Mutation, source *object.Record) {
	isMove := mutation.Kind == object.Put && mutation.Generation == source.Generation && mutation.Value.GetSize() == source.Size
	if isMove && s.config.Network.GetClusterVersion() >= protocol.V5 {
		mutation.KeepContentHistory(&source.Info)
	}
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
