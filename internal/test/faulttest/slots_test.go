package faulttest

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/test/stealtime"
)

// coresPerSlot leaves room for bursts. An ordinary scenario takes one slot, and uses about five cores on average.
const coresPerSlot = 10

var (
	// scenarioSlots limits the clusters that run at the same time.
	scenarioSlots = make(chan struct{}, max(1, runtime.NumCPU()/coresPerSlot))
	// admissionMutex lets only one test hold slots without running.
	admissionMutex sync.Mutex
)

// acquireSlots makes t parallel, and returns when it has slotCount slots, or all. While the host
// withholds CPU time, it also waits until no other cluster runs. The test's cleanup calls release.
func acquireSlots(t *testing.T, slotCount int) (release func()) {
	t.Parallel()
	admissionMutex.Lock()
	defer admissionMutex.Unlock()
	slotCount = min(slotCount, cap(scenarioSlots))
	for range slotCount {
		scenarioSlots <- struct{}{}
	}
	for stealtime.IsHigh() && len(scenarioSlots) > slotCount {
		time.Sleep(stealtime.SampleInterval)
	}
	start := time.Now()
	release = sync.OnceFunc(func() {
		t.Logf("ran for %.1f s; steal time is high: %t", time.Since(start).Seconds(), stealtime.IsHigh())
		for range slotCount {
			<-scenarioSlots
		}
	})
	t.Cleanup(release)
	return release
}
