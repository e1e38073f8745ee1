package blockstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/stripe"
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
		transport.MethodBlockReplicate: s.handleReplicate, transport.MethodBlockReserve: s.handleReserve,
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
	start, devices := time.Now(), s.devices.rankDevices(write.BlockInfo)
	if len(devices) == 0 {
		request.Fail(errNoDisk)
		return
	}
	if stripe.IsShard(write.ID) {
		s.uploads.addShard(write.ID)
	}
	devices[0].writes.Submit(PriorityClient, request, func() {
		defer devices[0].pacer.recordClient(start, write.Length)
		Respond(request, &codec.Empty{}, storeOnFirst(devices, func(d *Device) error { return d.storeBlock(write.BlockInfo, write.frames, write.origin) }))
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
	if read.priority == PriorityClient && s.devices.tryReadFrames(read.Range, sendFrames) {
		return
	}
	d := s.devices.findDevice(read.Block)
	if d == nil {
		request.Fail(s.devices.getMissError())
		return
	}
	if s.devices.isAvoided(d) {
		request.Fail(d.newUnavailableError())
		return
	}
	start := time.Now()
	d.reads.Submit(read.priority, request, func() {
		var err error
		if read.priority == PriorityBackground {
			err = d.runInBackground(s.lifetime, read.Length, func() error { return s.devices.readFrames(d, read.Range, sendFrames) })
		} else {
			err = s.devices.readFrames(d, read.Range, sendFrames)
			d.pacer.recordClient(start, read.Length)
		}
		if errors.Is(err, context.Canceled) {
			err = fmt.Errorf("read block: the node is stopping: %w", object.ErrUnavailable)
		}
		if err != nil {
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
		request.Reply(s.checkCopies(request.From, &check))
	})
}

func (s *Store) checkCopies(sender cluster.NodeID, check *checkRequest) *checkReply {
	s.dropMutex.Lock()
	m := s.config.Cluster.GetMap()
	s.dropMutex.Unlock()
	layout, index := newLayout(m), &s.devices.index
	reply := &checkReply{mapVersion: m.Version, wasSenderDamaged: s.witness.recordSender(sender, check.sender)}
	for _, r := range check.ranges {
		reply.matches = append(reply.matches, index.compareRange(r))
	}
	for _, block := range check.blocks {
		if local, found := index.getBlock(block.ID); found && block.Length > 0 && local.Length != block.Length {
			s.devices.correctLength(block)
		}
		isHeld := index.hasWholeBlock(block) && (!check.Verify || s.devices.verifyForDrop(s.lifetime, block.ID, m.Version))
		reply.isHeld = append(reply.isHeld, isHeld)
		if check.Repair {
			isNeeded := !isHeld && block.Length > 0 && (check.isForSubstitute || layout.isTarget(block.ID, s.config.Self))
			reply.isRefused = append(reply.isRefused, isNeeded && !s.repairs.addBlock(repair{block, check.isForSubstitute}, check.urgency))
		}
	}
	reply.isUnwritable = s.devices.isUnwritable()
	return reply
}

func (s *Store) handleGetSize(request *transport.Request) {
	s.checks.Submit(PriorityBulk, request, func() {
		index := &s.devices.index
		request.Reply(&Size{
			ByteCount: index.getTotals().getReplicatedBytes(), FirstDeadline: index.getFirstDeadline(),
			HasFullDisk: s.devices.isFull(), NeedsCollection: s.lastPass.Load().needsCollection,
		})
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
			_, deleteErr := s.devices.deleteBlockIf(block.ID, deleteUnconditionally)
			err = errors.Join(err, deleteErr)
		}
		Respond(request, &codec.Empty{}, err)
	})
}
