package maintenance

import (
	"cmp"
	"context"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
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
	// Stripes and CodedBytes are the parts of ReferencedBlocks and LiveBytes that are erasure coded.
	Stripes    int64 `json:"stripes"`
	CodedBytes int64 `json:"coded_bytes"`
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

func (r *CheckReport) merge(reply *stepReply) {
	other := &reply.Check
	r.ReferencedBlocks += other.ReferencedBlocks
	r.LiveBytes += other.LiveBytes
	r.DiskBytes += other.DiskBytes
	r.Stripes += other.Stripes
	r.CodedBytes += other.CodedBytes
	r.UnreferencedBlocks += other.UnreferencedBlocks
	r.DamagedCopies += other.DamagedCopies
	r.UnderReplicatedBlocks += other.UnderReplicatedBlocks
	r.MissingBlocks += other.MissingBlocks
	for _, problem := range other.Problems {
		r.addProblem(problem)
	}
}

func (r *CheckReport) addProblem(problem Problem) {
	index, _ := slices.BinarySearchFunc(r.Problems, problem, func(a, b Problem) int { return len(a.Holders) - len(b.Holders) })
	r.Problems = slices.Insert(r.Problems, index, problem)
	r.Problems = r.Problems[:min(len(r.Problems), maxReportedProblems)]
}

// Check verifies that every block that a record refers to satisfies I1. It fails
// if a node stops answering while it runs.
func (s *Service) Check(ctx context.Context, options blockstore.CheckOptions) (CheckReport, error) {
	return s.runCheck(ctx, purposeCheck, options)
}

// CountMissingBlocks counts the referenced blocks that no reachable node has an intact copy of.
func (s *Service) CountMissingBlocks(ctx context.Context) (int64, error) {
	byteCount, _, err := s.measureStoredBytes(ctx, s.config.Cluster.GetMap())
	if err != nil || byteCount == 0 {
		return 0, err
	}
	report, err := s.runCheck(ctx, purposeAssess, blockstore.CheckOptions{})
	return report.MissingBlocks, err
}

func (s *Service) runCheck(
	ctx context.Context, roundPurpose purpose, options blockstore.CheckOptions,
) (report CheckReport, err error) {
	err = s.runRounds(ctx, roundPurpose, options, func(c *coordinator) error {
		needsRecheck := false
		c.runOnOwners(ctx, stepCheck, func(reply *stepReply) {
			report.merge(reply)
			needsRecheck = needsRecheck || reply.NeedsRecheck
		})
		if needsRecheck {
			if err := c.markReferences(ctx); err != nil {
				return err
			}
			c.runOnOwners(ctx, stepRecheck, report.merge)
		}
		for node := range c.failures {
			report.UnreachableNodes = append(report.UnreachableNodes, c.m.GetNode(node).Name)
		}
		return c.getOwnerError()
	})
	slices.Sort(report.UnreachableNodes)
	report.UnreachableNodes = slices.Compact(report.UnreachableNodes)
	return report, err
}

// degradedBlock is a referenced block whose reported copies do not satisfy I1.
type degradedBlock struct {
	blockstore.BlockInfo
	key     string
	holders []*cluster.Node
}

func (s *Service) checkOwnedBlocks(r *round, options blockstore.CheckOptions) (reply stepReply, err error) {
	m, report := s.config.Cluster.GetMap(), &reply.Check
	var degraded []*degradedBlock
	r.visitBlocks(func(id object.BlockID, block *ownedBlock) {
		holderIDs, damagedCount := r.table.listHolders(id), len(r.table.damagedHolders[id])
		report.DiskBytes += int64(block.length) * int64(len(holderIDs)+damagedCount)
		if block.liveBytes == 0 {
			report.UnreferencedBlocks++
			return
		}
		report.ReferencedBlocks++
		report.LiveBytes += block.getUsedBytes()
		report.DamagedCopies += int64(damagedCount)
		if holders := getNodes(m, holderIDs); !blockstore.IsDurable(holders) {
			length := max(block.length, block.end)
			degraded = append(degraded, &degradedBlock{blockstore.BlockInfo{ID: id, Length: length}, r.table.keys[id], holders})
		}
	})
	slices.SortFunc(degraded, func(a, b *degradedBlock) int { return cmp.Compare(a.key, b.key) })
	for batch := range slices.Chunk(degraded, maxDeliveryLength) {
		s.recheckTargets(r.ctx, m, batch, options)
		for _, block := range batch {
			if len(block.holders) == 0 {
				r.markWithoutCopy(block.ID)
				reply.NeedsRecheck = true
			} else if !blockstore.IsDurable(block.holders) {
				report.UnderReplicatedBlocks++
				report.addProblem(block.getProblem())
			}
		}
	}
	s.checkOwnedStripes(r, m, options.Repair, &reply)
	return reply, r.ctx.Err()
}

// getNodes returns those of the nodes ids that m lists.
func getNodes(m *cluster.Map, ids []cluster.NodeID) (nodes []*cluster.Node) {
	for _, id := range ids {
		if node := m.GetNode(id); node != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// mergeNodes appends those of others that nodes lacks.
func mergeNodes(nodes, others []*cluster.Node) []*cluster.Node {
	for _, node := range others {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// recheckTargets adds the targets that hold the blocks by now: a copy that moved
// while the nodes reported may have been missed at both ends. With options.Repair
// the other targets fetch the blocks.
func (s *Service) recheckTargets(ctx context.Context, m *cluster.Map, blocks []*degradedBlock, options blockstore.CheckOptions) {
	infos := make([]blockstore.BlockInfo, len(blocks))
	for index, block := range blocks {
		infos[index] = block.BlockInfo
	}
	for index, holders := range s.config.Blocks.FindHolders(ctx, m, infos, blockstore.CheckOptions{Repair: options.Repair}) {
		blocks[index].holders = mergeNodes(blocks[index].holders, holders)
	}
}

// reportMissingBlocks reports the blocks in which checkOwnedBlocks found no copy, and that a later
// snapshot still refers to. The others may have been compacted and collected during a long check.
func (r *round) reportMissingBlocks() (report CheckReport) {
	r.visitEntries(func(id object.BlockID, block *ownedBlock) {
		if block.hasNoCopy && block.liveBytes > 0 {
			report.MissingBlocks++
			report.addProblem(Problem{Block: id.String(), Key: r.table.keys[id]})
		}
	})
	return report
}

// markWithoutCopy forgets the references to block id, so that the next scan decides.
func (r *round) markWithoutCopy(id object.BlockID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	block := r.table.blocks[id]
	block.hasNoCopy, block.liveBytes, block.end = true, 0, 0
	r.table.blocks[id] = block
}

func (b *degradedBlock) getProblem() Problem {
	problem := Problem{Block: b.ID.String(), Key: b.key}
	for _, node := range b.holders {
		problem.Holders = append(problem.Holders, node.Name)
	}
	slices.Sort(problem.Holders)
	return problem
}
