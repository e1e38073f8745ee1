package blockstore

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	inventoryTimeout = 30 * time.Second
	// maxCheckLength bounds the blocks of a request that touches only the index.
	maxCheckLength = 4096
	// maxDiskBatchLength bounds the blocks of a request that touches each file.
	maxDiskBatchLength = 32
	// maxSampledNodes gives an estimate of the stored bytes within about 1%.
	maxSampledNodes = 48
)

func (s *Store) callNode(ctx context.Context, node cluster.NodeID, method transport.Method, request, response codec.Message) error {
	return s.peers.Call(ctx, Call{
		Node: node, Class: transport.ClassBulk, Method: method, Request: request,
		Timeout: inventoryTimeout, SuspectedTimeout: inventoryTimeout / 6,
	}, response)
}

// FindDeletedCopies marks the copies of shard whose files are missing as damaged.
func (s *Store) FindDeletedCopies(shard Shard) {
	numbers := s.listGroups(shard)
	s.devices.runOnEachDevice(func(d *Device) { d.markMissingFiles(numbers, false) })
}

func (s *Store) listGroups(shard Shard) []uint64 {
	return s.devices.index.listGroups(func(number uint64, _ *blockGroup) bool { return shard.Contains(object.BlockID{Random: number}) })
}

// IterateCopies yields this node's blocks of shard, each with whether its copy is
// intact. With verify, it reads each copy first. It omits the copies on a stalled disk.
func (s *Store) IterateCopies(shard Shard, verify bool) iter.Seq2[BlockInfo, bool] {
	return func(yield func(BlockInfo, bool) bool) {
		for block := range s.devices.index.iterateBlocks(s.listGroups(shard)) {
			isIntact, found := !block.isDamaged(), true
			if verify {
				isIntact = s.devices.verifyBlock(block.ID)
				block, found = s.devices.index.getBlock(block.ID)
			}
			if found && !s.devices.isAvoided(s.devices.devices[block.device]) && !yield(block.getInfo(), isIntact) {
				return
			}
		}
	}
}

// EstimateSize returns the size of one copy of every block, from a sample of the nodes.
func (s *Store) EstimateSize(ctx context.Context, m *cluster.Map) Size {
	var nodes []cluster.NodeID
	for site := range cluster.SiteCount {
		for _, node := range RankNodes(m, site, 0, isPlaceable) {
			nodes = append(nodes, node.ID)
		}
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	total, replyCount := Size{FirstDeadline: math.MaxUint64}, int64(0)
	for index := 0; index < len(nodes); index += 1 + len(nodes)/maxSampledNodes {
		calls.Go(func() {
			var reply Size
			if s.callNode(ctx, nodes[index], transport.MethodBlockGetSize, &codec.Empty{}, &reply) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				total.ByteCount += reply.ByteCount
				total.FirstDeadline = min(total.FirstDeadline, reply.FirstDeadline)
				total.HasFullDisk = total.HasFullDisk || reply.HasFullDisk
				total.NeedsCollection = total.NeedsCollection || reply.NeedsCollection
				replyCount++
			}
		})
	}
	calls.Wait()
	copyCount := int64(len(GetTargets(m, object.BlockID{})))
	total.ByteCount = total.ByteCount * int64(len(nodes)) / max(1, replyCount*copyCount)
	return total
}

// DeleteBlocks deletes the copies on node of blocks that no version refers to.
func (s *Store) DeleteBlocks(ctx context.Context, node cluster.NodeID, blocks []BlockInfo) error {
	for batch := range slices.Chunk(blocks, maxDiskBatchLength) {
		if err := s.callNode(ctx, node, transport.MethodBlockDelete, &blockList{batch}, &codec.Empty{}); err != nil {
			return fmt.Errorf("delete %d blocks on node %d: %w", len(batch), node, err)
		}
	}
	return nil
}

// CheckBlocks reports, for each of blocks, whether node holds an intact copy.
func (s *Store) CheckBlocks(ctx context.Context, node cluster.NodeID, blocks []BlockInfo, options CheckOptions) ([]bool, error) {
	batchLength := maxCheckLength
	if options.Verify {
		batchLength = maxDiskBatchLength
	}
	isHeld := make([]bool, 0, len(blocks))
	for batch := range slices.Chunk(blocks, batchLength) {
		reply, err := s.checkBatch(ctx, node, checkRequest{CheckOptions: options, blocks: batch})
		if err != nil {
			return nil, err
		}
		isHeld = append(isHeld, reply.isHeld...)
	}
	return isHeld, nil
}

func (s *Store) checkBatch(ctx context.Context, node cluster.NodeID, request checkRequest) (checkReply, error) {
	var reply checkReply
	s.listedCount.Add(int64(len(request.blocks)))
	request.sender = senderState{s.processID, s.devices.hasUnrecordedDamage()}
	err := s.callNode(ctx, node, transport.MethodBlockCheck, &request, &reply)
	if reply.wasSenderDamaged {
		s.devices.runOnEachDevice((*Device).markSuspect)
	}
	if err == nil && len(reply.isHeld) != len(request.blocks) {
		err = fmt.Errorf("the reply has %d entries: %w", len(reply.isHeld), object.ErrInvalid)
	}
	if err != nil {
		return checkReply{}, fmt.Errorf("check %d blocks on node %d: %w", len(request.blocks), node, err)
	}
	return reply, nil
}
