package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
	"tierstore.example/tierstore/internal/storage/stripe"
)

const (
	// maxReplicatedSize is the size of the largest object that is never encoded. The latency targets cover those.
	maxReplicatedSize = 64 << 10
	// A stripe has more than minStripeBytes, or the padding of its shards' files would cost more than replicas.
	minStripeBytes = 64 << 10
	// A stripe is closed at maxStripeRewrites, and a block with more than maxBlockRewrites references stays
	// replicated, so that the relayouts commit before the stripe's deadline.
	maxStripeRewrites, maxBlockRewrites = 1 << 13, 1 << 16
	// stripeLifetime is the log time from the start of a stripe's write to its deadline.
	stripeLifetime = blockstore.StripeWriteTimeout + packLifetime
	// Each stripe has other targets, so a partition's encoding ends only after maxStripeFailures in a row.
	maxStripeFailures = 3
)

// encodingPlan holds the coordinator's decisions on erasure coding. Its Code is zero in a round that encodes nothing.
type encodingPlan struct {
	Code stripe.Code
	// Bytes are cold if their object's version or their block's deadline is at most ColdBefore.
	ColdBefore   object.Timestamp
	MiBPerSecond int
	// PartitionBytes bounds the bytes that the round encodes in each partition.
	PartitionBytes int64
}

// temperatureSet has a bit for each kind of reference to a block.
type temperatureSet uint8

const (
	hasColdReference temperatureSet = 1 << iota
	hasHotReference
)

// getTemperature classifies a stored extent of record.
func (p *encodingPlan) getTemperature(record *object.Record, extent *object.Extent) temperatureSet {
	// An extent that crosses the end of a shard becomes two, for which the record needs room.
	if p.Code != 0 && record.Size > maxReplicatedSize && len(record.Value) <= maxToleratedExtentCount &&
		min(record.Version, extent.Block.Deadline) <= p.ColdBefore && !stripe.IsShard(extent.Block) {
		return hasColdReference
	}
	return hasHotReference
}

// isEncodable reports whether encoding the block's cold references saves space. A partition stores bytes
// that its records share once, but bytes that others or hot records share too would be stored again.
func (b *ownedBlock) isEncodable() bool {
	isShared := b.liveBytes > b.length
	return b.holderCount > 0 && b.temperatures&hasColdReference != 0 &&
		(!isShared || b.temperatures == hasColdReference && bits.OnesCount64(b.partitions) == 1)
}

// selectOldestBlocks sorts candidates by deadline, and returns the first ones until their live bytes reach maxBytes.
// Blocks that were written together then share a stripe, and tend to be deleted together.
func selectOldestBlocks(candidates []sparseBlock, maxBytes int64) []sparseBlock {
	slices.SortFunc(candidates, func(a, b sparseBlock) int { return cmp.Compare(a.ID.Deadline, b.ID.Deadline) })
	count := 0
	for ; count < len(candidates) && maxBytes > 0; count++ {
		maxBytes -= candidates[count].liveBytes
	}
	return candidates[:count]
}

// getEncodingProblem says why erasure coding, although it is on, writes no stripes. It is empty otherwise.
func (s *Service) getEncodingProblem() string {
	if m := s.config.Cluster.GetMap(); s.config.Tuning.ErasureCoding && m.Version > 0 {
		if _, err := stripe.SelectCode(m); err != nil {
			return err.Error()
		}
	}
	return ""
}

// planEncoding decides, at the start of a collection, whether it encodes.
func (c *coordinator) planEncoding() (plan encodingPlan) {
	config := &c.service.config
	if !config.Tuning.ErasureCoding || c.plan.Round.Purpose != purposeCollect {
		return plan
	}
	if code, err := stripe.SelectCode(c.m); err == nil {
		plan = encodingPlan{Code: code, ColdBefore: c.plan.Timestamp.Add(-config.Tuning.EncodeAge), MiBPerSecond: config.Tuning.EncodeMiBPerSecond}
	}
	return plan
}

// isEncodingDue reports whether a collection should start for the sake of encoding, elapsed after the one with report last.
func (s *Service) isEncodingDue(last *CollectReport, elapsed time.Duration) bool {
	tuning := &s.config.Tuning
	return tuning.ErasureCoding && (last.EncodedBytes > 0 || elapsed >= tuning.EncodeAge/2) && s.getEncodingProblem() == ""
}

// encodePartition copies a partition's cold extents in the blocks that their owners have chosen into new stripes.
func (s *Service) encodePartition(r *round, request *stepRequest) (report CollectReport, err error) {
	plan := &request.Encoding
	if plan.Code != stripe.Narrow && plan.Code != stripe.Wide {
		return report, fmt.Errorf("encode with unknown code %d: %w", plan.Code, object.ErrInvalid)
	}
	r.mutex.Lock()
	queue := r.getQueue(stepEncode, request.Partition.Index)
	slices.SortFunc(queue.blocks, func(a, b queuedBlock) int { return cmp.Compare(a.id.Deadline, b.id.Deadline) })
	selected := queue.selectBlocks(plan.PartitionBytes)
	r.mutex.Unlock()
	if len(selected) == 0 {
		return report, nil
	}
	reads, err := s.findColdRanges(r.ctx, request, selected)
	if err != nil {
		return report, err
	}
	limiter := rate.NewLimiter(rate.Limit(plan.MiBPerSecond<<20), blockstore.MaxBlockSize)
	for failureCount := 0; failureCount < maxStripeFailures; {
		count, length := measureStripe(reads, plan.Code)
		if length <= minStripeBytes && count == len(reads) {
			break
		}
		byteCount, stripeErr := s.encodeStripe(r.ctx, plan.Code, reads[:count], length, limiter)
		report.EncodedBytes, reads, err = report.EncodedBytes+byteCount, reads[count:], cmp.Or(err, stripeErr)
		if failureCount++; byteCount > 0 {
			failureCount = 0
		}
	}
	return report, err
}

// findColdRanges returns the ranges of the selected blocks that cold extents refer to, oldest block first. Each range has
// all its references in the partition, such as those of snapshots, so a block whose references exceed a limit is left out.
func (s *Service) findColdRanges(ctx context.Context, request *stepRequest, selected map[object.BlockID]struct{}) (reads []compactionRead, _ error) {
	timestamp, err := s.config.Metadata.AdvanceSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	batch, extentCount := make(map[object.BlockID][]rewrite), 0
	err = s.scanExtents(ctx, purposeCollect, request.Partition, timestamp, func(entry *object.KeyedRecord, offset int64, extent *object.Extent) {
		_, isSelected := selected[extent.Block]
		switch rewrites := batch[extent.Block]; {
		case !isSelected || request.Encoding.getTemperature(entry.Record, extent) != hasColdReference:
		case extentCount >= s.config.Tuning.CompactionBatchLength || len(rewrites) == maxBlockRewrites:
			extentCount -= len(rewrites)
			delete(batch, extent.Block)
			delete(selected, extent.Block)
		default:
			batch[extent.Block] = append(rewrites, rewrite{entry.Key, offset, object.Value{*extent}})
			extentCount++
		}
	})
	for _, block := range slices.SortedFunc(maps.Keys(batch), func(a, b object.BlockID) int { return cmp.Compare(a.Deadline, b.Deadline) }) {
		reads = appendReads(reads, batch[block], 0)
	}
	return reads, err
}

// measureStripe returns the number of the first reads that form the next stripe, and their bytes.
func measureStripe(reads []compactionRead, code stripe.Code) (count int, length int64) {
	for rewriteCount := 0; count < len(reads) && (rewriteCount < maxStripeRewrites || length <= minStripeBytes); count++ {
		if length+reads[count].extent.Length > int64(code.GetCapacity()) {
			break
		}
		length, rewriteCount = length+reads[count].extent.Length, rewriteCount+len(reads[count].rewrites)
	}
	return count, length
}

// encodeStripe writes the ranges of reads, which have length bytes, as one stripe, and then moves their
// references to it. It returns the bytes that it has committed. It omits a range that cannot be read.
func (s *Service) encodeStripe(ctx context.Context, code stripe.Code, reads []compactionRead, length int64, limiter *rate.Limiter) (_ int64, readErr error) {
	select {
	case s.stripeSlot <- struct{}{}:
		defer func() { <-s.stripeSlot }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	data := make([]byte, 0, length+int64(code.GetDataShardCount()*stripe.LengthUnit))
	var included []compactionRead
	for len(reads) > 0 && ctx.Err() == nil {
		contents, err := s.readFirstRanges(ctx, reads, limiter)
		for index, content := range contents {
			if content != nil {
				data, included = append(data, content...), append(included, reads[index])
			}
		}
		reads, readErr = reads[len(contents):], cmp.Or(readErr, err)
	}
	if len(data) <= minStripeBytes {
		return 0, cmp.Or(readErr, ctx.Err())
	}
	id, err := s.config.Blocks.WriteStripe(ctx, code, data, s.config.Metadata.GetLogTime().Add(stripeLifetime))
	if err != nil {
		return 0, errors.Join(readErr, err)
	}
	if err := s.submitRelayouts(ctx, planRelayouts(id, included), pacedRewriteCount); err != nil {
		return 0, errors.Join(readErr, fmt.Errorf("commit stripe %v: %w", id, err))
	}
	s.encodedBytes.Add(int64(len(data)))
	return int64(len(data)), readErr
}

// planRelayouts returns the mutations that move the rewrites of reads to stripe id, whose data is their ranges in order.
func planRelayouts(id stripe.ID, reads []compactionRead) (mutations []object.Mutation) {
	var start int64
	for _, read := range reads {
		for _, next := range read.rewrites {
			source := &next.source[0]
			value := id.GetExtents(start+source.Offset-read.extent.Offset, source.Length)
			for index := range value {
				value[index].Fields = source.Fields
			}
			mutations = append(mutations, next.getRelayout(value))
		}
		start += read.extent.Length
	}
	return mutations
}
