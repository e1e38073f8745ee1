package blockstore

import (
	"context"
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Commits wait for a pack, and a dial across the WAN takes several round trips. So a node's packs
// go to packGroupCount placement groups at a time, each of which is replaced after packGroupLifetime.
const (
	packGroupCount    = 32
	packGroupLifetime = 2 * time.Minute
)

// newPackID returns a random ID in one of the groups that node writer uses for deadline.
func newPackID(writer cluster.NodeID, deadline object.Timestamp) object.BlockID {
	random := rand.Uint64()
	index := random % packGroupCount
	phase := time.Duration(index) * packGroupLifetime / packGroupCount
	epoch := uint64((deadline.GetLogTime() + phase) / packGroupLifetime)
	group := cluster.ScoreNode(cluster.MixBits(epoch*packGroupCount+index), writer) % cluster.GroupCount
	return object.BlockID{Deadline: deadline, Random: random - random%cluster.GroupCount + group}
}

// WritePack is Write for the values of transactions that are about to be ordered. The writer is an
// executor, whose link has no room for every copy, so the block's target in its site sends the others.
// The caller bounds the bytes in flight.
func (s *Store) WritePack(ctx context.Context, data []byte, deadline object.Timestamp) (object.Extent, error) {
	return s.encodeAndWrite(ctx, newPackID(s.config.Self, deadline), data, OriginCommit, s.delegateReplication)
}

// delegateReplication replicates the block itself if the delegate fails or is silent.
func (s *Store) delegateReplication(ctx context.Context, request writeRequest) error {
	m := s.config.Cluster.GetMap()
	isTarget := getTargetFilter(m)
	delegate := SelectNode(m, s.peers.GetSite(m), GetGroupHash(request.ID), func(node *cluster.Node) bool {
		return isTarget(node) && s.peers.IsLive(node)
	})
	if delegate != nil && delegate.ID != s.config.Self {
		err := s.peers.Call(ctx, Call{
			Node: delegate.ID, Class: transport.ClassBulk, Method: transport.MethodBlockReplicate, Request: &request,
			Timeout: timeouts.PackWrite / 2,
		}, &codec.Empty{})
		if err == nil {
			return nil
		}
	}
	return s.replicateBlock(ctx, request)
}

func (s *Store) handleReplicate(request *transport.Request) {
	var write writeRequest
	if !DecodeRequest(request, &write) {
		return
	}
	s.delegations.Submit(PriorityClient, request, func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeouts.PackWrite)
		defer cancel()
		Respond(request, &codec.Empty{}, s.replicateBlock(ctx, write))
	})
}
