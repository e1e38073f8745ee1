package maintenance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	// A node holds at most maxBufferedEntries before it delivers them.
	maxBufferedEntries = 1 << 16
	// maxDeliveryLength keeps a delivery with the longest keys within a message.
	maxDeliveryLength = 4096
	deliveryTimeout   = 30 * time.Second
	maxParallelNodes  = 16
	// The collector's scans pause for scanPauseFactor times as long as each page took,
	// at most for maxScanPause, because they run on nodes that serve clients.
	scanPauseFactor = 2
	maxScanPause    = time.Second
)

// VisitNodes calls visit for each of nodes, several at once.
func VisitNodes[T any](nodes []T, visit func(T)) {
	// No task returns an error.
	_ = workerpool.ForEach(context.Background(), len(nodes), maxParallelNodes, func(_ context.Context, index int) error {
		visit(nodes[index])
		return nil
	})
}

// sendToEach calls send for each node's batch, and returns the errors by node.
func sendToEach[T any](batches map[cluster.NodeID][]T, send func(cluster.NodeID, []T) error) map[cluster.NodeID]error {
	var mutex sync.Mutex
	failures := make(map[cluster.NodeID]error)
	VisitNodes(slices.Collect(maps.Keys(batches)), func(node cluster.NodeID) {
		if err := send(node, batches[node]); err != nil {
			mutex.Lock()
			defer mutex.Unlock()
			failures[node] = err
		}
	})
	return failures
}

// deliverEntries never retries, because the receiver adds up what it gets.
func (s *Service) deliverEntries(ctx context.Context, node cluster.NodeID, header delivery, entries []blockEntry) error {
	for header.entries = range slices.Chunk(entries, maxDeliveryLength) {
		callCtx, cancel := context.WithTimeout(ctx, deliveryTimeout)
		err := s.config.Network.Call(callCtx, node, transport.ClassBulk, transport.MethodMaintenanceDeliver, &header,
			nil)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// shuffle sends entries to the owners of their blocks, with bounded memory.
type shuffle struct {
	service  *Service
	header   delivery
	owners   *blockstore.OwnerTable
	entries  map[object.BlockID]blockEntry
	failures map[cluster.NodeID]error
}

func (s *Service) newShuffle(request *stepRequest) *shuffle {
	return &shuffle{
		service: s, header: delivery{round: request.Round, step: request.Step, partitions: 1 << request.Partition.Index},
		owners: blockstore.NewOwnerTable(request.Owners), entries: make(map[object.BlockID]blockEntry), failures: make(map[cluster.NodeID]error),
	}
}

// add sums the byte counts of entries for the same block.
func (h *shuffle) add(ctx context.Context, entry blockEntry) {
	previous := h.entries[entry.id]
	entry.byteCount += previous.byteCount
	entry.temperatures |= previous.temperatures
	if previous.end > entry.end {
		entry.end, entry.key = previous.end, previous.key
	}
	h.entries[entry.id] = entry
	if len(h.entries) == maxBufferedEntries {
		h.flush(ctx)
	}
}

// flush delivers the buffered entries and returns every owner that has missed some.
func (h *shuffle) flush(ctx context.Context) []cluster.NodeID {
	batches := make(map[cluster.NodeID][]blockEntry)
	for id, entry := range h.entries {
		if owner := h.owners.GetOwner(id); h.failures[owner] == nil {
			batches[owner] = append(batches[owner], entry)
		}
	}
	clear(h.entries)
	maps.Copy(h.failures, sendToEach(batches, func(owner cluster.NodeID, entries []blockEntry) error {
		return h.service.deliverEntries(ctx, owner, h.header, entries)
	}))
	return slices.Collect(maps.Keys(h.failures))
}

// extentVisitor takes a stored extent, which is at offset in the object of entry.
type extentVisitor func(entry *object.KeyedRecord, offset int64, extent *object.Extent)

func visitStoredExtents(page []object.KeyedRecord, visit extentVisitor) error {
	for position := range page {
		entry := &page[position]
		if entry.Record == nil {
			continue
		}
		if entry.Record.Tree != nil {
			// Its blocks would look unreferenced.
			return fmt.Errorf("the scan omitted the extents of key %q: %w", entry.Key, object.ErrCorrupt)
		}
		var offset int64
		for index := range entry.Record.Value {
			extent := &entry.Record.Value[index]
			if extent.IsStored() {
				visit(entry, offset, extent)
			}
			offset += extent.Length
		}
	}
	return nil
}

// scanExtents visits every stored extent of partition at timestamp.
func (s *Service) scanExtents(ctx context.Context, roundPurpose purpose, partition cluster.Partition, timestamp object.Timestamp, visit extentVisitor) error {
	resumedAt := time.Now()
	err := s.config.Metadata.ScanPartition(ctx, partition, timestamp, func(page []object.KeyedRecord) error {
		err := visitStoredExtents(page, visit)
		if err != nil {
			return err
		}
		if roundPurpose != purposeCollect {
			return ctx.Err()
		}
		err = clock.Sleep(ctx, min(scanPauseFactor*time.Since(resumedAt), maxScanPause))
		resumedAt = time.Now()
		return err
	})
	if err != nil {
		return fmt.Errorf("scan block references of partition %v: %w", partition, err)
	}
	return nil
}

func (s *Service) markPartition(ctx context.Context, request *stepRequest) (failedOwners []cluster.NodeID, err error) {
	references := s.newShuffle(request)
	err = s.scanExtents(ctx, request.Round.Purpose, request.Partition, request.Timestamp, func(entry *object.KeyedRecord, _ int64, extent *object.Extent) {
		var key string
		if request.Round.Purpose.needsKeys() {
			key = entry.Key
		}
		if request.Shard.Contains(extent.Block) {
			end := uint32(min(extent.Offset+extent.Length, blockstore.MaxBlockSize))
			references.add(ctx, blockEntry{
				id: extent.Block, byteCount: extent.Length, key: key, end: end, temperatures: request.Encoding.getTemperature(entry.Record, extent),
			})
		}
	})
	if err != nil {
		return nil, err
	}
	return references.flush(ctx), nil
}

// reportCopiesUntilStall fails if the disk stalls, because the coordinator waits for every node.
func (s *Service) reportCopiesUntilStall(ctx context.Context, request *stepRequest) ([]cluster.NodeID, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failedOwners []cluster.NodeID
	done := make(chan error, 1)
	s.background.Go(func() {
		var err error
		failedOwners, err = s.reportCopies(ctx, request)
		done <- err
	})
	for !s.config.Blocks.IsDiskStalled() {
		select {
		case err := <-done:
			return failedOwners, err
		case <-time.After(coordinatorPollInterval):
		}
	}
	return nil, fmt.Errorf("list the blocks of node %d: %w", s.config.Self, blockstore.ErrDiskStalled)
}

func (s *Service) reportCopies(ctx context.Context, request *stepRequest) (failedOwners []cluster.NodeID, err error) {
	copies := s.newShuffle(request)
	// A collection may take a deleted file for a copy.
	if request.Round.Purpose != purposeCollect {
		s.config.Blocks.FindDeletedCopies(request.Shard)
	}
	for block, isIntact := range s.config.Blocks.IterateCopies(request.Shard, request.Options.Verify) {
		copies.add(ctx, blockEntry{id: block.ID, byteCount: int64(block.Length), isDamaged: !isIntact})
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return copies.flush(ctx), nil
}
