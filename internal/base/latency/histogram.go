// Package latency has a histogram of durations that needs no lock, and whose snapshots can be subtracted and sent as JSON.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// firstBound is the upper bound of bucket 0. Each further bound is twice the previous one.
	firstBound = 4 * time.Microsecond
	// bucketCount includes a last bucket without a bound, for durations above 16.8 s.
	bucketCount = 24
)

// Histogram counts durations. The zero value is empty.
type Histogram struct {
	counts [bucketCount]atomic.Uint64
	sum    atomic.Int64
}

// Add records count durations of equal length.
func (h *Histogram) Add(duration time.Duration, count uint64) {
	index := bits.Len64(uint64(max(duration-1, 0) / firstBound))
	h.counts[min(index, bucketCount-1)].Add(count)
	h.sum.Add(int64(duration) * int64(count))
}

// GetSnapshot returns the current counts.
func (h *Histogram) GetSnapshot() (snapshot Snapshot) {
	for index := range h.counts {
		snapshot.Counts[index] = h.counts[index].Load()
	}
	snapshot.Sum = time.Duration(h.sum.Load())
	return snapshot
}

// Snapshot is the state of a Histogram.
type Snapshot struct {
	Counts [bucketCount]uint64 `json:"counts"`
	Sum    time.Duration       `json:"sum_ns"`
}

// GetCount returns the number of durations.
func (s Snapshot) GetCount() (total uint64) {
	for _, count := range s.Counts {
		total += count
	}
	return total
}

// GetMean returns zero if s is empty.
func (s Snapshot) GetMean() time.Duration { return s.Sum / time.Duration(max(s.GetCount(), 1)) }

// Subtract returns what has been added since previous. If the histogram has been replaced meanwhile, that is all of s.
func (s Snapshot) Subtract(previous Snapshot) Snapshot {
	difference := Snapshot{Sum: s.Sum - previous.Sum}
	for index, count := range s.Counts {
		if count < previous.Counts[index] {
			return s
		}
		difference.Counts[index] = count - previous.Counts[index]
	}
	return difference
}

// GetQuantile interpolates within a bucket, as Prometheus does. It returns zero if s is empty.
func (s Snapshot) GetQuantile(quantile float64) time.Duration {
	rank, lowerBound := quantile*float64(s.GetCount()), time.Duration(0)
	if rank == 0 {
		return 0
	}
	for index, count := range s.Counts[:bucketCount-1] {
		upperBound := firstBound << index
		if rank <= float64(count) {
			return lowerBound + time.Duration(float64(upperBound-lowerBound)*rank/float64(count))
		}
		rank, lowerBound = rank-float64(count), upperBound
	}
	return lowerBound
}

// GetCumulativeCounts returns the buckets of a Prometheus histogram, by their upper bounds in seconds.
func (s Snapshot) GetCumulativeCounts() map[float64]uint64 {
	counts, total := make(map[float64]uint64), uint64(0)
	for index, count := range s.Counts[:bucketCount-1] {
		total += count
		counts[(firstBound << index).Seconds()] = total
	}
	return counts
}
