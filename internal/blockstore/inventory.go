package blockstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

const (
	inventoryTimeout = 30 * time.Second
	// maxCheckLength bounds the blocks of a request that touches only the index.
	maxCheckLength = 4096
	// maxDiskBatchLength bounds the blocks of a request that touches each file.
	maxDiskBatchLength = 32
)

func (s *Store) callNode(ctx context.Context, node cluster.NodeID, method transport.Method, request, response codec.Message) error {
	return s.peers.Call(ctx, Call{
		Node: node, Class: transport.ClassBulk, Method: method, Request: request,
		Timeout: inventoryTimeout, SuspectedTimeout: inventoryTimeout / 6,
	}, response)
}

// ListBlocks returns every block of shard that node has a file for, in ID order.
func (s *Store) ListBlocks(ctx context.Context, node cluster.NodeID, shard Shard) ([]BlockInfo, error) {
	var blocks []BlockInfo
	request := listRequest{shard: shard}
	for {
		var page blockList
		if err := s.callNode(ctx, node, methodList, &request, &page); err != nil {
			return nil, fmt.Errorf("list blocks of node %d: %w", node, err)
		}
		if blocks = append(blocks, page.blocks...); len(page.blocks) < maxListLength {
			return blocks, nil
		}
		request.after = blocks[len(blocks)-1].ID
	}
}

// DeleteBlocks deletes the copies on node of blocks that no version refers to.
func (s *Store) DeleteBlocks(ctx context.Context, node cluster.NodeID, blocks []BlockInfo) error {
	for batch := range slices.Chunk(blocks, maxDiskBatchLength) {
		if err := s.callNode(ctx, node, methodDelete, &blockList{batch}, &codec.Empty{}); err != nil {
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
		reply, err := s.checkBatch(ctx, node, batch, options)
		if err != nil {
			return nil, err
		}
		isHeld = append(isHeld, reply.isHeld...)
	}
	return isHeld, nil
}

func (s *Store) checkBatch(ctx context.Context, node cluster.NodeID, blocks []BlockInfo, options CheckOptions) (checkReply, error) {
	var reply checkReply
	err := s.callNode(ctx, node, methodCheck, &checkRequest{options, blocks}, &reply)
	if err == nil && len(reply.isHeld) != len(blocks) {
		err = fmt.Errorf("the reply has %d entries: %w", len(reply.isHeld), object.ErrInvalid)
	}
	if err != nil {
		return checkReply{}, fmt.Errorf("check %d blocks on node %d: %w", len(blocks), node, err)
	}
	return reply, nil
}
