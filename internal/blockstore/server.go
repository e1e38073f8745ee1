package blockstore

import (
	"errors"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

// maxListLength is the number of blocks in a full reply to methodList.
const maxListLength = 1 << 17

// DecodeRequest fills message from request, or fails the request.
func DecodeRequest(request *transport.Request, message codec.Message) bool {
	err := codec.Decode(request.Payload, message)
	if err != nil {
		request.Fail(fmt.Errorf("%w: %w", err, object.ErrInvalid))
	}
	return err == nil
}

// Respond fails request with err, or replies with message if err is nil.
func Respond(request *transport.Request, message codec.Message, err error) {
	if err != nil {
		request.Fail(err)
	} else {
		request.Reply(message)
	}
}

func (s *Store) registerHandlers() {
	for method, handler := range map[transport.Method]transport.Handler{
		methodPing:  func(request *transport.Request) { request.Reply(&codec.Empty{}) },
		methodWrite: s.handleWrite, methodRead: s.handleRead, methodCheck: s.handleCheck,
		methodList: s.handleList, methodDelete: s.handleDelete,
	} {
		s.config.Network.Handle(method, transport.AccessNode, handler)
	}
}

func (s *Store) handleWrite(request *transport.Request) {
	var write writeRequest
	if !DecodeRequest(request, &write) {
		return
	}
	s.writes.Submit(PriorityClient, request, func() {
		Respond(request, &codec.Empty{}, s.disk.storeBlock(write.BlockInfo, write.frames))
	})
}

func (s *Store) handleRead(request *transport.Request) {
	var read readRequest
	if !DecodeRequest(request, &read) {
		return
	}
	if _, found := s.disk.getBlock(read.Block); !found {
		request.Fail(object.ErrNotFound)
		return
	}
	s.reads.Submit(read.priority, request, func() {
		buffer := getBuffer()
		defer putBuffer(buffer)
		frames, err := s.disk.readFrames(read.Range, buffer[:])
		if err == nil && read.priority != PriorityBackground {
			s.servedReadCount.Add(1)
		}
		Respond(request, &framesReply{frames}, err)
	})
}

func (s *Store) handleCheck(request *transport.Request) {
	var check checkRequest
	if !DecodeRequest(request, &check) {
		return
	}
	priority := PriorityClient
	if check.Verify {
		priority = PriorityBackground
	}
	s.checks.Submit(priority, request, func() {
		s.dropMutex.Lock()
		m := s.config.Cluster.GetMap()
		s.dropMutex.Unlock()
		reply := checkReply{mapVersion: m.Version, isHeld: make([]bool, len(check.blocks))}
		for index, block := range check.blocks {
			isHeld := s.disk.hasIntactBlock(block.ID) && (!check.Verify || s.disk.verifyBlock(block.ID))
			if !isHeld && check.Repair && containsNode(GetTargets(m, block.ID), s.config.Self) {
				s.repairs.add(block)
			}
			reply.isHeld[index] = isHeld
		}
		request.Reply(&reply)
	})
}

func (s *Store) handleList(request *transport.Request) {
	var list listRequest
	if !DecodeRequest(request, &list) {
		return
	}
	s.checks.Submit(PriorityBulk, request, func() {
		blocks := s.disk.listBlocks(func(block *localBlock) bool {
			return list.shard.Contains(block.ID) && CompareBlockIDs(block.ID, list.after) > 0
		})
		slices.SortFunc(blocks, func(a, b localBlock) int { return CompareBlockIDs(a.ID, b.ID) })
		reply := blockList{blocks: make([]BlockInfo, min(len(blocks), maxListLength))}
		for index := range reply.blocks {
			reply.blocks[index] = blocks[index].BlockInfo
		}
		request.Reply(&reply)
	})
}

func (s *Store) handleDelete(request *transport.Request) {
	var list blockList
	if !DecodeRequest(request, &list) {
		return
	}
	s.checks.Submit(PriorityBackground, request, func() {
		var err error
		for _, block := range list.blocks {
			err = errors.Join(err, s.disk.deleteBlock(block.ID))
		}
		Respond(request, &codec.Empty{}, err)
	})
}
