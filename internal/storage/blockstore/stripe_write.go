package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/workerpool"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const (
	// StripeWriteTimeout bounds WriteStripe.
	StripeWriteTimeout = time.Minute
	// maxRunningShardWrites bounds the buffers of one stripe's requests.
	maxRunningShardWrites = 8
	// maxPlacementAttempts random placement groups are searched for one whose targets can all store a shard.
	maxPlacementAttempts = 32
	// stripeCleanupTimeout bounds the deletion of the shards of a failed write.
	stripeCleanupTimeout = 5 * time.Second
)

// WriteStripe stores data, of at most code.GetCapacity() bytes, as a new stripe. It returns once each shard is fsynced on
// a node of its own, which has then read it back. No transaction may introduce the stripe after deadline.
// It overwrites the spare capacity of data. A failed write may leave shards, which garbage collection deletes.
func (s *Store) WriteStripe(ctx context.Context, code stripe.Code, data []byte, deadline object.Timestamp) (stripe.ID, error) {
	if len(data) == 0 || len(data) > code.GetCapacity() || deadline == 0 {
		return stripe.ID{}, fmt.Errorf("write stripe of %d bytes with deadline %d: expected 1 to %d bytes and a deadline: %w",
			len(data), deadline, code.GetCapacity(), object.ErrInvalid)
	}
	ctx, cancel := context.WithTimeout(ctx, StripeWriteTimeout)
	defer cancel()
	layout := newLayout(s.config.Cluster.GetMap())
	id, err := s.selectStripeID(layout, code, len(data), deadline)
	if err != nil {
		return id, err
	}
	shards, err := id.Encode(data)
	if err != nil {
		return id, err
	}
	err = visitShards(ctx, layout, id, func(target *cluster.Node, index stripe.Index) error {
		return s.storeShard(ctx, target, getShardInfo(id, index), shards[index])
	})
	if err == nil {
		// A separate step also finds a node that has lost its shard while the others were written.
		err = visitShards(ctx, layout, id, func(target *cluster.Node, index stripe.Index) error {
			return s.verifyShard(ctx, target, getShardInfo(id, index))
		})
	}
	if err != nil {
		s.deleteStripe(layout, id)
		return id, fmt.Errorf("write %v stripe %v of %d bytes: %w", code, id, len(data), err)
	}
	return id, nil
}

// selectStripeID returns a random ID whose targets are all up, and if possible neither suspected nor known to be full.
func (s *Store) selectStripeID(layout *Layout, code stripe.Code, dataLength int, deadline object.Timestamp) (stripe.ID, error) {
	for attemptIndex := range 2 * maxPlacementAttempts {
		id, isUsable := stripe.NewID(code, dataLength, deadline, rand.Uint64()), true
		for index := range code.GetAll().Iterate() {
			target := layout.getShardTarget(id, index)
			isUsable = isUsable && target != nil && target.State == cluster.NodeUp && !target.Draining &&
				(attemptIndex >= maxPlacementAttempts || s.peers.IsLive(target) && !s.peers.getState(target.ID).isFull.Load())
		}
		if isUsable {
			return id, nil
		}
	}
	return stripe.ID{}, fmt.Errorf("write %v stripe: each of %d placements has a node that is not up: %w", code, 2*maxPlacementAttempts, object.ErrUnavailable)
}

// visitShards calls visit for the shards of stripe id until one fails, and waits for the calls that have started.
func visitShards(ctx context.Context, layout *Layout, id stripe.ID, visit func(*cluster.Node, stripe.Index) error) error {
	// Adjacent shards go to different sites, so both WAN links are in use.
	indexes := slices.SortedStableFunc(id.GetCode().GetAll().Iterate(), func(a, b stripe.Index) int { return a.GetPosition() - b.GetPosition() })
	targets := make([]*cluster.Node, len(indexes))
	for number, index := range indexes {
		targets[number] = layout.getShardTarget(id, index)
	}
	return workerpool.ForEach(ctx, len(indexes), maxRunningShardWrites, func(_ context.Context, number int) error {
		if err := visit(targets[number], indexes[number]); err != nil {
			return fmt.Errorf("node %s: %w", targets[number].Name, err)
		}
		return nil
	})
}

func (s *Store) storeShard(ctx context.Context, target *cluster.Node, shard BlockInfo, data []byte) error {
	frames := acquireBuffer(countFrames(len(data)) * frameSize)
	defer frames.release()
	request := writeRequest{shard, encodeFrames(frames.data, shard.ID, data), OriginUpload}
	err := s.callNode(ctx, target.ID, transport.MethodBlockWrite, &request, &codec.Empty{})
	s.peers.getState(target.ID).isFull.Store(errors.Is(err, object.ErrNoSpace))
	return err
}

func (s *Store) verifyShard(ctx context.Context, target *cluster.Node, shard BlockInfo) error {
	isHeld, err := s.CheckBlocks(ctx, target.ID, []BlockInfo{shard}, CheckOptions{Verify: true})
	if err == nil && !isHeld[0] {
		err = fmt.Errorf("shard %v was stored and cannot be read back: %w", shard.ID, object.ErrUnavailable)
	}
	return err
}

// deleteStripe removes the shards of a stripe that nothing can refer to. Until a collection, they would count as a lack of redundancy.
func (s *Store) deleteStripe(layout *Layout, id stripe.ID) {
	ctx, cancel := context.WithTimeout(s.lifetime, stripeCleanupTimeout)
	defer cancel()
	_ = visitShards(ctx, layout, id, func(target *cluster.Node, index stripe.Index) error {
		_ = s.DeleteBlocks(ctx, target.ID, []BlockInfo{getShardInfo(id, index)}) // A collection deletes what remains.
		return nil
	})
}

// uploadTable holds the shards that an encoder has sent within StripeWriteTimeout. Their stripes may be incomplete without a loss.
type uploadTable struct {
	mutex      sync.Mutex
	receivedAt map[object.BlockID]time.Time
}

func (t *uploadTable) addShard(id object.BlockID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.receivedAt == nil {
		t.receivedAt = make(map[object.BlockID]time.Time)
	}
	t.receivedAt[id] = time.Now()
}

// listShards returns the shards that were received after cutoff, and forgets the others.
func (t *uploadTable) listShards(cutoff time.Time) map[object.BlockID]time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.receivedAt, func(_ object.BlockID, receivedAt time.Time) bool { return receivedAt.Before(cutoff) })
	return maps.Clone(t.receivedAt)
}
