package blockstore

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const reservationTimeout = time.Second

// siteBudget bounds the bytes that the repairs of a whole site fetch. One node of the site grants them
// a block's size at a time, because a fixed share would leave most of the budget with idle nodes.
type siteBudget struct {
	// grants is used while this node is the grantor.
	grants *rate.Limiter
	// turn guards credit, and is held while a reservation waits.
	turn   *semaphore.Weighted
	credit uint32
}

func newSiteBudget(bytesPerSecond int) *siteBudget {
	return &siteBudget{grants: rate.NewLimiter(rate.Limit(bytesPerSecond), MaxBlockSize), turn: semaphore.NewWeighted(1)}
}

// reservationReply grants MaxBlockSize bytes after delay.
type reservationReply struct{ delay time.Duration }

func (r *reservationReply) Code(c *codec.Coder) { codec.Int(c, &r.delay) }

func (s *Store) handleReserve(request *transport.Request) {
	request.Reply(&reservationReply{s.budget.grants.ReserveN(time.Now(), MaxBlockSize).Delay()})
}

// spendSiteBudget returns when the site may fetch length more bytes.
func (s *Store) spendSiteBudget(ctx context.Context, length uint32) error {
	if err := s.budget.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.budget.turn.Release(1)
	if s.budget.credit < length {
		if err := clock.Sleep(ctx, s.reserveBytes(ctx)); err != nil {
			return err
		}
		s.budget.credit += MaxBlockSize
	}
	s.budget.credit -= length
	return nil
}

// reserveBytes returns the delay of a grant. Without a grantor, the node takes an equal share of the budget.
func (s *Store) reserveBytes(ctx context.Context) time.Duration {
	m := s.config.Cluster.GetMap()
	nodes := RankNodes(m, s.peers.GetSite(m), 0, func(node *cluster.Node) bool { return node.State == cluster.NodeUp })
	var reply reservationReply
	if len(nodes) > 0 && m.GetClusterVersion() >= protocol.V5 && s.peers.Call(ctx, Call{
		Node: nodes[0].ID, Class: transport.ClassRequest, Method: transport.MethodBlockReserve, Request: &codec.Empty{}, Timeout: reservationTimeout,
	}, &reply) == nil {
		return reply.delay
	}
	return time.Duration(float64(max(1, len(nodes))) * MaxBlockSize / float64(s.budget.grants.Limit()) * float64(time.Second))
}
