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

const maxParallelNodes = 16

// inventory lists the block files of the nodes that answered.
type inventory struct {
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

func (s *Service) loadInventory(ctx context.Context, m *cluster.Map) *inventory {
	result := &inventory{blocksByNode: make(map[*cluster.Node][]blockstore.BlockInfo), lengths: make(map[object.BlockID]uint32)}
	var mutex sync.Mutex
	VisitNodes(m, func(node *cluster.Node) {
		if node.State == cluster.NodeOut {
			return
		}
		blocks, err := s.config.Blocks.ListBlocks(ctx, node.ID)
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

// scanExtents visits every stored extent at one stable timestamp, which it returns
// (H24). offset is the extent's position in its object.
func (s *Service) scanExtents(ctx context.Context, visit func(key string, offset int64, extent *object.Extent)) (object.Timestamp, error) {
	timestamp, err := s.config.Metadata.Scan(ctx, "", func(page []object.KeyedRecord) error {
		for _, entry := range page {
			if entry.Record == nil {
				continue
			}
			var offset int64
			for index := range entry.Record.Value {
				extent := &entry.Record.Value[index]
				if extent.IsStored() {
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
