package packing

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

const (
	// DefaultMaxLogRate is the rate in bytes per second at which queueing on links of 75 MB/s
	// delays commits as much as the round trip of a pack.
	DefaultMaxLogRate = 28 << 20
	// minInterval adds about 2 ms more to a commit than half of it, for half as many files.
	minInterval = 8 * time.Millisecond
	// A pack costs the same packets and syncs whatever its size. So by default the interval
	// stretches, up to maxStretchedInterval, to the time in which targetPackSize bytes arrive.
	targetPackSize, maxStretchedInterval = 64 << 10, 32 * time.Millisecond
	// By default a node gets a pack, which is a file with two syncs, at most every minFileInterval.
	minFileInterval = 10 * time.Millisecond
	// maxCopyCount is the copies of a block while a site is down.
	maxCopyCount = 4
)

// Limits says when and how often values are packed.
type Limits struct {
	// MaxLogRate is the bytes per second of transactions above which their values are packed.
	MaxLogRate int64
	// Interval is the least time between two packs of one coordinator.
	Interval time.Duration
	// GuaranteedLogRate, unless zero, is the bytes per second that the voters' links are known to carry.
	// It is the default of MaxLogRate where that has one.
	GuaranteedLogRate int64
	// MaxInterval, if it is above Interval, is the time between small packs. Only GetShare sets it.
	MaxInterval time.Duration
	// IsLogCongested says that the coordinator's transactions wait for room in the log.
	IsLogCongested bool
}

// GetGuaranteedLogRate returns Limits.GuaranteedLogRate for voters that can send bandwidth bytes per second.
// A voter sends each byte about twice, and needs spare bandwidth after a failover.
func GetGuaranteedLogRate(bandwidth int64) int64 { return bandwidth / 5 * 2 }

// GetShare returns the limits of node self's coordinator under m, given those of the cluster, in which
// zero selects a default. A MaxLogRate of zero in the result means that the node never packs.
func (l Limits) GetShare(m *cluster.Map, self cluster.NodeID, hasDedicatedVoters bool) Limits {
	// A voter that executes would send about as many bytes as it saves.
	if l.MaxLogRate == 0 && !hasDedicatedVoters {
		return Limits{}
	}
	executors := slices.Concat(append(slices.Clone(m.Partitions), []cluster.NodeID{self})...)
	slices.Sort(executors)
	var coordinatorCount, holderCount int64
	for index := range m.Nodes {
		node := &m.Nodes[index]
		if node.State != cluster.NodeUp && node.ID != self {
			continue
		}
		holderCount++
		if _, isExecutor := slices.BinarySearch(executors, node.ID); isExecutor {
			coordinatorCount++
		}
	}
	if coordinatorCount == 0 {
		return Limits{}
	}
	interval := minFileInterval * time.Duration(maxCopyCount*coordinatorCount) / time.Duration(holderCount)
	share := Limits{
		MaxLogRate: max(1, cmp.Or(l.MaxLogRate, l.GuaranteedLogRate, DefaultMaxLogRate)/coordinatorCount),
		Interval:   cmp.Or(l.Interval, max(minInterval, interval)),

		GuaranteedLogRate: l.GuaranteedLogRate / coordinatorCount,
	}
	if l.Interval == 0 && hasDedicatedVoters {
		share.MaxInterval = maxStretchedInterval
	}
	return share
}

// getNextInterval returns the time after a pack that has collected size bytes in interval.
func (l Limits) getNextInterval(interval time.Duration, size int64) time.Duration {
	return max(l.Interval, min(interval*targetPackSize/time.Duration(size), l.MaxInterval))
}

// rateReduction lowers the rate of inline values while the log carries less than is guaranteed, as on a voter's
// starved host. The excess is then packed instead of refused. The zero value is no reduction.
type rateReduction struct {
	// share is the part of the rate that was taken away at raisedAt.
	share    float64
	raisedAt time.Duration
}

// update returns the part of the rate that remains. It halves under congestion, and then returns linearly.
func (r *rateReduction) update(now time.Duration, isCongested bool) float64 {
	// A change needs minStepInterval to reach the coordinator's queue.
	const minStepInterval, recoveryDuration = 300 * time.Millisecond, 20 * time.Second
	remainder := min(1, 1-r.share+float64(now-r.raisedAt)/float64(recoveryDuration))
	if isCongested && now-r.raisedAt >= minStepInterval {
		remainder /= 2
		r.share, r.raisedAt = 1-remainder, now
	}
	return remainder
}

// inlineBudget selects the values that stay in the log while others are packed. It prefers
// small ones, because a pack then delays the fewest commits and first reads for its bytes.
type inlineBudget struct {
	byteCount int64
	filledAt  time.Duration
}

// trySpend reports whether a transaction of size bytes stays in the log, given the bytes per second for all of them.
func (b *inlineBudget) trySpend(now time.Duration, size, rate int64) bool {
	// A full budget admits maxSize bytes, and an emptier one proportionally less.
	const burstDuration, maxSize = 100 * time.Millisecond, 16 << 10
	capacity := int64(float64(rate) * burstDuration.Seconds())
	b.byteCount, b.filledAt = min(capacity, b.byteCount+int64(float64(rate)*min(now-b.filledAt, burstDuration).Seconds())), now
	if size > b.byteCount || size*capacity > maxSize*b.byteCount {
		return false
	}
	b.byteCount -= size
	return true
}

const (
	// meterWindow is the time over which a rateMeter averages.
	meterWindow = 500 * time.Millisecond
	// Fewer than minSampleCount transactions say little about the other coordinators,
	// so they must exceed the limit in two successive windows.
	minSampleCount = 16
	// Packing ends below resumePercent of the limit.
	resumePercent = 75
)

// burstDetector notices a step of the rate long before the window of a rateMeter does. Whatever
// enters the log until then delays every later commit, packed or not, until the links have carried it.
type burstDetector struct {
	// backlog is the time in which a link at the limit would carry the bytes so far, as of updatedAt.
	backlog, updatedAt time.Duration
	// sampleCount counts the transactions since backlog was zero.
	sampleCount int
}

// addBytes reports whether a transaction of size bytes would wait for more than maxBurstDuration on a link of maxRate.
func (d *burstDetector) addBytes(now time.Duration, size, maxRate int64) bool {
	// minBurstCount keeps a few large transactions in an idle cluster from being a burst.
	const maxBurstDuration, minBurstCount = 100 * time.Millisecond, 3
	backlog := d.backlog - max(0, now-d.updatedAt)
	if backlog <= 0 {
		backlog, d.sampleCount = 0, 0
	}
	isBurst := backlog > maxBurstDuration && d.sampleCount >= minBurstCount
	// The upper bound ends a burst soon after its cause.
	seconds := min(backlog.Seconds()+float64(size)/float64(maxRate), 2*maxBurstDuration.Seconds())
	d.backlog, d.updatedAt = time.Duration(seconds*float64(time.Second)), now
	d.sampleCount++
	return isBurst
}

// rateMeter compares a rate of bytes with a limit, with hysteresis.
type rateMeter struct {
	windowStart            time.Duration
	byteCount, sampleCount int64
	previousRate           float64
	isExceeded             bool
}

// exceedsRate reports whether the previous window or the current one has more bytes than rate allows.
func (m *rateMeter) exceedsRate(rate int64) bool {
	return m.previousRate > float64(rate) || m.sampleCount >= minSampleCount && float64(m.byteCount) > float64(rate)*meterWindow.Seconds()
}

// addBytes reports whether the rate has exceeded maxRate and not fallen below three quarters of it since.
func (m *rateMeter) addBytes(now time.Duration, size, maxRate int64) bool {
	limit, elapsed := float64(maxRate), now-m.windowStart
	if elapsed >= 2*meterWindow {
		*m = rateMeter{windowStart: now}
	} else if elapsed >= meterWindow {
		rate := float64(m.byteCount) / elapsed.Seconds()
		*m = rateMeter{windowStart: now, previousRate: rate, isExceeded: m.isExceeded && rate >= limit*resumePercent/100}
	}
	m.byteCount += size
	m.sampleCount++
	isSustained := m.sampleCount >= minSampleCount || m.previousRate > limit
	if isSustained && float64(m.byteCount) > limit*meterWindow.Seconds() {
		m.isExceeded = true
	}
	return m.isExceeded
}
