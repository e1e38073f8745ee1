package runtimeconfig

import (
	"context"
	"runtime/metrics"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
)

// Near its memory limit, Go's collector makes each allocating goroutine do a share of
// the marking. One that holds the replica's lock then delays heartbeats until the node
// is evicted. Cached records are most of that work, so their cache shrinks. See
// journal/data-size.md.
const (
	heapPollInterval = 500 * time.Millisecond
	// The cache shrinks after a cycle that found more than maxLiveHeapRatio of the limit
	// live and took more than maxAssistTime from allocating goroutines. It grows after one
	// that took less than a quarter of that.
	maxLiveHeapRatio         = 0.4
	maxAssistTime            = 200 * time.Millisecond
	shrinkFactor, growFactor = 0.7, 1.05
	minCacheScale            = 0.25
)

// heapSample holds the collector's counters, which change at the end of a cycle.
type heapSample struct {
	cycleCount uint64
	assistTime time.Duration
	// liveHeapRatio is the live heap divided by the collector's memory limit.
	liveHeapRatio float64
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/mark/assist:cpu-seconds"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	return heapSample{
		cycleCount: samples[0].Value.Uint64(), assistTime: time.Duration(samples[1].Value.Float64() * float64(time.Second)),
		liveHeapRatio: float64(samples[2].Value.Uint64()) / float64(samples[3].Value.Uint64()),
	}
}

// adjustCacheScale returns the share of the record cache that follows scale.
func adjustCacheScale(scale float64, previous, current heapSample) float64 {
	switch assistTime := current.assistTime - previous.assistTime; {
	case current.cycleCount == previous.cycleCount:
	case current.liveHeapRatio > maxLiveHeapRatio && assistTime > maxAssistTime:
		scale *= shrinkFactor
	case assistTime < maxAssistTime/4:
		scale *= growFactor
	}
	return min(max(scale, minCacheScale), 1)
}

// WatchCacheScale periodically calls resize with the fraction of its full size that a cache may use, until ctx ends.
func WatchCacheScale(ctx context.Context, resize func(scale float64)) {
	for scale, previous := 1.0, readHeapSample(); clock.Sleep(ctx, heapPollInterval) == nil; {
		sample := readHeapSample()
		scale, previous = adjustCacheScale(scale, previous, sample), sample
		resize(scale)
	}
}
