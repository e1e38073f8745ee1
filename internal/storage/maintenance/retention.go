package maintenance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// maxRetainedBlocks bounds a node's retentionTable to about 60 MB.
const maxRetainedBlocks = 1 << 20

// retentionTable holds the blocks that the readers among this node's clients still need. It is only
// in memory: a client renews its blocks, on any node, several times within CollectGrace.
type retentionTable struct {
	mutex sync.Mutex
	// expiries holds times of clock.Now.
	expiries map[object.BlockID]time.Duration
	prunedAt time.Duration
}

// deleteExpired needs t.mutex.
func (t *retentionTable) deleteExpired(now time.Duration) {
	maps.DeleteFunc(t.expiries, func(_ object.BlockID, expiry time.Duration) bool { return expiry <= now })
	t.prunedAt = now
}

func (t *retentionTable) addBlocks(ids []object.BlockID, now time.Duration) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now-t.prunedAt >= timeouts.RetentionRenewal {
		t.deleteExpired(now)
	}
	if t.expiries == nil {
		t.expiries = make(map[object.BlockID]time.Duration)
	}
	var err error
	for _, id := range ids {
		if _, found := t.expiries[id]; found || len(t.expiries) < maxRetainedBlocks {
			t.expiries[id] = now + timeouts.Retention
		} else if err == nil {
			err = fmt.Errorf("readers retain %d blocks on this node: %w", maxRetainedBlocks, object.ErrOverloaded)
		}
	}
	return err
}

func (t *retentionTable) listBlocks(now time.Duration) []object.BlockID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteExpired(now)
	return slices.Collect(maps.Keys(t.expiries))
}

// RetainBlocks keeps collections from deleting the blocks ids for timeouts.Retention.
func (s *Service) RetainBlocks(ids []object.BlockID) error {
	// Such a node takes no part in rounds.
	if s.config.Blocks.IsDiskStalled() {
		return fmt.Errorf("retain %d blocks: %w", len(ids), blockstore.ErrDiskStalled)
	}
	return s.retentions.addBlocks(ids, clock.Now())
}

// reportRetainedBlocks delivers this node's retained blocks to their owners, as references.
func (s *Service) reportRetainedBlocks(ctx context.Context, request *stepRequest) (failedOwners []cluster.NodeID) {
	references := s.newShuffle(&stepRequest{roundPlan: request.roundPlan, Step: stepMark})
	for _, id := range s.retentions.listBlocks(clock.Now()) {
		if request.Shard.Contains(id) {
			references.add(ctx, blockEntry{id: id, byteCount: 1})
		}
	}
	return references.flush(ctx)
}

// markRetainedBlocks adds the references of readers. If a member does not answer, its clients get
// another CollectGrace to renew their blocks on the others.
func (c *coordinator) markRetainedBlocks(ctx context.Context) error {
	for nodes := c.members; ; nodes = c.removeFailed(nodes) {
		replyCount := 0
		c.runOnNodes(ctx, nodes, stepRetain, func(*stepReply) { replyCount++ })
		if replyCount == len(nodes) {
			return nil
		}
		if err := clock.Sleep(ctx, c.service.config.Tuning.CollectGrace); err != nil {
			return err
		}
	}
}
