package clienttest

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	storage "tierstore.example/tierstore/internal/storage/service"
)

// Storage is an in-memory block store. Stored bytes count as TierDurable.
type Storage struct {
	// QueueDelay is the time.Duration that the nodes measure.
	QueueDelay atomic.Int64
	// BeforeTransfer, if set, runs before each write and read of blocks, and can fail it.
	BeforeTransfer atomic.Pointer[func(isWrite bool) error]
	// AfterRead, if set, gets the result of each read of blocks, and can fail it.
	AfterRead atomic.Pointer[func(data []byte) error]

	metadata object.Metadata
	mutex    sync.RWMutex
	blocks   map[object.BlockID][]byte
	// RetainedBlocks gets an object.BlockID key for each block that a client retains. CollectGarbage ignores it.
	RetainedBlocks sync.Map
}

func (s *Storage) runHook(isWrite bool) error {
	if hook := s.BeforeTransfer.Load(); hook != nil {
		return (*hook)(isWrite)
	}
	return nil
}

// WriteBlock implements objectserver.Storage.
func (s *Storage) WriteBlock(_ context.Context, data []byte, deadline object.Timestamp) (object.Extent, error) {
	if err := s.runHook(true); err != nil {
		return object.Extent{}, err
	}
	id, stored := object.BlockID{Deadline: deadline, Random: rand.Uint64()}, slices.Clone(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blocks[id] = stored
	return object.Extent{Length: int64(len(data)), Block: id}, nil
}

// Read implements objectserver.Storage.
func (s *Storage) Read(_ context.Context, _ string, value object.Value, offset, length int64) ([]byte, object.Tier, error) {
	if err := s.runHook(false); err != nil {
		return nil, 0, err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	value, tier := value.Slice(offset, length), object.TierMemory
	for index, extent := range value {
		if !extent.IsStored() {
			continue
		}
		block, exists := s.blocks[extent.Block]
		if !exists {
			return nil, 0, fmt.Errorf("block %v: %w", extent.Block, object.ErrExpired)
		}
		value[index], tier = object.NewInlineValue(block[extent.Offset:][:extent.Length])[0], object.TierDurable
	}
	data, _ := value.GetBytes()
	if hook := s.AfterRead.Load(); hook != nil {
		if err := (*hook)(data); err != nil {
			return nil, 0, err
		}
	}
	return data, tier, nil
}

// TryRead implements objectserver.Storage.
func (s *Storage) TryRead(value object.Value, offset, length int64) ([]byte, bool) {
	return value.Slice(offset, length).GetBytes()
}

// Locate implements objectserver.Storage. No node holds a block.
func (s *Storage) Locate(context.Context, string, object.Value) (locations storage.Locations, _ error) {
	return locations, nil
}

// LoadHomes implements objectserver.Storage. No node has a cache.
func (s *Storage) LoadHomes(context.Context, string, object.Value, int64, int64) (missingBytes int64, _ error) {
	return 0, nil
}

// MeasureQueueDelay implements objectserver.Storage. It returns QueueDelay.
func (s *Storage) MeasureQueueDelay(context.Context) (time.Duration, bool) {
	return time.Duration(s.QueueDelay.Load()), true
}

// PauseCacheWrites implements objectserver.Storage.
func (*Storage) PauseCacheWrites() {}

// NoteGrowth implements objectserver.Storage.
func (s *Storage) NoteGrowth(string, int) {}

// DestageKey moves the content of key to a new block and keeps its version, as
// destaging and compaction do.
func (s *Storage) DestageKey(ctx context.Context, key string) error {
	record, err := s.metadata.Peek(ctx, key)
	if err != nil || record == nil || record.Size == 0 {
		return err
	}
	value, err := object.ReadExtents(ctx, s.metadata, key, record, 0, record.Size)
	if err != nil {
		return err
	}
	transaction := object.Transaction{ID: object.NewTransactionID(), Deadline: s.metadata.GetLogTime().Add(time.Second)}
	var offset int64
	for run := range slices.Chunk(value, object.MaxRelayoutExtentCount) {
		data, _, err := s.Read(ctx, key, run, 0, run.GetSize())
		if err != nil {
			return err
		}
		extent, _ := s.WriteBlock(ctx, data, transaction.Deadline)
		transaction.Mutations = append(transaction.Mutations, object.Mutation{
			Kind: object.Relayout, Key: key, Number: offset, Value: object.Value{extent}, Digest: run.GetDigest(),
		})
		offset += extent.Length
	}
	_, err = s.metadata.Submit(ctx, &transaction)
	return err
}

// CollectGarbage deletes the blocks that are past their deadline and that no
// object refers to. See objecttest.Metadata.AdvanceLogTime.
func (s *Storage) CollectGarbage(ctx context.Context) error {
	isLive := make(map[object.BlockID]bool)
	at, err := s.metadata.Scan(ctx, "", func(records []object.KeyedRecord) error {
		for _, keyed := range records {
			for _, extent := range keyed.Record.Value {
				isLive[extent.Block] = true
			}
		}
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.blocks, func(id object.BlockID, _ []byte) bool { return !isLive[id] && id.Deadline < at })
	return err
}

// GetBlockCount returns the number of stored blocks.
func (s *Storage) GetBlockCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.blocks)
}

// StartRead declines, which leaves every miss to Read.
func (s *Storage) StartRead(string, object.Value, int64, int64, func([]byte, object.Tier, error)) bool {
	return false
}

// RetainBlocks implements objectserver.Storage.
func (s *Storage) RetainBlocks(ids []object.BlockID) error {
	for _, id := range ids {
		s.RetainedBlocks.Store(id, nil)
	}
	return nil
}
