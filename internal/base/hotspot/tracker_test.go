package hotspot

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newSeededTracker() *Tracker {
	tracker := NewTracker(0)
	tracker.getRandom = rand.New(rand.NewPCG(1, 2)).Float64
	return tracker
}

func (t *Tracker) recordUsage(client, key string, usage Usage) {
	if weight := t.Sample(usage); weight > 0 {
		t.Add(client, key, usage, weight)
	}
}

func listNames(items []Item) (names []string) {
	for _, item := range items {
		names = append(names, item.Name)
	}
	return names
}

func TestLightTrafficIsCountedExactlyAndExpires(t *testing.T) {
	tracker := newSeededTracker()
	for range 10 {
		tracker.recordUsage("web", "a/b", Usage{Reads: 1, Bytes: 100})
		tracker.recordUsage("web", "", Usage{Failures: 1})
	}
	tracker.Rotate(WindowTime)
	require.Equal(t, Report{
		Keys: []Item{{"a/b", Usage{Reads: 2, Bytes: 200}}}, Prefixes: []Item{{"a/", Usage{Reads: 2, Bytes: 200}}},
		Clients: []Item{{"web", Usage{Reads: 2, Failures: 2, Bytes: 200}}},
	}, tracker.GetReport(WindowTime, 5))
	tracker.Rotate(2 * WindowTime)
	require.Empty(t, tracker.GetReport(2*WindowTime, 5).Clients)
}

func TestHeavyTrafficIsEstimatedFromABoundedSample(t *testing.T) {
	const requestCount = 200_000
	tracker, keys := newSeededTracker(), make([]string, requestCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("cold/%d/%d/file", index%5000, index)
	}
	for window, maxSampleCount := range []int{10 * sampleBudget, 3 * sampleBudget / 2, 3 * sampleBudget / 2} {
		for index, key := range keys {
			tracker.recordUsage("web", key, Usage{Reads: 1})
			if index%10 == 0 {
				tracker.recordUsage("web", "flights/hot", Usage{Reads: 1})
			}
			if index%1000 == 0 {
				tracker.recordUsage("copy", "", Usage{Writes: 1, Bytes: 4 << 20})
			}
		}
		require.Less(t, tracker.current.sampleCount, maxSampleCount, "window %d", window)
		require.LessOrEqual(t, max(len(tracker.current.keys), len(tracker.current.prefixes)), maxTableSize)
		tracker.Rotate(time.Duration(window+1) * WindowTime)
	}
	report, seconds := tracker.GetReport(3*WindowTime, 2), WindowTime.Seconds()
	require.Equal(t, "flights/hot", report.Keys[0].Name)
	// The key has about 75 samples in one window, so three standard deviations are 35%.
	require.InEpsilon(t, requestCount/10/seconds, report.Keys[0].Reads, 0.35)
	require.Equal(t, []string{"cold/", "flights/"}, listNames(report.Prefixes))
	require.Equal(t, []string{"web", "copy"}, listNames(report.Clients))
	require.InEpsilon(t, requestCount/1000*(4<<20)/seconds, report.Clients[1].Bytes, 0.1, "large requests are rarely left out")
}

func TestLongAndDeepKeysAreBounded(t *testing.T) {
	tracker := newSeededTracker()
	tracker.recordUsage("web", strings.Repeat("d/", 256), Usage{Reads: 1})
	tracker.recordUsage("web", strings.Repeat("x", 4000)+"/file", Usage{Reads: 1})
	report := tracker.GetReport(0, 100)
	require.Equal(t, []string{"d/", "d/d/", "d/d/d/", "d/d/d/d/"}, listNames(report.Prefixes))
	require.Equal(t, strings.Repeat("x", MaxNameLength-3)+"...", report.Keys[1].Name)
}

func TestMergeAddsNodesAndOmitsRedundantParents(t *testing.T) {
	newItem := func(name string, reads float64) Item { return Item{name, Usage{Reads: reads}} }
	merged := MergeReports([]Report{
		{Keys: []Item{newItem("local", 3), newItem("spread", 2)}, Prefixes: []Item{newItem("a/", 100), newItem("a/b/", 95)}},
		{Keys: []Item{newItem("spread", 2)}, Prefixes: []Item{newItem("c/", 50), newItem("c/d/", 25)}},
	}, 3)
	require.Equal(t, []Item{newItem("spread", 4), newItem("local", 3)}, merged.Keys)
	require.Equal(t, []string{"a/b/", "c/", "c/d/"}, listNames(merged.Prefixes))
}

func TestConcurrentUseLosesNoSample(t *testing.T) {
	tracker := NewTracker(0)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 100 {
				tracker.recordUsage("web", "a/b", Usage{Reads: 1})
				tracker.GetReport(0, 1)
			}
		})
	}
	tracker.Rotate(0)
	group.Wait()
	require.InDelta(t, 400, tracker.GetReport(time.Second, 1).Keys[0].Reads, 0.01)
}

func BenchmarkSample(b *testing.B) {
	tracker := NewTracker(0)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			tracker.recordUsage("web", "flights/hot", Usage{Reads: 1, Bytes: 100})
		}
	})
}
