package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/attempt"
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
	err := s.retentions.addBlocks(ids, clock.Now())
	// Such a node takes no part in rounds, so a client that has another node should use it.
	if s.config.Blocks.IsDiskStalled() {
		return fmt.Errorf("retain %d blocks: %w", len(ids), blockstore.ErrDiskStalled)
	}
	return err
}

// reportRetainedBlocks delivers the retained blocks ids to their owners, as references.
func (s *Service) reportRetainedBlocks(ctx context.Context, plan *roundPlan, ids []object.BlockID) (failedOwners []cluster.NodeID) {
	references := s.newShuffle(&stepRequest{roundPlan: *plan, Step: stepMark})
	for _, id := range ids {
		if plan.Shard.Contains(id) {
			references.add(ctx, blockEntry{id: id, byteCount: 1})
		}
	}
	return references.flush(ctx)
}

// maxJoinCount keeps a node that begins a round, but always fails stepRetain, from postponing the sweep for ever.
const maxJoinCount = 3

// markRetainedBlocks adds the references of readers. If a member does not answer, or a node has
// started since the round began, clients get another CollectGrace to renew their blocks.
func (c *coordinator) markRetainedBlocks(ctx context.Context) error {
	joinCounts := make(map[cluster.NodeID]int)
	for nodes := c.members; ; {
		replied := c.runStep(ctx, nodes, stepRequest{roundPlan: c.plan, Step: stepRetain}, func(*stepReply) {})
		joined := c.addMembers(ctx, func(node cluster.NodeID) bool {
			return joinCounts[node] < maxJoinCount && !slices.Contains(replied, node)
		})
		if len(replied) == len(nodes) && len(joined) == 0 {
			if err := c.checkAllReadersAreKnown(replied); err != nil {
				return err
			}
			return c.markRelayedBlocks(ctx, replied)
		}
		for _, node := range joined {
			joinCounts[node]++
		}
		nodes = slices.Concat(replied, joined)
		if err := clock.Sleep(ctx, c.service.config.Tuning.CollectGrace); err != nil {
			return err
		}
	}
}

// checkAllReadersAreKnown fails if a node that is up is not in replied. A cut link then separates it
// from the coordinator, while its clients go on renewing their blocks on it.
func (c *coordinator) checkAllReadersAreKnown(replied []cluster.NodeID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.service.config.Cluster.GetMap().Nodes {
		// A node that is stopping, or has a stalled disk, refuses both rounds and renewals.
		hasRefused := errors.Is(c.failures[node.ID], object.ErrUnavailable) && !attempt.IsUnanswered(c.failures[node.ID])
		if node.State == cluster.NodeUp && !slices.Contains(replied, node.ID) && !hasRefused {
			return fmt.Errorf("node %s is up, but did not report the blocks of its readers: %w", node.Name, object.ErrUnavailable)
		}
	}
	return nil
}

// addMembers begins the round on the selected nodes of the current map, and returns those that
// answer. An owner among them stays in c.failures, and so sweeps nothing.
func (c *coordinator) addMembers(ctx context.Context, isSelected func(cluster.NodeID) bool) []cluster.NodeID {
	var candidates []cluster.NodeID
	for _, node := range c.service.config.Cluster.GetMap().Nodes {
		if node.State != cluster.NodeOut && isSelected(node.ID) {
			candidates = append(candidates, node.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, beginTimeout)
	defer cancel()
	joined := c.runStep(ctx, candidates, stepRequest{roundPlan: roundPlan{Round: c.plan.Round}, Step: stepBegin}, func(*stepReply) {})
	for _, node := range joined {
		if !slices.Contains(c.members, node) {
			c.members = append(c.members, node)
		}
	}
	return joined
}
