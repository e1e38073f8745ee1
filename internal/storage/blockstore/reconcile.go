package blockstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// maxReconcileBackoff bounds, in intervals, the delay between passes that wait
	// for a node to return.
	maxReconcileBackoff = 16
	// fullPassInterval is the period of passes that recheck settled blocks too.
	fullPassInterval = time.Hour
)

// passResult is what one reconciliation pass found.
type passResult struct {
	layout, changeCount                  uint64
	underReplicatedCount, misplacedCount int64
	// layoutSeenAt is the start of the first pass under layout. unassessedCount counts the
	// blocks stored before it that the pass skipped, which may have lost a copy in the change.
	layoutSeenAt    time.Time
	unassessedCount int64
	// unsettledCount counts the blocks that need another pass.
	unsettledCount int64
	// isWaitingForLive says that some of those wait for a node that answers.
	isWaitingForLive bool
}

// runReconciler restores the placement of this node's blocks. Holders drive
// repair: each tells the targets of its blocks what they should have, the targets
// fetch what they lack, and a holder that is no target then drops its copy. The
// same loop repairs lost disks, nodes and sites, undoes fallback writes, fills
// added nodes and empties draining ones. A block with a substitute stays unsettled,
// so that it moves to its target once that node can store it.
func (s *Store) runReconciler(ctx context.Context) {
	interval := s.config.Tuning.ReconcileInterval
	lastFullPass, backoff, skippedCount := time.Now(), 1, 0
	for clock.Sleep(ctx, interval) == nil {
		m := s.config.Cluster.GetMap()
		if m.Version == 0 {
			continue
		}
		last := s.lastPass.Load()
		s.disk.mutex.RLock()
		changeCount := s.disk.changeCount
		s.disk.mutex.RUnlock()
		isFull := time.Since(lastFullPass) > fullPassInterval
		skippedCount++
		switch {
		case isFull:
			lastFullPass = time.Now()
		case computeLayoutHash(m) != last.layout || last.isWaitingForLive:
			backoff = 1
		case changeCount == last.changeCount && last.unsettledCount == 0, skippedCount < backoff:
			continue
		}
		result := s.reconcileBlocks(ctx, m, isFull)
		result.changeCount, skippedCount = changeCount, 0
		s.lastPass.Store(result)
		backoff = min(2*backoff, maxReconcileBackoff)
		if result.unsettledCount == 0 {
			backoff = 1
		}
	}
}

func (s *Store) reconcileBlocks(ctx context.Context, m *cluster.Map, isFull bool) *passResult {
	result := &passResult{layout: computeLayoutHash(m), layoutSeenAt: time.Now()}
	if last := s.lastPass.Load(); last.layout == result.layout {
		result.layoutSeenAt = last.layoutSeenAt
	}
	current := newPlacement(m)
	if isFull || result.layout != s.lastPass.Load().layout {
		// Only the blocks that share a target with a changed node are checked again.
		for _, block := range s.disk.listBlocks(func(block *localBlock) bool {
			return block.settledHash != 0 && (isFull || block.settledHash != current.getGroup(block.ID).hash)
		}) {
			s.disk.setSettledHash(block.ID, 0)
		}
	}
	var placed, misplaced []BlockInfo
	for _, block := range s.disk.listUnsettledBlocks() {
		isTarget := containsNode(current.getTargets(block.ID), s.config.Self)
		if block.isDamaged {
			s.repairs.add(block.BlockInfo)
		}
		switch {
		case time.Since(block.storedAt) < s.config.Tuning.ReconcileInterval:
			// The writer's other copies may still be in flight.
			result.unsettledCount++
			result.isWaitingForLive = true
			if block.storedAt.Before(result.layoutSeenAt) {
				result.unassessedCount++
			}
		case isTarget:
			placed = append(placed, block.BlockInfo)
		default:
			// The targets must hold every byte that the local copy could supply.
			if checked, _, err := s.disk.checkLength(block.ID); err == nil {
				misplaced = append(misplaced, checked)
			} else if !errors.Is(err, object.ErrNotFound) {
				result.unsettledCount++
				result.misplacedCount++
			}
		}
	}
	var droppable []BlockInfo
	for batch := range slices.Chunk(slices.Concat(placed, misplaced), maxCheckLength) {
		for index, answers := range s.offerBlocks(ctx, current, batch) {
			if s.assessBlock(current, batch[index], &answers, result) {
				droppable = append(droppable, batch[index])
			}
		}
	}
	for batch := range slices.Chunk(droppable, maxDiskBatchLength) {
		for index, answers := range s.surveyBlocks(ctx, current, batch, CheckOptions{Verify: true}) {
			if s.dropSurplusCopy(current, batch[index], &answers) {
				result.unsettledCount--
				result.misplacedCount--
			} else {
				result.isWaitingForLive = true
			}
		}
	}
	return result
}

// offerBlocks surveys blocks, and has the live targets that lack one fetch it.
func (s *Store) offerBlocks(ctx context.Context, current placement, blocks []BlockInfo) []survey {
	surveys := s.surveyBlocks(ctx, current, blocks, CheckOptions{})
	var missing []BlockInfo
	for index, answers := range surveys {
		isLacking := func(node *cluster.Node) bool { return s.peers.IsLive(node) && answers.isMissingOn(node) }
		if len(answers.refusers) > 0 || slices.ContainsFunc(answers.targets, isLacking) {
			if checked, isWhole, _ := s.disk.checkLength(blocks[index].ID); isWhole {
				missing = append(missing, checked)
			}
		}
	}
	s.surveyBlocks(ctx, current, missing, CheckOptions{Repair: true})
	return surveys
}

// assessBlock adds a block to result, and reports whether the local copy is surplus.
func (s *Store) assessBlock(current placement, block BlockInfo, answers *survey, result *passResult) bool {
	isTarget := containsNode(current.getTargets(block.ID), s.config.Self)
	if isTarget && len(answers.refusers) == 0 && answers.isComplete() {
		s.disk.setSettledHash(block.ID, current.getGroup(block.ID).hash)
		return false
	}
	if _, found := s.disk.getBlock(block.ID); !found {
		return false
	}
	result.unsettledCount++
	for _, target := range answers.targets {
		result.isWaitingForLive = result.isWaitingForLive || s.peers.IsLive(target) && answers.isMissingOn(target)
	}
	holders := answers.holders
	if !isTarget {
		result.misplacedCount++
		if self := current.m.GetNode(s.config.Self); self != nil && answers.isMissingOn(self) {
			holders = append(slices.Clip(holders), self)
		}
	}
	if !IsDurable(holders) {
		result.underReplicatedCount++
	}
	return s.isSurplus(current, block, answers)
}

// isSurplus reports whether the copies in answers replace the local one. Substitutes
// replace only the copy of a node that cannot be a substitute itself.
func (s *Store) isSurplus(current placement, block BlockInfo, answers *survey) bool {
	self := current.m.GetNode(s.config.Self)
	canBeSubstitute := self != nil && getTargetFilter(current.m)(self)
	return !containsNode(current.getTargets(block.ID), s.config.Self) && answers.isComplete() &&
		(len(answers.refusers) == 0 || !canBeSubstitute)
}

// dropSurplusCopy deletes the local copy of a block that this node is no target
// of, if every target verified its own copy under the same map version (I1).
//
// Two nodes must not each drop a copy on the strength of the other's. A node
// drops only while current.m is its newest map, and confirms under a newer map only
// after such a drop has ended (dropMutex). Take the highest version under which a copy
// was dropped: its targets confirmed their copies and cannot have dropped them. A
// substitute that confirmed can drop under that version only once all targets have.
func (s *Store) dropSurplusCopy(current placement, block BlockInfo, answers *survey) bool {
	if !s.isSurplus(current, block, answers) {
		return false
	}
	s.dropMutex.Lock()
	defer s.dropMutex.Unlock()
	if s.config.Cluster.GetMap().Version != current.m.Version {
		return false
	}
	if err := s.disk.deleteBlock(block.ID); err != nil {
		s.config.Logger.Warn("dropping a surplus copy failed", "error", err)
	}
	s.droppedCount.Add(1)
	return true
}
