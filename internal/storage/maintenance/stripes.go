package maintenance

import (
	"cmp"
	"maps"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// ownedStripe sums what a round has learned of the shards of a stripe. They share a placement group, and so an owner.
type ownedStripe struct {
	id stripe.ID
	// referenced holds the shards with liveBytes, intact those with a holder, and reported also those with only damaged copies.
	referenced, intact, reported stripe.Set
	// liveBytes is the sum of getUsedBytes.
	liveBytes int64
}

// listStripes returns the stripes of which the round has a shard or a reference.
func (r *round) listStripes() []*ownedStripe {
	r.mutex.Lock()
	hasShards := r.table.hasShards
	r.mutex.Unlock()
	if !hasShards {
		return nil
	}
	stripes := make(map[stripe.ID]*ownedStripe)
	r.visitEntries(func(shard object.BlockID, block *ownedBlock) {
		if !stripe.IsShard(shard) {
			return
		}
		id, index := stripe.SplitID(shard)
		if stripes[id] == nil {
			stripes[id] = &ownedStripe{id: id}
		}
		if block.liveBytes > 0 {
			stripes[id].referenced |= stripe.NewSet(index)
			stripes[id].liveBytes += int64(min(block.liveBytes, uint32(id.GetShardLength())))
		}
		if block.holderCount > 0 {
			stripes[id].intact |= stripe.NewSet(index)
		}
		if block.holderCount > 0 || len(r.table.damagedHolders[shard]) > 0 {
			stripes[id].reported |= stripe.NewSet(index)
		}
	})
	return slices.Collect(maps.Values(stripes))
}

// isGarbage is that of a block for the whole stripe, since each shard protects the others.
func (o *ownedStripe) isGarbage(timestamp object.Timestamp) bool {
	return o.referenced == 0 && o.id.GetShard(0).Deadline < timestamp
}

// listGarbageStripes returns the stripes that stepSweep deletes.
func (r *round) listGarbageStripes(timestamp object.Timestamp, holds *BlockPin) map[stripe.ID]bool {
	garbage := make(map[stripe.ID]bool)
	for _, owned := range r.listStripes() {
		isGarbage := owned.isGarbage(timestamp)
		for index := range owned.id.GetDataShards().Iterate() {
			isGarbage = isGarbage && !holds.keepsBlock(owned.id.GetShard(index))
		}
		if isGarbage {
			garbage[owned.id] = true
		}
	}
	return garbage
}

// listLiveShards returns those of the shards of stripe id that are referenced.
func (r *round) listLiveShards(id stripe.ID, shards stripe.Set) (blocks []sparseBlock) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range shards.Iterate() {
		if block := r.table.blocks[id.GetShard(index)]; block.liveBytes > 0 {
			blocks = append(blocks, sparseBlock{blockstore.BlockInfo{ID: id.GetShard(index)}, int64(block.liveBytes), block.partitions})
		}
	}
	return blocks
}

// stripeCollection is what a collection is going to do with an owner's stripes.
type stripeCollection struct {
	garbageCount, liveBytes int64
	// partlyLive has an entry for each stripe with unreferenced bytes, named by its first shard.
	partlyLive []sparseBlock
	// unrepairable holds the readable shards of the stripes that repair cannot make durable.
	unrepairable []sparseBlock
}

// planStripeCollection takes the round's timestamp.
func (r *round) planStripeCollection(m *cluster.Map, timestamp object.Timestamp) (plan stripeCollection) {
	fits := map[stripe.Code]bool{stripe.Narrow: stripe.Narrow.Fits(m), stripe.Wide: stripe.Wide.Fits(m)}
	for _, owned := range r.listStripes() {
		code, first := owned.id.GetCode(), owned.id.GetShard(0)
		plan.liveBytes += owned.liveBytes
		switch recoverable := code.GetRecoverable(owned.intact); {
		case owned.isGarbage(timestamp):
			plan.garbageCount++
		case !fits[code] || recoverable != code.GetAll():
			plan.unrepairable = append(plan.unrepairable, r.listLiveShards(owned.id, recoverable&owned.referenced)...)
		case first.Deadline < timestamp:
			// The padding is no waste, or a short stripe would be rewritten for ever. Shared bytes count as compaction would store them.
			candidate := sparseBlock{BlockInfo: blockstore.BlockInfo{ID: first, Length: uint32(owned.id.GetMinDataLength())}}
			for _, shard := range r.listLiveShards(owned.id, owned.referenced) {
				candidate.liveBytes += shard.liveBytes
			}
			if candidate.liveBytes < int64(candidate.Length) {
				plan.partlyLive = append(plan.partlyLive, candidate)
			}
		}
	}
	return plan
}

// expandStripes replaces each stripe among candidates by its referenced shards.
func (r *round) expandStripes(candidates []sparseBlock) (blocks []sparseBlock) {
	for _, candidate := range candidates {
		if stripe.IsShard(candidate.ID) {
			id, _ := stripe.SplitID(candidate.ID)
			blocks = append(blocks, r.listLiveShards(id, id.GetDataShards())...)
		} else {
			blocks = append(blocks, candidate)
		}
	}
	return blocks
}

// degradedStripe is a referenced stripe whose reported shards do not satisfy I1.
type degradedStripe struct {
	*ownedStripe
	key     string
	holders stripe.Holders
}

// countStripe adds a stripe to report, and returns it unless its reported shards satisfy I1 or nothing refers to it.
func (r *round) countStripe(m *cluster.Map, owned *ownedStripe, report *CheckReport) *degradedStripe {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	code, result, damagedCount := owned.id.GetCode(), degradedStripe{ownedStripe: owned}, 0
	for index := range code.GetAll().Iterate() {
		shard := owned.id.GetShard(index)
		result.key, result.holders[index] = cmp.Or(result.key, r.table.keys[shard]), getNodes(m, r.table.listHolders(shard))
		damagedCount += len(r.table.damagedHolders[shard])
		report.DiskBytes += int64(owned.id.GetShardLength() * (len(r.table.listHolders(shard)) + len(r.table.damagedHolders[shard])))
	}
	if owned.referenced == 0 {
		report.UnreferencedBlocks++
		return nil
	}
	report.ReferencedBlocks++
	report.Stripes++
	report.LiveBytes += owned.liveBytes
	report.CodedBytes += owned.liveBytes
	report.DamagedCopies += int64(damagedCount)
	if code.IsDurable(&result.holders) {
		return nil
	}
	return &result
}

// checkOwnedStripes adds the stripes to reply. Each counts as one block, except that each referenced shard that cannot be decoded is missing.
func (s *Service) checkOwnedStripes(r *round, m *cluster.Map, repairs bool, reply *stepReply) {
	for stripes := range slices.Chunk(r.listStripes(), maxDeliveryLength) {
		var degraded []*degradedStripe
		var ids []stripe.ID
		for _, owned := range stripes {
			if next := r.countStripe(m, owned, &reply.Check); next != nil {
				degraded, ids = append(degraded, next), append(ids, owned.id)
			}
		}
		// A shard that moved while the nodes reported may have been missed at both ends.
		for number, holders := range s.config.Blocks.FindShardHolders(r.ctx, m, ids, repairs) {
			next, code := degraded[number], ids[number].GetCode()
			for index := range holders {
				next.holders[index] = mergeNodes(next.holders[index], holders[index])
			}
			missing := next.referenced &^ code.GetRecoverable(next.holders.GetAvailable())
			for index := range missing.Iterate() {
				r.markWithoutCopy(next.id.GetShard(index))
				reply.NeedsRecheck = true
			}
			if missing == 0 && !code.IsDurable(&next.holders) {
				block := degradedBlock{blockstore.BlockInfo{ID: next.id.GetShard(0)}, next.key, mergeNodes(nil, slices.Concat(next.holders[:]...))}
				reply.Check.UnderReplicatedBlocks++
				reply.Check.addProblem(block.getProblem())
			}
		}
	}
}
