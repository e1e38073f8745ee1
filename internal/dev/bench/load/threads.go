package load

import (
	"runtime"
	"sync"

	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/workload"
)

// getThreadCount returns the threads that file calls block if each takes 100 ms at the peak rate,
// and half a second of the excess over the base rate queues.
func (g *Generator) getThreadCount() int {
	if g.workload.Interface == workload.InterfaceSDK || g.workload.Interface == workload.InterfaceS3 {
		return 0
	}
	peakRate := g.workload.GetSchedule().GetPeakRate()
	count := int(peakRate/10 + max(0, peakRate-g.workload.Rate)/2)
	if g.role.Site != AllSites {
		// The generator has a mount of its own.
		return min(int(float64(count)*g.config.SiteShare.getFraction()), driver.MaxMountCallCount)
	}
	return min(count, workload.SiteCount*driver.MaxMountCallCount) / g.config.Count
}

// startThreads leaves count idle threads to the runtime. It would otherwise start them during a
// stall, one at a time and with a processor each, and the dispatcher would fall behind.
func startThreads(count int) {
	var started, ended sync.WaitGroup
	started.Add(count)
	for range count {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started.Done()
			started.Wait()
		})
	}
	ended.Wait()
}
