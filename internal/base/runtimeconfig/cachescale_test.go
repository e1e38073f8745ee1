package runtimeconfig

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordCacheShrinksOnlyWhileTheCollectorDelaysACrowdedHeap(t *testing.T) {
	for _, testCase := range []struct {
		name            string
		scale, expected float64
		sample          heapSample
	}{
		{"crowded and delayed", 1, shrinkFactor, heapSample{1, time.Second, 0.6}},
		{"at the minimum", minCacheScale, minCacheScale, heapSample{1, time.Second, 0.9}},
		{"delayed with headroom", 1, 1, heapSample{1, time.Second, 0.3}},
		{"crowded without delay", 0.5, 0.5 * growFactor, heapSample{1, 0, 0.6}},
		{"at the maximum", 1, 1, heapSample{1, 0, 0.1}},
		{"no cycle", 0.5, 0.5, heapSample{0, 0, 0.6}},
	} {
		require.InDelta(t, testCase.expected, adjustCacheScale(testCase.scale, heapSample{}, testCase.sample), 1e-9, testCase.name)
	}
}

func TestHeapSampleFollowsTheCollector(t *testing.T) {
	before := readHeapSample()
	runtime.GC()
	after := readHeapSample()
	require.Greater(t, after.cycleCount, before.cycleCount)
	require.Positive(t, after.liveHeapRatio)
}
