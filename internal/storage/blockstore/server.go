package blockstore

import (
	"errors"
	"fmt"
	"math"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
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
		transport.MethodBlockPing:  s.handlePing,
		transport.MethodBlockWrite: s.handleWrite, transport.MethodBlockRead: s.handleRead,
		transport.MethodBlockCheck:   s.handleCheck,
		transport.MethodBlockGetSize: s.handleGetSize, transport.MethodBlockDelete: s.handleDelete,
		transport.MethodBlockReplicate: s.handleReplicate,
	} {
		s.config.Network.Handle(method, transport.AccessNode, handler)
	}
}

func (s *Store) handlePing(request *transport.Request) {
	if s.IsDiskStalled() {
		request.Fail(ErrDiskStalled)
	} else {
		request.Reply(&codec.Empty{})
	}
}

func (s *Store) handleWrite(request *transport.Request) {
	var write writeRequest
	if !DecodeRequest(request, &write) {
		return
	}
	s.writes.Submit(PriorityClient, request, func() {
		Respond(request, &codec.Empty{}, s.disk.storeBlock(write.BlockInfo, write.frames, write.origin))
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
	// The index would confirm copies that cannot be read.
	if s.IsDiskStalled() {
		request.Fail(ErrDiskStalled)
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
		reply.wasSenderDamaged = s.witness.recordSender(request.From, check.sender)
		for index, block := range check.blocks {
			if local, found := s.disk.getBlock(block.ID); found && block.Length > 0 && local.Length != block.Length {
				_, _, _ = s.disk.correctLength(block) // A copy that stays too short does not count.
			}
			isHeld := s.disk.hasWholeBlock(block) && (!check.Verify || s.disk.verifyBlock(block.ID))
			if !isHeld && check.Repair && block.Length > 0 && (check.isForSubstitute || containsNode(current.getTargets(block.ID), s.config.Self)) {
				s.repairs.add(block)
			}
			reply.isHeld[index] = isHeld
		}
		reply.isUnwritable = s.disk.isUnwritable.Load()
		request.Reply(&reply)
	})
}

func (s *Store) handleGetSize(request *transport.Request) {
	s.checks.Submit(PriorityBulk, request, func() {
		reply := Size{FirstDeadline: math.MaxUint64}
		reply.HasFullDisk = diskio.GetSpace(s.disk.fs, s.disk.directory).GetFullness(0) != diskio.NotFull
		s.disk.visitBlocks(func(block *localBlock) {
			reply.ByteCount += int64(block.Length)
			reply.FirstDeadline = min(reply.FirstDeadline, block.ID.Deadline)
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
			s.repairs.cancel(block.ID)
			err = errors.Join(err, s.disk.deleteBlock(block.ID))
		}
		Respond(request, &codec.Empty{}, err)
	})
}
