package packing

import (
	"cmp"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

const (
	// defaultMaxLogRate is the rate in bytes per second at which queueing on links of 75 MB/s
	// delays commits as much as the round trip of a pack.
	defaultMaxLogRate = 28 << 20
	// minInterval adds about 2 ms more to a commit than half of it, for half as many files.
	minInterval = 8 * time.Millisecond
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
}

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
	return Limits{
		MaxLogRate: max(1, cmp.Or(l.MaxLogRate, defaultMaxLogRate)/coordinatorCount),
		Interval:   cmp.Or(l.Interval, max(minInterval, interval)),
	}
}

const (
	// meterWindow is the time over which a rateMeter averages.
	meterWindow = 500 * time.Millisecond
	// Fewer than minSampleCount transactions say little about the other coordinators,
	// so they must exceed the limit in two successive windows.
	minSampleCount = 16
)

// rateMeter compares a rate of bytes with a limit, with hysteresis.
type rateMeter struct {
	windowStart            time.Duration
	byteCount, sampleCount int64
	previousRate           float64
	isExceeded             bool
}

// addBytes reports whether the rate has exceeded maxRate and not fallen below three quarters of it since.
func (m *rateMeter) addBytes(now time.Duration, size, maxRate int64) bool {
	limit, elapsed := float64(maxRate), now-m.windowStart
	if elapsed >= 2*meterWindow {
		*m = rateMeter{windowStart: now}
	} else if elapsed >= meterWindow {
		rate := float64(m.byteCount) / elapsed.Seconds()
		*m = rateMeter{windowStart: now, previousRate: rate, isExceeded: m.isExceeded && rate >= 0.75*limit}
	}
	m.byteCount += size
	m.sampleCount++
	isSustained := m.sampleCount >= minSampleCount || m.previousRate > limit
	if isSustained && float64(m.byteCount) > limit*meterWindow.Seconds() {
		m.isExceeded = true
	}
	return m.isExceeded
}
