package load

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A run allocates from memory that is already resident, and without a garbage collection. Each goroutine that
// allocates during a collection first helps to mark, and thousands do, so every operation would stall for about
// 100 ms. A virtual machine may provide new pages at only 250 MB/s. See journal/load-generator.md.
const (
	// A run may allocate reserveBytesPerOperation, and at least minReserveBytes, between two collections.
	minReserveBytes, reserveBytesPerOperation = 512 << 20, 3500
	// residentBytesPerOperation covers an operation on a small object through the Go client.
	residentBytesPerOperation = 1300
	// A longer run collects about once in maxReserveDuration.
	maxReserveDuration = time.Minute
	// Pages are touched in chunks, by maxTouchingThreadCount threads.
	touchChunkBytes, maxTouchingThreadCount = 32 << 20, 8
)

type heapSizes struct{ reserveBytes, residentBytes int64 }

// getHeapSizes keeps the generators of a machine within a third of its memory. Those that drive one site
// are on separate machines, at most two on each.
func (g *Generator) getHeapSizes() heapSizes {
	duration := g.workload.Warmup.Duration + g.workload.Duration.Duration
	operationCount := float64(g.workload.GetSchedule().GetCount()) * min(1, maxReserveDuration.Seconds()/duration.Seconds())
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // A failure leaves the minimum.
	getSize := func(bytesPerOperation float64) int64 {
		maxBytes := int64(system.Totalram) * int64(system.Unit) / 3
		if g.role.Site != AllSites {
			return min(int64(operationCount*bytesPerOperation*g.config.KeyShare.getFraction()), maxBytes/2)
		}
		return min(int64(operationCount*bytesPerOperation), maxBytes) / int64(g.config.Count)
	}
	return heapSizes{max(minReserveBytes, getSize(reserveBytesPerOperation)), getSize(residentBytesPerOperation)}
}

// heapReserve replaces the collector's pacing by a memory limit, which also keeps the runtime from
// returning free pages. The zero value holds nothing.
type heapReserve struct{ isHeld bool }

// collector is the state that the generators of a process share.
var collector struct {
	sync.Mutex
	holderCount     int
	reserveBytes    int64
	previousPercent int
	previousLimit   int64
}

// prepare starts to make memory resident. The result waits for that, and then holds the reserve until release.
func (r *heapReserve) prepare(ctx context.Context, sizes heapSizes) (finish func()) {
	pages := make([]byte, sizes.residentBytes)
	pageSize := os.Getpagesize()
	// Huge pages only save time.
	_ = unix.Madvise(pages, unix.MADV_HUGEPAGE)
	isResident := make(chan struct{})
	go func() {
		defer close(isResident)
		var group errgroup.Group
		group.SetLimit(maxTouchingThreadCount)
		for chunk := range slices.Chunk(pages, touchChunkBytes) {
			group.Go(func() error {
				for offset := 0; offset < len(chunk) && ctx.Err() == nil; offset += pageSize {
					chunk[offset] = 1
				}
				return nil
			})
		}
		_ = group.Wait()
	}()
	return func() {
		<-isResident
		r.hold(sizes.reserveBytes)
		pages = nil
		runtime.GC()
		raiseMemoryLimit(struct{}{})
	}
}

func (r *heapReserve) hold(reserveBytes int64) {
	collector.Lock()
	defer collector.Unlock()
	if collector.holderCount == 0 {
		collector.previousPercent, collector.previousLimit = debug.SetGCPercent(-1), debug.SetMemoryLimit(-1)
		collector.reserveBytes = 0
	}
	if !r.isHeld {
		collector.holderCount++
	}
	r.isHeld, collector.reserveBytes = true, collector.reserveBytes+reserveBytes
}

// raiseMemoryLimit leaves the reserve above the live heap, now and after each collection while it is held.
func raiseMemoryLimit(struct{}) {
	collector.Lock()
	defer collector.Unlock()
	if collector.holderCount == 0 {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	debug.SetMemoryLimit(int64(2*samples[0].Value.Uint64()+samples[1].Value.Uint64()) + collector.reserveBytes)
	runtime.AddCleanup(new(*byte), raiseMemoryLimit, struct{}{})
}

func (r *heapReserve) release() {
	collector.Lock()
	defer collector.Unlock()
	if !r.isHeld {
		return
	}
	r.isHeld = false
	collector.holderCount--
	if collector.holderCount == 0 {
		debug.SetGCPercent(collector.previousPercent)
		debug.SetMemoryLimit(collector.previousLimit)
	}
}
