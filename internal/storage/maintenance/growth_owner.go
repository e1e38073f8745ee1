package maintenance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

const (
	destageKeyFormatVersion = 1
	// ownerPollInterval bounds the wait for an owner that has left the roster.
	ownerPollInterval = 20 * time.Millisecond
)

// destageKeyRequest asks the owner of key for destageLocally. A node without the method refuses it.
type destageKeyRequest struct {
	key           string
	minInlineSize int64
}

func (r *destageKeyRequest) Code(c *codec.Coder) {
	codec.FormatVersion(c, "request to destage a key", destageKeyFormatVersion)
	codec.String(c, &r.key)
	codec.Int(c, &r.minInlineSize)
}

// destageKeyReply has the results that another node would get too. Any other error fails the call.
type destageKeyReply struct{ isDefragmenting, isTooLarge bool }

func (r *destageKeyReply) Code(c *codec.Coder) {
	codec.Bool(c, &r.isDefragmenting)
	codec.Bool(c, &r.isTooLarge)
}

// selectKeyOwner returns the executor that rewrites key as it grows, or zero. Every node that takes writes
// of key would otherwise store the same ranges, of which only the first Relayout applies.
func selectKeyOwner(m *cluster.Map, key string) cluster.NodeID {
	if len(m.Partitions) == 0 {
		return 0
	}
	// The partition follows from the low bits of this hash.
	return selectAvailable(m, m.Partitions[cluster.GetPartition(key, len(m.Partitions))], int(xxh3.HashString(key)>>48))
}

// destageAtOwner reports whether another node has destaged key, and if so returns its result.
// It has no timeout, or a slow owner's work would be repeated. The transport fails the call if the owner falls silent.
func (s *Service) destageAtOwner(ctx context.Context, key string, minInlineSize int64) (isDone bool, _ error) {
	owner := selectKeyOwner(s.config.Cluster.GetMap(), key)
	if owner == 0 || owner == s.config.Self {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, ownerPollInterval) == nil {
			if selectKeyOwner(s.config.Cluster.GetMap(), key) != owner {
				cancel()
			}
		}
	}()
	var reply destageKeyReply
	request := &destageKeyRequest{key, minInlineSize}
	switch err := s.config.Network.Call(ctx, owner, transport.ClassBulk, transport.MethodMaintenanceDestageKey, request, &reply); {
	case err != nil:
		return false, nil
	case reply.isDefragmenting:
		return true, errDefragmenting
	case reply.isTooLarge:
		return true, fmt.Errorf("node %d found no extents to merge: %w", owner, object.ErrTooLarge)
	}
	return true, nil
}

func (s *Service) handleDestageKey(request *transport.Request) {
	var message destageKeyRequest
	if !blockstore.DecodeRequest(request, &message) {
		return
	}
	go func() {
		// Unlike Peek, a lookup waits until this node has applied the caller's write.
		_, _, err := object.Lookup(s.lifetime, s.config.Metadata, message.key, 0)
		if err == nil {
			err = s.destageLocally(s.lifetime, message.key, message.minInlineSize)
		}
		reply := &destageKeyReply{isDefragmenting: errors.Is(err, errDefragmenting), isTooLarge: errors.Is(err, object.ErrTooLarge)}
		if reply.isDefragmenting || reply.isTooLarge {
			err = nil
		}
		blockstore.Respond(request, reply, err)
	}()
}
