package blockstore

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const (
	// maxReconcileBackoff bounds, in intervals, the delay between passes that wait
	// for a node to return.
	maxReconcileBackoff = 16
	// fullPassInterval is the period of passes that recheck settled blocks too.
	fullPassInterval = time.Hour
	// A pass starts no more offers of one urgency, or drops, once it has spent maxPassWorkTime on them. The
	// next one continues, so the status stays current and a last copy does not wait behind a drain.
	maxPassWorkTime = 4 * time.Second
	// While the map is unchanged, the reconciler idles for idleTimePerBlock for each block that stays
	// unsettled, as all do while a site is down. That is several times the cost of comparing it.
	idleTimePerBlock = time.Microsecond
	// Passes start at another group after each rotationPeriod, so that blocks whose repair
	// fails cannot starve the rest. A start that moved each time would leave many ranges half repaired.
	rotationPeriod = 10 * time.Minute
	// minRangeLength is the number of blocks from which a digest is shorter than their list.
	minRangeLength = 3
	// maxParallelDrops batches are verified at once.
	maxParallelDrops = 4
)

// passResult is what one reconciliation pass found.
type passResult struct {
	layout, changeCount                                 uint64
	underReplicatedCount, deferredCount, misplacedCount int64
	// layoutSeenAt is the start of the first pass under layout. unassessedCount counts the
	// blocks stored before it that the pass skipped, which may have lost a copy in the change.
	layoutSeenAt    time.Time
	unassessedCount int64
	// unsettledCount counts the blocks that need another pass.
	unsettledCount int64
	// isWaitingForLive says that some of those wait for a node that answers.
	isWaitingForLive bool
	isAwaited        [cluster.SiteCount]bool
	// hasUnofferedDamage says that a damaged copy was not offered, because its length is unknown.
	hasUnofferedDamage bool
	// needsCollection is Size.NeedsCollection.
	needsCollection bool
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
	var outages siteOutages
	var announcement damageAnnouncement
	for idleUntil := time.Now(); clock.Sleep(ctx, interval) == nil; {
		m := s.config.Cluster.GetMap()
		if m.Version == 0 {
			continue
		}
		s.devices.announceDamage(m, s.lastPass.Load(), &announcement)
		last, changeCount := s.lastPass.Load(), s.devices.index.getTotals().changeCount
		isAwaited := outages.update(m, time.Now(), s.config.Tuning.SiteRestoreAfter)
		isFull := time.Since(lastFullPass) > fullPassInterval
		skippedCount++
		switch {
		case isFull:
			lastFullPass = time.Now()
		case computeLayoutHash(m) != last.layout || isAwaited != last.isAwaited:
			backoff = 1
		case time.Now().Before(idleUntil):
			continue
		case last.isWaitingForLive:
			backoff = 1
		case changeCount == last.changeCount && last.unsettledCount == 0, skippedCount < backoff:
			continue
		}
		pass := s.newPass(m, isAwaited)
		pass.run(ctx, isFull)
		result := pass.result
		result.changeCount, skippedCount = changeCount, 0
		s.lastPass.Store(&result)
		idleUntil = time.Now().Add(time.Duration(result.unsettledCount) * idleTimePerBlock)
		backoff = min(2*backoff, maxReconcileBackoff)
		if result.unsettledCount == 0 {
			backoff = 1
		}
	}
}

// pass compares the unsettled blocks with their other copies. It holds a few thousand of them at a time.
type pass struct {
	store  *Store
	layout *Layout
	// self is nil if the map does not list this node.
	self   *cluster.Node
	result passResult
	// recent holds the blocks whose other copies may still be in flight.
	recent map[object.BlockID]time.Time
	// uploads holds the shards whose stripes may still be being written.
	uploads       map[object.BlockID]time.Time
	surveys       []*survey
	stripeSurveys []*stripeSurvey
	offers        *offerQueue
	droppable     []object.BlockID
	damagedCount  int
	dropTime      time.Duration
	offerTimes    [urgencyCount]time.Duration
}

func (s *Store) newPass(m *cluster.Map, isAwaited [cluster.SiteCount]bool) *pass {
	p := &pass{
		store: s, layout: newLayout(m), self: m.GetNode(s.config.Self), offers: newOfferQueue(s),
		result:  passResult{layout: computeLayoutHash(m), layoutSeenAt: time.Now(), isAwaited: isAwaited},
		recent:  s.devices.index.listRecentBlocks(time.Now().Add(-s.config.Tuning.ReconcileInterval)),
		uploads: s.uploads.listShards(time.Now().Add(-StripeWriteTimeout)),
	}
	p.layout.isAwaited = isAwaited
	if last := s.lastPass.Load(); last.layout == p.result.layout {
		p.result.layoutSeenAt = last.layoutSeenAt
	}
	return p
}

func (p *pass) run(ctx context.Context, isFull bool) {
	index := &p.store.devices.index
	includesSettled := isFull || p.result.layout != p.store.lastPass.Load().layout
	numbers := index.listGroups(func(_ uint64, group *blockGroup) bool { return includesSettled || group.unsettledCount > 0 })
	for _, number := range rotateGroups(numbers, cluster.MixBits(uint64(time.Now().UnixNano()/int64(rotationPeriod)))%cluster.GroupCount) {
		// Only the groups that share a target with a changed node are checked again.
		hash := p.layout.getGroup(object.BlockID{Random: number}).hash
		if index.hasShards(number) {
			// A stripe has so many targets that any change is likely to concern it.
			hash = p.result.layout
		}
		first, hasUnsettled := index.setPlacement(number, hash, isFull)
		if !hasUnsettled || ctx.Err() != nil {
			continue
		}
		for page := range index.iteratePages(number, first) {
			blockCount := sort.Search(len(page), func(position int) bool { return stripe.IsShard(page[position].ID) })
			p.addPage(ctx, page[:blockCount])
			p.addShards(ctx, page[blockCount:])
		}
	}
	for len(p.surveys) > 0 {
		p.flushSurveys(ctx)
	}
	for len(p.stripeSurveys) > 0 {
		p.flushStripeSurveys(ctx)
	}
	p.offers.flush(ctx)
	p.flushDrops(ctx)
}

// addPage starts a survey of each run of unsettled blocks in page.
func (p *pass) addPage(ctx context.Context, page []localBlock) {
	for len(page) > 0 {
		count := slices.IndexFunc(page, func(block localBlock) bool {
			_, isRecent := p.recent[block.ID]
			return isRecent || block.hasFlag(flagSettled|flagDamaged)
		})
		if count < 0 {
			count = len(page)
		}
		if count >= minRangeLength {
			p.surveys = append(p.surveys, &survey{BlockInfo: page[0].getInfo(), blockRange: newBlockRange(page[:count]), blockCount: count})
		} else {
			count = 1
			p.addBlock(page[0])
		}
		page = page[count:]
		for len(p.surveys) >= maxCheckLength {
			p.flushSurveys(ctx)
		}
	}
}

func (p *pass) addBlock(block localBlock) {
	if block.hasFlag(flagSettled) {
		return
	}
	info, isTarget := block.getInfo(), p.layout.isTarget(block.ID, p.store.config.Self)
	storedAt, isRecent := p.recent[block.ID]
	if block.isDamaged() {
		p.store.repairs.addBlock(repair{info, true}, urgencyRestore)
		p.damagedCount++
	}
	switch {
	case isRecent:
		p.result.unsettledCount++
		p.result.isWaitingForLive = true
		if storedAt.Before(p.result.layoutSeenAt) {
			p.result.unassessedCount++
		}
		return
	case !block.isDamaged():
	case p.damagedCount > maxCheckLength:
		// Each damaged copy costs a read, and has its repair already.
		p.result.unsettledCount++
		p.result.underReplicatedCount++
		p.result.isWaitingForLive = true
		return
	case !isTarget:
		// The length in its name may be one that no target can have.
		if checked, _, err := p.store.devices.checkLength(block.ID); err == nil {
			info = checked
		}
	}
	if stripe.IsShard(block.ID) {
		p.addStripeSurvey(newSurvey(info))
	} else {
		p.surveys = append(p.surveys, newSurvey(info))
	}
}

// flushSurveys completes up to maxCheckLength surveys. One of a range that is mixed adds one for each of its blocks.
func (p *pass) flushSurveys(ctx context.Context) {
	surveys := p.surveys[:min(len(p.surveys), maxCheckLength)]
	p.surveys = slices.Clone(p.surveys[len(surveys):])
	p.store.runSurveys(ctx, p.layout, surveys, false)
	for _, answers := range surveys {
		if !answers.isMixed {
			p.assessSurvey(ctx, answers)
			continue
		}
		for _, block := range p.store.devices.index.listRange(answers.blockRange) {
			p.addBlock(block)
		}
		for len(p.surveys) >= maxCheckLength {
			p.flushSurveys(ctx)
		}
	}
}

// listBlocks returns the entries that answers is about and that still exist.
func (p *pass) listBlocks(answers *survey) []localBlock {
	if answers.blockCount == 1 {
		return p.store.devices.index.listRange(blockRange{first: answers.ID, last: answers.ID})
	}
	return p.store.devices.index.listRange(answers.blockRange)
}

// assessSurvey settles the surveyed blocks, or counts them and starts their repairs or drops.
func (p *pass) assessSurvey(ctx context.Context, answers *survey) {
	s, result, count := p.store, &p.result, int64(answers.blockCount)
	isTarget := p.layout.isTarget(answers.ID, s.config.Self)
	if isTarget && len(answers.refusers) == 0 && p.layout.isComplete(answers) {
		p.settleSurvey(answers)
		return
	}
	if _, found := s.devices.index.getBlock(answers.ID); !found && count == 1 {
		return
	}
	plan := p.layout.planRepair(answers, p.self)
	result.unsettledCount += count
	if plan.urgency != urgencyMove {
		result.underReplicatedCount += count
	}
	if plan.isDeferred {
		result.deferredCount += count
	}
	if !isTarget {
		result.misplacedCount += count
	}
	for _, target := range answers.targets {
		isDeferred := plan.isDeferred && !slices.ContainsFunc(plan.steps, func(step repairStep) bool { return step.node == target })
		result.isWaitingForLive = result.isWaitingForLive || s.peers.IsLive(target) && answers.isMissingOn(target) && !isDeferred
	}
	p.offerBlocks(ctx, answers, plan)
	if p.layout.isSurplus(answers, s.config.Self) {
		p.addDroppable(ctx, answers)
	}
}

func (p *pass) settleSurvey(answers *survey) {
	if answers.blockCount == 1 {
		answers.blockRange = newBlockRange([]localBlock{{ID: answers.ID, Length: answers.Length}})
	}
	p.store.devices.index.settleRange(answers.blockRange)
}

func (p *pass) addDroppable(ctx context.Context, answers *survey) {
	if p.dropTime >= maxPassWorkTime {
		p.result.isWaitingForLive = true
		return
	}
	for _, block := range p.listBlocks(answers) {
		p.droppable = append(p.droppable, block.ID)
	}
	if len(p.droppable) >= maxParallelDrops*maxDiskBatchLength {
		p.flushDrops(ctx)
	}
}

func (p *pass) offerBlocks(ctx context.Context, answers *survey, plan repairPlan) {
	if !p.offers.hasRoom(plan) || p.offerTimes[plan.urgency] >= maxPassWorkTime {
		return
	}
	start := time.Now()
	for _, block := range p.listBlocks(answers) {
		if block.isDamaged() && plan.urgency == urgencyLastCopy {
			p.store.repairs.addBlock(repair{block.getInfo(), true}, plan.urgency)
		}
		if checked, isWhole, _ := p.store.devices.checkLength(block.ID); isWhole {
			p.offers.addBlock(checked, plan)
		} else if block.isDamaged() {
			p.result.hasUnofferedDamage = true
		}
	}
	if p.offers.length >= maxCheckLength {
		p.offers.flush(ctx)
	}
	p.offerTimes[plan.urgency] += time.Since(start)
}

// flushDrops has the targets verify their copies of the droppable blocks, and drops those that they confirm.
func (p *pass) flushDrops(ctx context.Context) {
	for ids := range slices.Chunk(p.droppable, maxParallelDrops*maxDiskBatchLength) {
		start, droppedCounts := time.Now(), [maxParallelDrops]int{}
		var drops sync.WaitGroup
		for index, batch := range slices.Collect(slices.Chunk(ids, maxDiskBatchLength)) {
			if p.dropTime < maxPassWorkTime {
				drops.Go(func() { droppedCounts[index] = p.store.dropSurplusCopies(ctx, newLayout(p.layout.m), batch) })
			}
		}
		drops.Wait()
		p.dropTime += time.Since(start)
		keptCount := len(ids)
		for _, count := range droppedCounts {
			keptCount -= count
			p.result.unsettledCount -= int64(count)
			p.result.misplacedCount -= int64(count)
		}
		p.result.isWaitingForLive = p.result.isWaitingForLive || keptCount > 0
	}
	p.droppable = nil
}

// dropSurplusCopies returns the number of the blocks ids that it has dropped.
func (s *Store) dropSurplusCopies(ctx context.Context, layout *Layout, ids []object.BlockID) (droppedCount int) {
	var surveys []*survey
	var shards []object.BlockID
	for _, id := range ids {
		if stripe.IsShard(id) {
			shards = append(shards, id)
		} else if checked, _, err := s.devices.checkLength(id); err == nil {
			// The targets must hold every byte that the local copy could supply.
			surveys = append(surveys, newSurvey(checked))
		}
	}
	s.runSurveys(ctx, layout, surveys, true)
	for _, answers := range surveys {
		if layout.isSurplus(answers, s.config.Self) && s.dropCopy(layout, answers.ID) {
			droppedCount++
		}
	}
	return droppedCount + s.dropSurplusShards(ctx, layout, shards)
}

// dropCopy deletes the local copy of a block that this node is no target
// of, after every target has verified its own copy under the same map version (I1).
//
// Two nodes must not each drop a copy on the strength of the other's. A node
// drops only while layout.m is its newest map, and confirms under a newer map only
// after such a drop has left the index (dropMutex). Take the highest version under which a copy
// was dropped: its targets confirmed their copies and cannot have dropped them. A
// substitute that confirmed can drop under that version only once all targets have.
func (s *Store) dropCopy(layout *Layout, id object.BlockID) bool {
	isDropped, err := s.devices.deleteBlockIf(id, func(removeEntry func()) {
		s.dropMutex.Lock()
		defer s.dropMutex.Unlock()
		if s.config.Cluster.GetMap().Version == layout.m.Version {
			removeEntry()
			s.droppedCount.Add(1)
		}
	})
	if err != nil {
		s.config.Logger.Warn("dropping a surplus copy failed", "error", err)
	}
	return isDropped
}
