package maintenance

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	retainedFormatVersion = 1
	// relaysPerSite bounds the calls for each node that is really dead.
	relaysPerSite = 3
)

// retainedRequest asks for the blocks that target retains. It needs no round. Any other node forwards it to target.
type retainedRequest struct{ target cluster.NodeID }

func (r *retainedRequest) Code(c *codec.Coder) {
	codec.FormatVersion(c, "request for retained blocks", retainedFormatVersion)
	codec.Uint(c, &r.target)
}

// retainedReply fits one message with maxRetainedBlocks elements.
type retainedReply struct{ ids []object.BlockID }

func (r *retainedReply) Code(c *codec.Coder) { codec.Messages(c, &r.ids) }

func (s *Service) handleListRetained(request *transport.Request) {
	var message retainedRequest
	if !blockstore.DecodeRequest(request, &message) {
		return
	}
	go func() {
		if message.target == s.config.Self {
			request.Reply(&retainedReply{s.retentions.listBlocks(clock.Now())})
			return
		}
		reply, err := s.fetchRetainedBlocks(s.lifetime, message.target, message.target)
		blockstore.Respond(request, reply, err)
	}()
}

// fetchRetainedBlocks has no timeout: the transport fails the call if relay or target falls silent.
func (s *Service) fetchRetainedBlocks(ctx context.Context, relay, target cluster.NodeID) (*retainedReply, error) {
	reply := new(retainedReply)
	return reply, s.config.Network.Call(ctx, relay, transport.ClassBulk, transport.MethodMaintenanceListRetained, &retainedRequest{target}, reply)
}

// markRelayedBlocks adds the references of the readers on the nodes that are not in replied. Such a node counts as down or
// out if only the control leader cannot hear it, and then still serves clients. One that answers no relay is taken to have none.
func (c *coordinator) markRelayedBlocks(ctx context.Context, replied []cluster.NodeID) error {
	m := c.service.config.Cluster.GetMap()
	var targets sync.WaitGroup
	for _, node := range m.Nodes {
		if !slices.Contains(replied, node.ID) {
			targets.Go(func() {
				ids := c.service.fetchThroughRelays(ctx, selectRelays(m, replied), node.ID)
				if len(ids) > 0 {
					c.recordMissedDeliveries(c.service.reportRetainedBlocks(ctx, &c.plan, ids))
				}
			})
		}
	}
	targets.Wait()
	return ctx.Err()
}

// fetchThroughRelays returns the retained blocks of target from the first of relays that gets them, or nil.
func (s *Service) fetchThroughRelays(ctx context.Context, relays []cluster.NodeID, target cluster.NodeID) (ids []object.BlockID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstReply sync.Once
	var calls sync.WaitGroup
	for _, relay := range relays {
		calls.Go(func() {
			if reply, err := s.fetchRetainedBlocks(ctx, relay, target); err == nil {
				firstReply.Do(func() { ids = reply.ids })
				cancel()
			}
		})
	}
	calls.Wait()
	return ids
}

// selectRelays returns up to relaysPerSite random candidates of each site.
func selectRelays(m *cluster.Map, candidates []cluster.NodeID) (relays []cluster.NodeID) {
	var counts [cluster.SiteCount]int
	for _, index := range rand.Perm(len(candidates)) {
		if node := m.GetNode(candidates[index]); node != nil && counts[node.Site] < relaysPerSite {
			counts[node.Site]++
			relays = append(relays, node.ID)
		}
	}
	return relays
}
