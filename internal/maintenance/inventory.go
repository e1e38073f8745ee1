package maintenance

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
)

const maxParallelNodes, maxShardCount = 16, 4096

// inventory lists the block files of one shard on the nodes that answered.
type inventory struct {
	shard        blockstore.Shard
	blocksByNode map[*cluster.Node][]blockstore.BlockInfo
	lengths      map[object.BlockID]uint32
	// unreachable holds the nodes that are not out and did not answer.
	unreachable []*cluster.Node
}

// VisitNodes calls visit for every node of m, several at once.
func VisitNodes(m *cluster.Map, visit func(*cluster.Node)) {
	var group errgroup.Group
	group.SetLimit(maxParallelNodes)
	for index := range m.Nodes {
		group.Go(func() error {
			visit(&m.Nodes[index])
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// measureStoredBytes returns the objects' bytes that are not inline, and the number
// of shards to divide their blocks into.
func (s *Service) measureStoredBytes(ctx context.Context, m *cluster.Map) (byteCount int64, shardCount uint32, err error) {
	for partition := range m.Partitions {
		usage, err := s.config.Metadata.GetUsage(ctx, partition)
		if err != nil {
			return 0, 0, fmt.Errorf("get usage of partition %d: %w", partition, err)
		}
		byteCount += usage.ObjectBytes - usage.InlineBytes
	}
	return byteCount, uint32(min(1+byteCount>>20/s.config.Tuning.CollectShardMiB, maxShardCount)), nil
}

func (s *Service) loadInventory(ctx context.Context, m *cluster.Map, shard blockstore.Shard) *inventory {
	result := &inventory{shard: shard, blocksByNode: make(map[*cluster.Node][]blockstore.BlockInfo), lengths: make(map[object.BlockID]uint32)}
	var mutex sync.Mutex
	VisitNodes(m, func(node *cluster.Node) {
		if node.State == cluster.NodeOut {
			return
		}
		blocks, err := s.config.Blocks.ListBlocks(ctx, node.ID, shard)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			result.unreachable = append(result.unreachable, node)
			return
		}
		result.blocksByNode[node] = blocks
		for _, block := range blocks {
			result.lengths[block.ID] = block.Length
		}
	})
	return result
}

// scanExtents visits every extent stored in shard at one stable timestamp, which it
// returns (H24). offset is the extent's position in its object.
func (s *Service) scanExtents(ctx context.Context, shard blockstore.Shard, visit func(key string, offset int64, extent *object.Extent)) (object.Timestamp, error) {
	timestamp, err := s.config.Metadata.Scan(ctx, "", func(page []object.KeyedRecord) error {
		for _, entry := range page {
			if entry.Record == nil {
				continue
			}
			var offset int64
			for index := range entry.Record.Value {
				extent := &entry.Record.Value[index]
				if extent.IsStored() && shard.Contains(extent.Block) {
					visit(entry.Key, offset, extent)
				}
				offset += extent.Length
			}
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("scan block references: %w", err)
	}
	return timestamp, nil
}
