package maintenance

import (
	"context"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

// endRestorations returns once no file that was removed before the round's scan can be restored.
func (c *coordinator) endRestorations(ctx context.Context) error {
	metadata := c.service.config.Metadata
	now, err := metadata.AdvanceSnapshot(ctx)
	if err != nil || now > c.plan.Timestamp.Add(object.RemovalRetention) {
		return err
	}
	transaction := &object.Transaction{
		ID: object.NewTransactionID(), Deadline: now.Add(object.RemovalRetention), WallTime: time.Now().UnixNano(),
		Mutations: []object.Mutation{{Kind: object.Put, Key: object.SweepKey}},
	}
	outcome, err := metadata.Submit(ctx, transaction)
	if err != nil {
		return err
	}
	return outcome.GetError(transaction)
}

// markRestoredFiles adds the references of the files under object.RemovedPrefix. The round's
// scan has missed one that was removed before it, and restored for a descriptor afterwards.
func (c *coordinator) markRestoredFiles(ctx context.Context) error {
	err := c.endRestorations(ctx)
	if err != nil {
		return err
	}
	references := c.service.newShuffle(&stepRequest{roundPlan: c.plan, Step: stepMark})
	markPage := func(page []object.KeyedRecord) error {
		return visitStoredExtents(page, func(_ *object.KeyedRecord, _ int64, extent *object.Extent) {
			if c.plan.Shard.Contains(extent.Block) {
				references.add(ctx, blockEntry{id: extent.Block, byteCount: extent.Length})
			}
		})
	}
	_, err = c.service.config.Metadata.Scan(ctx, object.RemovedPrefix, markPage)
	if err == nil {
		// A snapshot may keep such a file that was deleted before that scan.
		_, err = c.service.config.Metadata.Scan(ctx, object.GetRetainedPrefix(object.RemovedPrefix), markPage)
	}
	failedOwners := references.flush(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, owner := range failedOwners {
		c.failures[owner] = errMissedDelivery
	}
	return err
}
