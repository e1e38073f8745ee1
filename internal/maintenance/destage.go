package maintenance

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/clock"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
)

const (
	// A destager polls at the shorter interval while its partition grows by
	// minBusyInflow bytes per second.
	destagePollInterval = 100 * time.Millisecond
	destageIdleInterval = 400 * time.Millisecond
	minBusyInflow       = 1 << 10
	inlinePageSize      = 1 << 20
	// Destaging by pressure starts above highWatermark percent of the budget and
	// aims for lowWatermark percent.
	highWatermark, lowWatermark = 90, 75
	// Both watermarks fall by the bytes that are written in destageLatency, at most
	// by maxReserve percent, so that a steady inflow stays within the budget.
	destageLatency = 500 * time.Millisecond
	maxReserve     = 50
	// minDestageSize is the size below which a value takes about as much space as a
	// reference to it. It is destaged only when its partition is over budget.
	minDestageSize = 64
)

// runDestagers keeps a destager running for each partition that the map assigns to this node.
func (s *Service) runDestagers(ctx context.Context) {
	running := make(map[cluster.Partition]context.CancelFunc)
	for clock.Sleep(ctx, destageIdleInterval) == nil {
		m := s.config.Cluster.GetMap()
		if node := m.GetNode(s.config.Self); node != nil && !node.Metadata {
			return
		}
		isAssigned := func(partition cluster.Partition) bool {
			return partition.Count == len(m.Partitions) && selectAvailable(m, m.Partitions[partition.Index], partition.Index) == s.config.Self
		}
		for partition, stop := range running {
			if !isAssigned(partition) {
				stop()
				delete(running, partition)
			}
		}
		for index := range m.Partitions {
			if partition := m.GetPartition(index); running[partition] == nil && isAssigned(partition) {
				destagerCtx, stop := context.WithCancel(ctx)
				running[partition] = stop
				d := &destager{service: s, partition: index, lastAgePass: time.Now()}
				s.background.Go(func() { d.run(destagerCtx) })
			}
		}
	}
}

// destager moves the inline bytes of one partition to the block store.
type destager struct {
	service   *Service
	partition int
	// cursor is the key after which the next scan continues, like a clock hand.
	cursor      string
	lastAgePass time.Time
	// inflow is the recent peak, in bytes per second, of the growth of the inline
	// bytes. expectedBytes is what they would be had none been written since measuredAt.
	inflow        float64
	expectedBytes int64
	measuredAt    time.Time
}

func (d *destager) run(ctx context.Context) {
	s := d.service
	// A cut-off node fails in every round, and would otherwise flood its log.
	warnings := rate.Sometimes{Interval: time.Minute}
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; {
		hasProgressed, err := d.runRound(ctx)
		switch {
		case err != nil && ctx.Err() == nil:
			warnings.Do(func() {
				s.config.Logger.Warn("destaging failed and will be retried", "partition", d.partition, "error", err)
			})
			delay = destageIdleInterval
		case hasProgressed:
			delay = 0
		case d.inflow < minBusyInflow:
			delay = destageIdleInterval
		default:
			delay = destagePollInterval
		}
	}
}

// runRound destages by pressure or by age, and reports whether the next round
// should start at once.
func (d *destager) runRound(ctx context.Context) (bool, error) {
	config := &d.service.config
	usage, err := config.Metadata.GetUsage(ctx, d.partition)
	if err != nil {
		return false, err
	}
	budget := config.PartitionInlineBudget()
	reserve := min(d.estimateReserve(usage.InlineBytes), budget/100*maxReserve)
	if usage.InlineBytes == 0 {
		return false, nil
	}
	if usage.InlineBytes > budget/100*highWatermark-reserve {
		isOverBudget, isFromStart := usage.InlineBytes > budget, d.cursor == ""
		byteCount, err := d.destage(ctx, usage.InlineBytes-budget/100*lowWatermark+reserve, func(page []object.KeyedRecord) []object.KeyedRecord {
			return selectOldest(page, isOverBudget)
		})
		// Without a bound, a few hot keys over a tiny budget would be packed in a loop.
		return byteCount >= packSize || !isFromStart && d.cursor == "", err
	}
	if time.Since(d.lastAgePass) < config.Tuning.DestageAge/2 {
		return false, nil
	}
	d.lastAgePass, d.cursor = time.Now(), ""
	cutoff := config.Metadata.GetLogTime().Add(-config.Tuning.DestageAge)
	_, err = d.destage(ctx, usage.InlineBytes, func(page []object.KeyedRecord) []object.KeyedRecord {
		return selectRecords(page, cutoff, minDestageSize)
	})
	return false, err
}

// estimateReserve records the current inline bytes and returns those that are
// likely to be added within destageLatency.
func (d *destager) estimateReserve(inlineBytes int64) int64 {
	if elapsed := time.Since(d.measuredAt); elapsed >= destagePollInterval {
		// The peak halves every second.
		d.inflow = max(d.inflow*math.Exp2(-elapsed.Seconds()), float64(inlineBytes-d.expectedBytes)/elapsed.Seconds())
		d.expectedBytes, d.measuredAt = inlineBytes, time.Now()
	}
	return int64(d.inflow * destageLatency.Seconds())
}

// selectOldest returns the older half of page, or seven eighths of it in a
// partition that is over budget. The rest is the most likely to be overwritten.
func selectOldest(page []object.KeyedRecord, isOverBudget bool) []object.KeyedRecord {
	versions := make([]object.Timestamp, len(page))
	for index := range page {
		versions[index] = page[index].Record.GetVersion()
	}
	slices.Sort(versions)
	if isOverBudget {
		return selectRecords(page, versions[len(versions)*7/8], 1)
	}
	return selectRecords(page, versions[len(versions)/2], minDestageSize)
}

func selectRecords(page []object.KeyedRecord, maxVersion object.Timestamp, minInlineSize int64) (selected []object.KeyedRecord) {
	for _, entry := range page {
		if entry.Record.GetVersion() <= maxVersion && entry.Record.GetInlineSize() >= minInlineSize {
			selected = append(selected, entry)
		}
	}
	return selected
}

// destage packs the records that selectPage picks, from the cursor on, until it
// has goal bytes or the pass ends. It returns the inline bytes that it packed.
func (d *destager) destage(ctx context.Context, goal int64, selectPage func([]object.KeyedRecord) []object.KeyedRecord) (byteCount int64, err error) {
	packer := d.service.newPacker(ctx)
	for byteCount < goal && !packer.hasFailed() {
		var page []object.KeyedRecord
		if page, err = d.service.config.Metadata.ScanInline(ctx, d.partition, d.cursor, inlinePageSize); err != nil {
			break
		}
		if len(page) == 0 {
			// Wrapping with packs in flight would pack their keys a second time.
			d.cursor = ""
			break
		}
		d.cursor = page[len(page)-1].Key
		for _, entry := range selectPage(page) {
			for _, next := range planDestage(entry.Key, entry.Record.Value) {
				packer.add(next, nil)
			}
			if byteCount += entry.Record.GetInlineSize(); byteCount >= goal {
				d.cursor = entry.Key
				break
			}
		}
	}
	d.expectedBytes -= byteCount
	return byteCount, errors.Join(err, packer.finish())
}
