package maintenance

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const (
	maxRoundCount = 4
	// coordinatorPollInterval is the period at which a round looks for its coordinator in the map.
	coordinatorPollInterval = time.Second
	// roundPollInterval is the period of stepPoll, which makes up for a lost stepEnd.
	roundPollInterval = 3 * time.Second
)

// round is one node's part of a collection or a check. A block's owner is normally
// one of its holders, so table has a third as many blocks as the node.
type round struct {
	id     roundID
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	table blockTable
	// queues holds the blocks that this node is to compact or encode.
	queues map[queueKey]*compactionQueue
}

// queueKey names a queue by the step of its deliveries, which is stepPlan for compaction.
type queueKey struct {
	step           step
	partitionIndex int
}

// roundTable holds the rounds that this node takes part in. A node that restarts
// or drops a round fails all its later steps, so it never acts on a partial table.
type roundTable struct {
	mutex  sync.Mutex
	rounds map[roundID]*round
}

func (s *Service) beginRound(id roundID) error {
	s.rounds.mutex.Lock()
	defer s.rounds.mutex.Unlock()
	for otherID, other := range s.rounds.rounds {
		// The other round has ended, or the coordinator has given it up and its stepEnd was lost.
		if other.ctx.Err() != nil || otherID.Coordinator == id.Coordinator && otherID.Purpose == id.Purpose {
			other.cancel()
			delete(s.rounds.rounds, otherID)
		}
	}
	if s.lifetime.Err() != nil {
		return fmt.Errorf("node %d is stopping: %w", s.config.Self, object.ErrUnavailable)
	}
	if s.config.Blocks.IsDiskStalled() {
		return fmt.Errorf("node %d: %w", s.config.Self, blockstore.ErrDiskStalled)
	}
	if len(s.rounds.rounds) >= maxRoundCount {
		return fmt.Errorf("node %d takes part in %d collections and checks: %w", s.config.Self, maxRoundCount, object.ErrOverloaded)
	}
	r := &round{id: id, table: newBlockTable(), queues: make(map[queueKey]*compactionQueue)}
	r.ctx, r.cancel = context.WithCancel(s.lifetime)
	s.rounds.rounds[id] = r
	s.background.Go(func() { s.watchCoordinator(r) })
	return nil
}

// watchCoordinator frees r when it ends or its coordinator is gone.
func (s *Service) watchCoordinator(r *round) {
	first := s.config.Cluster.GetMap().GetNode(r.id.Coordinator)
	for polledAt := time.Now(); clock.Sleep(r.ctx, coordinatorPollInterval) == nil; {
		node := s.config.Cluster.GetMap().GetNode(r.id.Coordinator)
		if node == nil || node.State == cluster.NodeOut || first != nil && node.Incarnation != first.Incarnation {
			r.cancel()
		} else if time.Since(polledAt) >= roundPollInterval {
			s.pollCoordinator(r)
			polledAt = time.Now()
		}
	}
	s.rounds.mutex.Lock()
	defer s.rounds.mutex.Unlock()
	delete(s.rounds.rounds, r.id)
}

// pollCoordinator cancels r if its coordinator answers that it has ended.
func (s *Service) pollCoordinator(r *round) {
	ctx, cancel := context.WithTimeout(r.ctx, roundPollInterval)
	defer cancel()
	var reply stepReply
	err := s.config.Network.Call(ctx, r.id.Coordinator, transport.ClassBulk, transport.MethodMaintenanceStep,
		&jsonMessage{&stepRequest{roundPlan: roundPlan{Round: r.id}, Step: stepPoll}}, &jsonMessage{&reply})
	if err == nil && reply.HasEnded {
		r.cancel()
	}
}

// startWork runs work for the round id on another goroutine, and replies with its result.
func (s *Service) startWork(request *transport.Request, id roundID, work func(*round) (codec.Message, error)) {
	s.rounds.mutex.Lock()
	defer s.rounds.mutex.Unlock()
	r := s.rounds.rounds[id]
	if r == nil || r.ctx.Err() != nil {
		request.Fail(fmt.Errorf("node %d has left the round of node %d: %w", s.config.Self, id.Coordinator, object.ErrUnavailable))
		return
	}
	s.background.Go(func() {
		reply, err := work(r)
		blockstore.Respond(request, reply, err)
	})
}

func (s *Service) handleStep(request *transport.Request) {
	var next stepRequest
	if !blockstore.DecodeRequest(request, &jsonMessage{&next}) {
		return
	}
	if next.Partition.Index < 0 || next.Partition.Index >= cluster.MaxSlotGroupCount {
		request.Fail(fmt.Errorf("step %d names partition %v: %w", next.Step, next.Partition, object.ErrInvalid))
		return
	}
	if next.Step == stepBegin {
		// A shard takes an entry of its owner's table, as all copies of a block do together.
		status := s.config.Blocks.GetStatus()
		copyCount := status.BlockCount + (cluster.SiteCount-1)*status.ShardCount
		blockstore.Respond(request, &jsonMessage{&stepReply{CopyCount: copyCount}}, s.beginRound(next.Round))
		return
	}
	if next.Step == stepPoll {
		_, isRunning := s.coordinatedRounds.Load(next.Round)
		request.Reply(&jsonMessage{&stepReply{HasEnded: !isRunning}})
		return
	}
	s.startWork(request, next.Round, func(r *round) (codec.Message, error) {
		reply, err := s.runStep(r, &next)
		return &jsonMessage{&reply}, err
	})
}

func (s *Service) runStep(r *round, next *stepRequest) (reply stepReply, err error) {
	switch next.Step {
	case stepMark:
		reply.FailedOwners, err = s.markPartition(r.ctx, next)
	case stepReport:
		reply.FailedOwners, err = s.reportCopiesUntilStall(r.ctx, next)
	case stepCheck:
		reply, err = s.checkOwnedBlocks(r, next.Options)
	case stepRetain:
		reply.FailedOwners = s.reportRetainedBlocks(r.ctx, &next.roundPlan, s.retentions.listBlocks(clock.Now()))
	case stepRecheck:
		reply.Check = r.reportMissingBlocks()
	case stepPlan:
		reply = s.planCollection(r, next)
	case stepCompact:
		reply.Collection, err = s.compactPartition(r, next)
	case stepEncode:
		reply.Collection, err = s.encodePartition(r, next)
	case stepSweep:
		reply.Collection, err = s.deleteBlocks(r, r.listGarbageStripes(next.Timestamp, &next.Holds), func(id object.BlockID, block *ownedBlock) bool {
			return isGarbage(id, block, next.Timestamp) && !next.Holds.keepsBlock(id)
		})
	case stepDiscard:
		reply.Collection, err = s.discardFailedUploads(r)
	case stepEnd:
		r.cancel()
	default:
		err = fmt.Errorf("unknown step %d: %w", next.Step, object.ErrInvalid)
	}
	return reply, err
}

func (s *Service) handleDelivery(request *transport.Request) {
	var message delivery
	if blockstore.DecodeRequest(request, &message) {
		s.startWork(request, message.round, func(r *round) (codec.Message, error) {
			r.recordDelivery(request.From, &message)
			return &codec.Empty{}, nil
		})
	}
}

func (r *round) recordDelivery(from cluster.NodeID, message *delivery) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range message.entries {
		r.table.hasShards = r.table.hasShards || stripe.IsShard(entry.id)
		switch message.step {
		case stepPlan, stepEncode:
			r.getQueue(message.step, bits.TrailingZeros64(message.partitions)).add(entry.id, entry.byteCount)
		case stepMark:
			r.table.addReference(entry, message.partitions)
		default:
			r.table.addCopy(entry, from)
		}
	}
}

// getQueue needs r.mutex.
func (r *round) getQueue(deliveryStep step, partitionIndex int) *compactionQueue {
	key := queueKey{deliveryStep, partitionIndex}
	if r.queues[key] == nil {
		r.queues[key] = new(compactionQueue)
	}
	return r.queues[key]
}

// visitBlocks is visitEntries for the replicated blocks.
func (r *round) visitBlocks(visit func(object.BlockID, *ownedBlock)) {
	r.visitEntries(func(id object.BlockID, block *ownedBlock) {
		if !stripe.IsShard(id) {
			visit(id, block)
		}
	})
}

// visitEntries calls visit for each owned block and shard, with r.mutex held.
func (r *round) visitEntries(visit func(object.BlockID, *ownedBlock)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var block ownedBlock
	var id object.BlockID
	for id, block = range r.table.blocks {
		visit(id, &block)
	}
}
