package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	beginTimeout  = 10 * time.Second
	maxShardCount = 4096
	// An owner takes about 80 bytes for each block of a round, and 200 in a check, which has a key for each.
	maxCollectedBlocks, maxCheckedBlocks = 6 << 20, 2 << 20
	// version4ShardMiB is the default of CollectShardMiB while some nodes may not report their blocks.
	version4ShardMiB = 1 << 20
)

// coordinator runs one round: it divides the blocks among owners, has each
// partition's references and each node's copies delivered to them, and adds up
// their conclusions. It sends each node a few messages and sees no block itself.
type coordinator struct {
	service *Service
	m       *cluster.Map
	plan    roundPlan
	// members have begun the round.
	members []cluster.NodeID

	mutex sync.Mutex
	// failures holds the nodes that are not out and have missed a part of the round.
	failures map[cluster.NodeID]error
}

// measureStoredBytes returns the objects' bytes that are not inline, and the least number
// of shards to divide their blocks into.
func (s *Service) measureStoredBytes(ctx context.Context, m *cluster.Map) (byteCount int64, shardCount uint32, err error) {
	for partition := range m.Partitions {
		usage, err := s.config.Metadata.GetUsage(ctx, partition)
		if err != nil {
			return 0, 0, fmt.Errorf("get usage of partition %d: %w", partition, err)
		}
		byteCount += usage.ObjectBytes - usage.InlineBytes
	}
	mibPerNode := byteCount >> 20 / int64(max(1, len(m.Nodes)))
	shardMiB := s.config.Tuning.CollectShardMiB
	if m.GetClusterVersion() < protocol.V5 {
		shardMiB = cmp.Or(shardMiB, version4ShardMiB)
	}
	return byteCount, uint32(min(1+mibPerNode/cmp.Or(shardMiB, math.MaxInt64), maxShardCount)), nil
}

// countShards returns the number of rounds in which ownerCount nodes can cover copyCount copies.
func countShards(roundPurpose purpose, copyCount int64, ownerCount int) uint32 {
	maxBlocks := int64(maxCollectedBlocks)
	if roundPurpose.needsKeys() {
		maxBlocks = maxCheckedBlocks
	}
	return uint32(min(1+copyCount/cluster.SiteCount/int64(ownerCount)/maxBlocks, maxShardCount))
}

// runRounds fills the owners' tables for each shard in turn, and calls conclude.
func (s *Service) runRounds(ctx context.Context, roundPurpose purpose, options blockstore.CheckOptions, conclude func(*coordinator) error) error {
	_, shardCount, err := s.measureStoredBytes(ctx, s.config.Cluster.GetMap())
	for index := uint32(0); index < shardCount && err == nil; index++ {
		c := &coordinator{service: s, m: s.config.Cluster.GetMap(), failures: make(map[cluster.NodeID]error), plan: roundPlan{
			Round: roundID{s.config.Self, roundPurpose, rand.Uint64()}, Shard: blockstore.Shard{Index: index, Count: shardCount}, Options: options,
		}}
		s.coordinatedRounds.Store(c.plan.Round, nil)
		err = c.fillTables(ctx)
		shardCount = c.plan.Shard.Count
		if err == nil {
			err = conclude(c)
		}
		s.coordinatedRounds.Delete(c.plan.Round)
		for _, node := range c.members {
			s.config.Network.Send(node, transport.ClassBulk, transport.MethodMaintenanceStep,
				&jsonMessage{&stepRequest{roundPlan: roundPlan{Round: c.plan.Round}, Step: stepEnd}})
		}
	}
	return err
}

func (c *coordinator) fillTables(ctx context.Context) error {
	if err := c.begin(ctx); err != nil {
		return err
	}
	// The scan comes first: what it finds was durable before the nodes report.
	if err := c.markReferences(ctx); err != nil {
		return err
	}
	c.runOnNodes(ctx, c.members, stepReport, func(*stepReply) {})
	return ctx.Err()
}

// markReferences delivers the references of a new snapshot to the owners.
func (c *coordinator) markReferences(ctx context.Context) (err error) {
	c.plan.Timestamp, err = c.service.config.Metadata.AdvanceSnapshot(ctx)
	if err != nil {
		return err
	}
	c.plan.Encoding = c.planEncoding()
	return c.runOnMarkers(ctx, stepMark, func(*stepReply) {})
}

// begin chooses the owners and the markers among the nodes that answer. The first round also fixes the number of shards.
func (c *coordinator) begin(ctx context.Context) error {
	var candidates []cluster.NodeID
	for _, node := range c.m.Nodes {
		if node.State != cluster.NodeOut {
			candidates = append(candidates, node.ID)
		}
	}
	beginCtx, cancel := context.WithTimeout(ctx, beginTimeout)
	defer cancel()
	var copyCount int64
	c.runOnNodes(beginCtx, candidates, stepBegin, func(reply *stepReply) { copyCount += reply.CopyCount })
	c.members = c.removeFailed(candidates)
	for _, id := range c.members {
		if node := c.m.GetNode(id); !node.Draining {
			c.plan.Owners[node.Site] = append(c.plan.Owners[node.Site], id)
		}
	}
	for index, executors := range c.m.Partitions {
		c.plan.Markers = append(c.plan.Markers, cmp.Or(selectMarker(c.m, c.removeFailed(executors), index), c.service.config.Self))
	}
	if len(c.getOwners()) == 0 || len(c.plan.Markers) == 0 {
		return fmt.Errorf("%d of %d nodes answer, and %d partitions are known: %w", len(c.members), len(candidates), len(c.plan.Markers), object.ErrUnavailable)
	}
	if c.plan.Shard.Index == 0 {
		c.plan.Shard.Count = max(c.plan.Shard.Count, countShards(c.plan.Round.Purpose, copyCount, len(c.getOwners())))
	}
	return nil
}

func (c *coordinator) getOwners() []cluster.NodeID { return slices.Concat(c.plan.Owners[:]...) }

func (c *coordinator) removeFailed(nodes []cluster.NodeID) []cluster.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool { return c.failures[node] != nil })
}

// getOwnerError returns the failure of an owner, whose blocks the round has skipped, or nil.
func (c *coordinator) getOwnerError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, owner := range c.getOwners() {
		if err := c.failures[owner]; err != nil {
			return fmt.Errorf("node %s did not finish its share of the blocks: %w", c.m.GetNode(owner).Name, err)
		}
	}
	return nil
}

var errMissedDelivery = fmt.Errorf("another node could not reach it: %w", object.ErrUnavailable)

func (c *coordinator) recordMissedDeliveries(owners []cluster.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, owner := range owners {
		c.failures[owner] = errMissedDelivery
	}
}

// callStep runs a step on node and passes the reply to merge, with c.mutex held.
// It has no timeout: the transport fails the call if the node falls silent.
func (c *coordinator) callStep(ctx context.Context, node cluster.NodeID, request stepRequest, merge func(*stepReply)) error {
	var reply stepReply
	if err := c.service.config.Network.Call(ctx, node, transport.ClassBulk, transport.MethodMaintenanceStep,
		&jsonMessage{&request}, &jsonMessage{&reply}); err != nil {
		return err
	}
	c.recordMissedDeliveries(reply.FailedOwners)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	merge(&reply)
	return nil
}

// runOnNodes runs a step on all of nodes at once, and records those that fail.
func (c *coordinator) runOnNodes(ctx context.Context, nodes []cluster.NodeID, next step, merge func(*stepReply)) {
	c.runStep(ctx, nodes, stepRequest{roundPlan: c.plan, Step: next}, merge)
}

// runStep is runOnNodes for a step with parameters. It returns the nodes that succeeded.
func (c *coordinator) runStep(ctx context.Context, nodes []cluster.NodeID, request stepRequest, merge func(*stepReply)) (succeeded []cluster.NodeID) {
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			err := c.callStep(ctx, node, request, merge)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if err != nil {
				c.failures[node] = err
			} else {
				succeeded = append(succeeded, node)
			}
		})
	}
	calls.Wait()
	return succeeded
}

// runOnOwners runs a step on the owners whose tables are complete. One that missed
// a reference would take a live block for garbage.
func (c *coordinator) runOnOwners(ctx context.Context, next step, merge func(*stepReply)) {
	c.runOnNodes(ctx, c.removeFailed(c.getOwners()), next, merge)
}

// runOnMarkers runs a step for every partition at once, and fails if any does.
func (c *coordinator) runOnMarkers(ctx context.Context, next step, merge func(*stepReply)) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, marker := range c.plan.Markers {
		group.Go(func() error {
			return c.callStep(ctx, marker, stepRequest{roundPlan: c.plan, Step: next, Partition: c.m.GetPartition(index)}, merge)
		})
	}
	return group.Wait()
}
