package maintenance

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// isFailedUpload reports whether a block is unreferenced, has no intact copy, and
// has too few damaged ones to have been acknowledged. If its writer did get an
// acknowledgement, the copies that count are on nodes that did not report.
func (t *blockTable) isFailedUpload(id object.BlockID, block *ownedBlock) bool {
	return block.liveBytes == 0 && block.holderCount == 0 && len(t.damagedHolders[id]) < cluster.SiteCount
}

// isFailedUpload is that of a block for the whole stripe, since nothing refers to a parity shard.
// It also holds for the stripe that a shard's file seems to belong to if the ID in its name is damaged.
func (o *ownedStripe) isFailedUpload() bool {
	return o.referenced == 0 && o.intact == 0 && o.reported.Count() < cluster.SiteCount
}

// discardFailedUploads runs stepDiscard.
func (s *Service) discardFailedUploads(r *round) (CollectReport, error) {
	isFailedStripe := make(map[stripe.ID]bool)
	for _, owned := range r.listStripes() {
		if owned.isFailedUpload() {
			isFailedStripe[owned.id] = true
		}
	}
	return s.deleteBlocks(r, isFailedStripe, r.table.isFailedUpload)
}

// runDiscarder looks for references when a local copy cannot be repaired. The only
// copy of a failed upload would otherwise count against redundancy until its
// deadline has passed and a collection has run.
func (s *Service) runDiscarder(ctx context.Context) {
	for {
		select {
		case <-s.config.Blocks.GetUnrepairableSignal():
		case <-ctx.Done():
			return
		}
		for isDone, delay := false, s.config.Tuning.CollectInterval/forcedScanFactor; !isDone; delay = min(2*delay, forcedScanFactor*s.config.Tuning.CollectInterval) {
			start := time.Now()
			isDone = s.runRounds(ctx, purposeDiscard, blockstore.CheckOptions{}, func(c *coordinator) error {
				c.runOnOwners(ctx, stepDiscard, func(*stepReply) {})
				return c.getOwnerError()
			}) == nil
			if clock.Sleep(ctx, max(delay, time.Since(start))) != nil {
				return
			}
		}
	}
}
