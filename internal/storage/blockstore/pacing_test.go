package blockstore

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/test/virtualtime"
)

// The modeled device serves one operation at a time, in order.
func TestBackgroundWorkYieldsToSlowClients(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const serviceTime, workerCount = 5 * time.Millisecond, 32
		d, queue := &Device{pacer: newDevicePacer()}, make(chan struct{}, 1)
		useDevice := func() {
			queue <- struct{}{}
			time.Sleep(serviceTime)
			<-queue
		}
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		workers.Go(func() { d.runPacer(ctx) })
		var backgroundCount atomic.Int64
		for range workerCount {
			workers.Go(func() {
				for ctx.Err() == nil && d.runInBackground(ctx, 1<<20, func() error { useDevice(); return nil }) == nil {
					backgroundCount.Add(1)
				}
			})
		}
		getLimit := func() int64 {
			limit, _ := d.pacer.limiter.GetUsage()
			return limit
		}
		time.Sleep(time.Second)
		require.EqualValues(t, maxBackgroundBytes, getLimit(), "limit without clients")
		var totalLatency time.Duration
		countBefore := backgroundCount.Load()
		for index := range 200 {
			start := time.Now()
			useDevice()
			d.pacer.recordClient(start, 0)
			if index >= 100 {
				totalLatency += time.Since(start)
			}
		}
		require.Less(t, totalLatency/100, workerCount*serviceTime/3, "mean latency of clients")
		require.Greater(t, backgroundCount.Load()-countBefore, int64(100), "background operations beside clients")
		time.Sleep(time.Second)
		require.EqualValues(t, maxBackgroundBytes, getLimit(), "limit after the clients")
	})
}
