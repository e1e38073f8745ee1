package maintenance

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

const (
	// A destager polls at the shorter interval while its partition grows by
	// minBusyInflow bytes per second.
	destagePollInterval = 100 * time.Millisecond
	destageIdleInterval = 400 * time.Millisecond
	minBusyInflow       = 1 << 10
	inlinePageSize      = 1 << 20
	// Destaging by pressure removes the bytes above highWatermark percent of the budget
	// in whole packs, but never goes below lowWatermark percent. Above urgentWatermark
	// percent it goes down to lowWatermark at full speed.
	lowWatermark, highWatermark, urgentWatermark = 75, 90, 95
	// The first two fall by the bytes that are written in destageLatency, at most
	// by maxReserve percent, so that a steady inflow stays within the budget.
	destageLatency = 500 * time.Millisecond
	maxReserve     = 50
	// minDestageSize is the size below which a value takes about as much space as a
	// reference to it. It is destaged only when its partition is over budget.
	minDestageSize = 64
	// A pass by age is spread over destage_age/agePassDivisor, but pauses for at
	// most maxAgePause after a page.
	agePassDivisor = 4
	maxAgePause    = 500 * time.Millisecond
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
			return partition.Count == len(m.Partitions) && selectDestager(m, partition.Index) == s.config.Self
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
				d := &destager{service: s, partition: index, warnings: rate.Sometimes{Interval: time.Minute}}
				s.background.Go(func() { d.runPressureRounds(destagerCtx) })
				s.background.Go(func() { d.runAgePasses(destagerCtx) })
			}
		}
	}
}

// destager moves the inline bytes of one partition to the block store.
type destager struct {
	service   *Service
	partition int
	// warnings keeps a cut-off node, which fails in every round, from flooding its log.
	warnings rate.Sometimes
	// expectedBytes is what the inline bytes would be had none been written since measuredAt.
	expectedBytes atomic.Int64

	// The other fields belong to runPressureRounds. cursor is the key after which
	// the next scan continues, like a clock hand.
	cursor string
	// inflow is the recent peak, in bytes per second, of the growth of the inline bytes.
	inflow     float64
	measuredAt time.Time
}

func (d *destager) logFailure(ctx context.Context, err error) {
	if ctx.Err() == nil {
		d.warnings.Do(func() {
			d.service.config.Logger.Warn("destaging failed and will be retried", "partition", d.partition, "error", err)
		})
	}
}

func (d *destager) runPressureRounds(ctx context.Context) {
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; {
		hasProgressed, err := d.runPressureRound(ctx)
		switch {
		case err != nil:
			d.logFailure(ctx, err)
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

// runPressureRound destages a partition that is near its budget, and reports
// whether the next round should start at once.
func (d *destager) runPressureRound(ctx context.Context) (bool, error) {
	config := &d.service.config
	usage, err := config.Metadata.GetUsage(ctx, d.partition)
	if err != nil {
		return false, err
	}
	budget := config.PartitionInlineBudget()
	reserve := min(d.estimateReserve(usage.InlineBytes), budget/100*maxReserve)
	minGoal, maxGoal := usage.InlineBytes+reserve-budget/100*highWatermark, usage.InlineBytes+reserve-budget/100*lowWatermark
	if usage.InlineBytes == 0 || minGoal <= 0 {
		return false, nil
	}
	isUrgent, isFromStart := usage.InlineBytes > budget/100*urgentWatermark, d.cursor == ""
	packer := d.service.newPacker(ctx, isUrgent)
	byteCount, err := d.destage(packer, &d.cursor, func(page []object.KeyedRecord) []object.KeyedRecord {
		return selectOldest(page, usage.InlineBytes > budget)
	}, func(byteCount int64) bool {
		// A paced round is short, so that the next one notices if it has fallen behind.
		return byteCount >= maxGoal || !isUrgent && (packer.packCount >= maxRunningPacks || byteCount >= minGoal && len(packer.rewrites) == 0)
	})
	// Without a bound, a few hot keys over a tiny budget would be packed in a loop.
	return byteCount >= packSize || packer.packCount >= maxRunningPacks || !isFromStart && d.cursor == "", err
}

func (d *destager) runAgePasses(ctx context.Context) {
	interval := max(d.service.config.Tuning.DestageAge/2, destagePollInterval)
	for startedAt := time.Now(); clock.Sleep(ctx, interval-time.Since(startedAt)) == nil; {
		startedAt = time.Now()
		if err := d.runAgePass(ctx); err != nil {
			d.logFailure(ctx, err)
		}
	}
}

// runAgePass destages the values that have not changed for DestageAge.
func (d *destager) runAgePass(ctx context.Context) error {
	config := &d.service.config
	usage, err := config.Metadata.GetUsage(ctx, d.partition)
	if err != nil || usage.InlineBytes == 0 {
		return err
	}
	cutoff, cursor := config.Metadata.GetLogTime().Add(-config.Tuning.DestageAge), ""
	dueAt, passDuration := time.Now(), config.Tuning.DestageAge/agePassDivisor
	_, err = d.destage(d.service.newPacker(ctx, false), &cursor, func(page []object.KeyedRecord) []object.KeyedRecord {
		// The next scan reports the end of ctx.
		_ = clock.Sleep(ctx, time.Until(dueAt))
		var pageBytes int64
		for _, entry := range page {
			pageBytes += entry.Record.GetInlineSize()
		}
		dueAt = time.Now().Add(min(time.Duration(float64(passDuration)*float64(pageBytes)/float64(usage.InlineBytes)), maxAgePause))
		return selectRecords(page, cutoff, minDestageSize)
	}, func(byteCount int64) bool { return byteCount >= usage.InlineBytes })
	return err
}

// estimateReserve records the current inline bytes and returns those that are
// likely to be added within destageLatency.
func (d *destager) estimateReserve(inlineBytes int64) int64 {
	if elapsed := time.Since(d.measuredAt); elapsed >= destagePollInterval {
		// The peak halves every second.
		d.inflow = max(d.inflow*math.Exp2(-elapsed.Seconds()), float64(inlineBytes-d.expectedBytes.Swap(inlineBytes))/elapsed.Seconds())
		d.measuredAt = time.Now()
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

// destage packs the records that selectPage picks after cursor, which it advances,
// until the pass ends or isEnough accepts the inline bytes so far. It returns those.
func (d *destager) destage(packer *packer, cursor *string, selectPage func([]object.KeyedRecord) []object.KeyedRecord, isEnough func(int64) bool) (byteCount int64, err error) {
	for isDone := false; !isDone && !packer.hasFailed(); {
		var page []object.KeyedRecord
		page, err = d.service.config.Metadata.ScanInline(packer.ctx, d.partition, *cursor, inlinePageSize)
		if err != nil {
			break
		}
		if len(page) == 0 {
			// Wrapping with packs in flight would pack their keys a second time.
			*cursor = ""
			break
		}
		*cursor = page[len(page)-1].Key
		for _, entry := range selectPage(page) {
			err = packer.addPlan(entry.Key, entry.Record, object.SelectInline, planDestage)
			byteCount += entry.Record.GetInlineSize()
			isDone = err != nil || isEnough(byteCount)
			if isDone {
				*cursor = entry.Key
				break
			}
		}
	}
	d.expectedBytes.Add(-byteCount)
	return byteCount, cmp.Or(packer.finish(), err)
}
