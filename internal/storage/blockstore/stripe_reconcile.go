package blockstore

import (
	"context"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// maxStripeSurveys keeps a request within maxCheckLength, although one node may be asked for a whole row of each stripe.
const maxStripeSurveys = 256

// addShards starts a survey of the stripes of each run of unsettled shards of one kind.
func (p *pass) addShards(ctx context.Context, shards []localBlock) {
	for len(shards) > 0 {
		count := slices.IndexFunc(shards, func(shard localBlock) bool {
			id, _ := stripe.SplitID(shard.ID)
			_, isRecent := p.recent[shard.ID]
			_, isUpload := p.uploads[shard.ID]
			return isRecent || isUpload || shard.hasFlag(flagSettled|flagDamaged) ||
				stripe.GetKind(shard.ID) != stripe.GetKind(shards[0].ID) || int(shard.Length) != id.GetShardLength()
		})
		if count < 0 {
			count = len(shards)
		}
		if count >= minRangeLength {
			p.addStripeSurvey(&survey{BlockInfo: shards[0].getInfo(), blockRange: newBlockRange(shards[:count]), blockCount: count})
		} else {
			count = 1
			p.addBlock(shards[0])
		}
		shards = shards[count:]
		for len(p.stripeSurveys) >= maxStripeSurveys {
			p.flushStripeSurveys(ctx)
		}
	}
}

// addStripeSurvey takes the survey of this node's shard, or of a range of them.
func (p *pass) addStripeSurvey(own *survey) {
	id, index := stripe.SplitID(own.ID)
	answers := newStripeSurvey(own, id.GetCode().GetAll())
	answers.setHolder(p.layout, p.self, p.store.devices.index.hasWholeBlock(answers.shards[index].BlockInfo))
	p.stripeSurveys = append(p.stripeSurveys, answers)
}

// flushStripeSurveys completes up to maxStripeSurveys surveys. One of a range that is mixed adds one for each of its stripes.
func (p *pass) flushStripeSurveys(ctx context.Context) {
	stripes := p.stripeSurveys[:min(len(p.stripeSurveys), maxStripeSurveys)]
	p.stripeSurveys = slices.Clone(p.stripeSurveys[len(stripes):])
	p.store.runSurveys(ctx, p.layout, listShardSurveys(stripes), false)
	for _, answers := range stripes {
		if !answers.isMixed() {
			p.assessStripeSurvey(ctx, answers)
			continue
		}
		for _, shard := range p.listBlocks(answers.shards[answers.own]) {
			p.addBlock(shard)
		}
		for len(p.stripeSurveys) >= maxStripeSurveys {
			p.flushStripeSurveys(ctx)
		}
	}
}

// assessStripeSurvey settles the surveyed shards, or counts them and starts the repairs of their stripes, or their drops.
func (p *pass) assessStripeSurvey(ctx context.Context, answers *stripeSurvey) {
	own, result := answers.shards[answers.own], &p.result
	plan, isTarget := p.layout.planStripeRepair(answers), p.layout.isTarget(own.ID, p.store.config.Self)
	// Compaction replaces a stripe that has become too wide for a site.
	isTooWide := !answers.id.GetCode().Fits(p.layout.m)
	if isTarget && plan.isComplete && !isTooWide {
		p.settleSurvey(own)
		return
	}
	shards := p.listBlocks(own)
	count := int64(len(shards))
	if count == 0 {
		return
	}
	result.unsettledCount += count
	// Unless the map has changed since, the encoder is still writing the others. It verifies them all before anything refers to one.
	if receivedAt, isUpload := p.uploads[own.ID]; isUpload && !plan.isComplete && receivedAt.After(result.layoutSeenAt) {
		result.isWaitingForLive = true
		return
	}
	if !plan.isDurable && !plan.isOrphaned {
		result.underReplicatedCount += count
	}
	if plan.isDeferred {
		result.deferredCount += count
	}
	if !isTarget {
		result.misplacedCount += count
	}
	result.needsCollection = result.needsCollection || isTooWide || !plan.isDecodable
	result.isWaitingForLive = result.isWaitingForLive || plan.isWaitingForLive
	if slices.ContainsFunc(plan.repairs[:], p.offers.hasRoom) {
		for _, shard := range shards {
			id, _ := stripe.SplitID(shard.ID)
			p.offers.addStripe(id, &plan)
		}
	}
	if p.offers.length >= maxCheckLength {
		p.offers.flush(ctx)
	}
	if p.layout.isShardSurplus(answers) {
		p.addDroppable(ctx, own)
	}
}

func (q *offerQueue) addStripe(id stripe.ID, plan *stripePlan) {
	for index := range id.GetCode().GetAll().Iterate() {
		q.addBlock(getShardInfo(id, index), plan.repairs[index])
	}
}

// dropSurplusShards returns the number of the shards ids that it has dropped. The argument of dropCopy
// holds for a row: under the highest map version of any drop, distinct targets have confirmed all its shards.
func (s *Store) dropSurplusShards(ctx context.Context, layout *Layout, ids []object.BlockID) (droppedCount int) {
	var rows []*stripeSurvey
	var replacements []*survey
	for _, shard := range ids {
		id, index := stripe.SplitID(shard)
		replacement := newSurvey(getShardInfo(id, index))
		row := newStripeSurvey(replacement, id.GetCode().GetRow(index.GetSite()))
		row.holder = layout.m.GetNode(s.config.Self)
		rows, replacements = append(rows, row), append(replacements, replacement)
	}
	s.runSurveys(ctx, layout, listShardSurveys(rows), false)
	s.runSurveys(ctx, layout, replacements, true)
	for number, row := range rows {
		hasOtherMap := slices.ContainsFunc(listShardSurveys(rows[number:][:1]), func(answers *survey) bool { return answers.hasOtherMap })
		if !hasOtherMap && layout.isShardSurplus(row) && len(replacements[number].holders) > 0 && s.dropCopy(layout, ids[number]) {
			droppedCount++
		}
	}
	return droppedCount
}

// FindShardHolders is FindHolders for the shards of stripes, without options.Verify.
func (s *Store) FindShardHolders(ctx context.Context, m *cluster.Map, stripes []stripe.ID, repairs bool) (holders []stripe.Holders) {
	layout, offers := newLayout(m), newOfferQueue(s)
	for batch := range slices.Chunk(stripes, maxStripeSurveys) {
		var surveys []*stripeSurvey
		for _, id := range batch {
			surveys = append(surveys, newStripeSurvey(newSurvey(getShardInfo(id, 0)), id.GetCode().GetAll()))
		}
		s.runSurveys(ctx, layout, listShardSurveys(surveys), false)
		for _, answers := range surveys {
			holders = append(holders, answers.getHolders())
			if repairs {
				plan := layout.planStripeRepair(answers)
				offers.addStripe(answers.id, &plan)
			}
		}
		offers.flush(ctx)
	}
	return holders
}
