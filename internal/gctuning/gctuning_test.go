package gctuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestCollectionStartsBeforeTheGoal(t *testing.T) {
	const liveBytes, forcedCycles = 256 << 20, "/gc/cycles/forced:gc-cycles"
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	live := make([]byte, liveBytes)
	defer runtime.KeepAlive(live)
	runtime.GC()
	before := readMetric(forcedCycles)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go CollectEarly(ctx)
	hasCollected := func() bool { return readMetric(forcedCycles) > before }
	require.Never(t, hasCollected, 300*time.Millisecond, 10*time.Millisecond)
	runtime.KeepAlive(make([]byte, liveBytes*8/10))
	require.Eventually(t, hasCollected, time.Minute, 10*time.Millisecond)
}

func TestHugePageAdviceOutlastsItsAllocation(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	UseHugePages(64 << 20)
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	require.True(t, strings.Contains(string(mappings), " hg"), "no mapping has the flag hg")
}
