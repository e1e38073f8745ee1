package maintenance

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
)

// maxReportedProblems bounds the blocks that a CheckReport names.
const maxReportedProblems = 100

// Problem is a referenced block without full redundancy.
type Problem struct {
	Block string `json:"block"`
	// Key is one of the objects that refer to the block.
	Key string `json:"key"`
	// Holders names the nodes with an intact copy.
	Holders []string `json:"holders"`
}

// CheckReport compares the metadata's references with the nodes' blocks.
type CheckReport struct {
	ReferencedBlocks int64 `json:"referenced_blocks"`
	// LiveBytes counts referenced bytes once, and DiskBytes every copy of every block.
	LiveBytes int64 `json:"live_bytes"`
	DiskBytes int64 `json:"disk_bytes"`
	// UnreferencedBlocks counts uploads in progress and garbage awaiting collection.
	UnreferencedBlocks int64 `json:"unreferenced_blocks"`
	DamagedCopies      int64 `json:"damaged_copies"`
	// UnderReplicatedBlocks have intact copies, but too few to survive a site plus a
	// node. MissingBlocks have none on a reachable node.
	UnderReplicatedBlocks int64    `json:"under_replicated_blocks"`
	MissingBlocks         int64    `json:"missing_blocks"`
	UnreachableNodes      []string `json:"unreachable_nodes"`
	// Problems lists missing blocks first, and at most maxReportedProblems.
	Problems []Problem `json:"problems"`
}

// IsHealthy reports whether every referenced block has full redundancy.
func (r *CheckReport) IsHealthy() bool {
	return r.DamagedCopies == 0 && r.UnderReplicatedBlocks == 0 && r.MissingBlocks == 0
}

type checkedBlock struct {
	id        object.BlockID
	key       string
	liveBytes int64
	holders   []*cluster.Node
}

// Check verifies that every block that a record refers to satisfies I1.
func (s *Service) Check(ctx context.Context, options blockstore.CheckOptions) (report CheckReport, err error) {
	_, shardCount, err := s.measureStoredBytes(ctx, s.config.Cluster.GetMap())
	for index := uint32(0); index < shardCount && err == nil; index++ {
		err = s.checkShard(ctx, blockstore.Shard{Index: index, Count: shardCount}, options, &report)
	}
	slices.Sort(report.UnreachableNodes)
	report.UnreachableNodes = slices.Compact(report.UnreachableNodes)
	return report, err
}

func (s *Service) checkShard(ctx context.Context, shard blockstore.Shard, options blockstore.CheckOptions, report *CheckReport) error {
	// The scan comes first: what it finds was durable before the nodes are listed.
	referenced := make(map[object.BlockID]*checkedBlock)
	_, err := s.scanExtents(ctx, shard, func(key string, _ int64, extent *object.Extent) {
		if referenced[extent.Block] == nil {
			referenced[extent.Block] = &checkedBlock{id: extent.Block, key: key}
		}
		referenced[extent.Block].liveBytes += extent.Length
	})
	if err != nil {
		return err
	}
	m := s.config.Cluster.GetMap()
	blocks := s.loadInventory(ctx, m, shard)
	s.checkCopies(ctx, m, blocks, referenced, options.Verify, report)
	for id := range blocks.lengths {
		if referenced[id] == nil {
			report.UnreferencedBlocks++
		}
	}
	var degraded []*checkedBlock
	for id, block := range referenced {
		report.ReferencedBlocks++
		report.LiveBytes += min(block.liveBytes, int64(blocks.lengths[id]))
		if !blockstore.IsDurable(block.holders) {
			degraded = append(degraded, block)
		}
	}
	if err := s.reportProblems(ctx, degraded, report); err != nil {
		return err
	}
	if options.Repair {
		s.requestRepairs(ctx, m, blocks, degraded)
	}
	return ctx.Err()
}

// checkCopies fills in the holders of the referenced blocks.
func (s *Service) checkCopies(ctx context.Context, m *cluster.Map, blocks *inventory, referenced map[object.BlockID]*checkedBlock, verify bool, report *CheckReport) {
	for _, node := range blocks.unreachable {
		report.UnreachableNodes = append(report.UnreachableNodes, node.Name)
	}
	var mutex sync.Mutex
	VisitNodes(m, func(node *cluster.Node) {
		listed := blocks.blocksByNode[node]
		isHeld, err := s.config.Blocks.CheckBlocks(ctx, node.ID, listed, blockstore.CheckOptions{Verify: verify})
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			report.UnreachableNodes = append(report.UnreachableNodes, node.Name)
			return
		}
		for index, info := range listed {
			report.DiskBytes += int64(info.Length)
			if block := referenced[info.ID]; block != nil && isHeld[index] {
				block.holders = append(block.holders, node)
			} else if block != nil {
				report.DamagedCopies++
			}
		}
	})
}

func (s *Service) reportProblems(ctx context.Context, degraded []*checkedBlock, report *CheckReport) error {
	for _, block := range degraded {
		if len(block.holders) > 0 {
			report.UnderReplicatedBlocks++
		} else {
			// The block may have been compacted and collected during a long check.
			record, _, err := s.config.Metadata.Lookup(ctx, block.key, 0)
			if err != nil {
				return fmt.Errorf("recheck key %q: %w", block.key, err)
			}
			if record == nil || !slices.ContainsFunc(record.Value, func(extent object.Extent) bool { return extent.Block == block.id }) {
				continue
			}
			report.MissingBlocks++
		}
		problem := Problem{Block: block.id.String(), Key: block.key}
		for _, node := range block.holders {
			problem.Holders = append(problem.Holders, node.Name)
		}
		slices.Sort(problem.Holders)
		index, _ := slices.BinarySearchFunc(report.Problems, problem, func(a, b Problem) int { return len(a.Holders) - len(b.Holders) })
		report.Problems = slices.Insert(report.Problems, index, problem)
		report.Problems = report.Problems[:min(len(report.Problems), maxReportedProblems)]
	}
	return nil
}

// requestRepairs asks the targets of the degraded blocks to fetch them now.
func (s *Service) requestRepairs(ctx context.Context, m *cluster.Map, blocks *inventory, degraded []*checkedBlock) {
	offers := make(map[*cluster.Node][]blockstore.BlockInfo)
	for _, block := range degraded {
		for _, target := range blockstore.GetTargets(m, block.id) {
			if length := blocks.lengths[block.id]; length > 0 {
				offers[target] = append(offers[target], blockstore.BlockInfo{ID: block.id, Length: length})
			}
		}
	}
	VisitNodes(m, func(node *cluster.Node) {
		if _, err := s.config.Blocks.CheckBlocks(ctx, node.ID, offers[node], blockstore.CheckOptions{Repair: true}); err != nil {
			s.config.Logger.Warn("requesting repairs failed", "error", err)
		}
	})
}
