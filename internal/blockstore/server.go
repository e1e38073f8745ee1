package blockstore

import (
	"errors"
	"fmt"
	"math"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
	"tierstore.example/tierstore/internal/transport"
)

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
		methodGetSize: s.handleGetSize, methodDelete: s.handleDelete,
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
		Respond(request, &codec.Empty{}, s.disk.storeBlock(write.BlockInfo, write.frames, write.isPack))
	})
}

func (s *Store) handleRead(request *transport.Request) {
	var read readRequest
	if !DecodeRequest(request, &read) {
		return
	}
	sendFrames := func(frames []byte) {
		if read.priority != PriorityBackground {
			s.servedReadCount.Add(1)
		}
		request.Reply(&framesReply{frames})
	}
	// Handing a read to a worker costs more than copying it from the page cache.
	if read.priority == PriorityClient && s.disk.tryReadFrames(read.Range, sendFrames) {
		return
	}
	if _, found := s.disk.getBlock(read.Block); !found {
		request.Fail(object.ErrNotFound)
		return
	}
	s.reads.Submit(read.priority, request, func() {
		if err := s.disk.readFrames(read.Range, sendFrames); err != nil {
			request.Fail(err)
		}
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
		current := newPlacement(m)
		reply := checkReply{mapVersion: m.Version, isHeld: make([]bool, len(check.blocks))}
		for index, block := range check.blocks {
			isHeld := s.disk.hasIntactBlock(block.ID) && (!check.Verify || s.disk.verifyBlock(block.ID))
			if !isHeld && check.Repair && block.Length > 0 && containsNode(current.getTargets(block.ID), s.config.Self) {
				s.repairs.add(block)
			}
			reply.isHeld[index] = isHeld
		}
		request.Reply(&reply)
	})
}

func (s *Store) handleGetSize(request *transport.Request) {
	s.checks.Submit(PriorityBulk, request, func() {
		reply := sizeReply{firstDeadline: math.MaxUint64}
		s.disk.visitBlocks(func(block *localBlock) {
			reply.byteCount, reply.firstDeadline = reply.byteCount+int64(block.Length), min(reply.firstDeadline, block.ID.Deadline)
		})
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
