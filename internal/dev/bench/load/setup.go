package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

const (
	// maxPreloadBytesInFlight and maxPreloadBatchCount keep the round trips of
	// the preload overlapped without overloading the store.
	maxPreloadBytesInFlight = 24 << 20
	maxPreloadBatchCount    = 96
	// Generators on several machines share a smaller window, which real links
	// drain within the timeout of a heartbeat. Many generators imply many links, so each gets a minimum.
	maxSharedPreloadBytesInFlight, minPreloadBytesInFlight = 6 << 20, 256 << 10
	// setupTimeout bounds the retries of one request of the preload or the audit.
	setupTimeout = time.Minute
	// A generator has minAuditConcurrency audit reads in flight per site, and an equal part of
	// sharedAuditConcurrency more, as it has an equal part of the keys.
	minAuditConcurrency, maxAuditConcurrency, sharedAuditConcurrency = 32, 256, 16384
)

// retrySetup calls request until it succeeds or setupTimeout has passed.
func (g *Generator) retrySetup(ctx context.Context, request func(context.Context) error) error {
	deadline := time.Now().Add(setupTimeout)
	for backoff := 20 * time.Millisecond; ; backoff = min(2*backoff, time.Second) {
		requestCtx, cancel := context.WithTimeout(ctx, max(g.timeout, setupTimeout/2))
		err := request(requestCtx)
		cancel()
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(backoff)
	}
}

// Preload stores the generator's share of the preloaded objects.
func (g *Generator) Preload(_ None, _ *None) error {
	group, ctx := errgroup.WithContext(g.ctx)
	group.SetLimit(maxPreloadBatchCount)
	defer g.heap.prepare(g.ctx, g.getHeapSizes())()
	window := int64(maxPreloadBytesInFlight / g.config.Count)
	if g.role.Site != AllSites {
		window = int64(max(minPreloadBytesInFlight, maxSharedPreloadBytesInFlight/g.config.Count))
	}
	bytesInFlight := semaphore.NewWeighted(window)
	requestCount := 0
	start := func(size int64, request func(context.Context, driver.SetupStore) error) {
		site := g.role.Site
		requestCount++
		if site == AllSites {
			site = requestCount % workload.SiteCount
		}
		// Large objects stream, so a few of them may always overlap.
		size = min(size, window/8)
		if bytesInFlight.Acquire(ctx, size) == nil {
			group.Go(func() error {
				defer bytesInFlight.Release(size)
				return g.retrySetup(ctx, func(ctx context.Context) error { return request(ctx, g.sites[site].Setup) })
			})
		}
	}
	for _, dataset := range g.datasets {
		if g.config.Index == 0 {
			start(0, func(ctx context.Context, store driver.SetupStore) error {
				return store.MakeDirectory(ctx, dataset.keyPrefix)
			})
		}
		index, end := dataset.Count*int64(g.config.Index)/int64(g.config.Count), dataset.Count*int64(g.config.Index+1)/int64(g.config.Count)
		for index < end && ctx.Err() == nil {
			var batch []driver.Write
			var size int64
			for ; index < end && len(batch) < driver.MaxBatchLength; index++ {
				value := dataset.GetValue(index, workload.PreloadWriter)
				if len(batch) > 0 && size+value.Size > min(driver.MaxBatchSize, window/8) {
					break
				}
				batch, size = append(batch, driver.Write{Key: objectKey{dataset, index}.getName(), Value: value}), size+value.Size
			}
			start(size, func(ctx context.Context, store driver.SetupStore) error { return store.WriteBatch(ctx, batch) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return g.ctx.Err()
}

// GetWrittenKeys returns the keys that the generator tried to write.
func (g *Generator) GetWrittenKeys(_ None, keys *[]history.Key) error {
	var mutex sync.Mutex
	g.recording.Samples.VisitShards(func(samples []report.Sample) {
		var written []history.Key
		for index := range samples {
			if samples[index].Flags&report.IsWrite != 0 {
				written = append(written, samples[index].Key)
			}
		}
		slices.Sort(written)
		mutex.Lock()
		defer mutex.Unlock()
		*keys = append(*keys, slices.Compact(written)...)
	})
	return nil
}

// AuditRequest asks for a read of each key from each site.
type AuditRequest struct {
	Keys  []history.Key
	Sites []int
}

// Audit adds the requested reads to the history, for the sites that the
// generator drives. A key that cannot be read is a violation and ends the audit.
func (g *Generator) Audit(request AuditRequest, _ *None) error {
	group, ctx := errgroup.WithContext(g.ctx)
	var readCount atomic.Int64
	bytesInFlight := semaphore.NewWeighted(256 << 20)
	concurrency := min(maxAuditConcurrency, minAuditConcurrency+sharedAuditConcurrency/g.config.Count)
	for _, site := range request.Sites {
		var nextPosition atomic.Int64
		for count := 0; count < concurrency && g.drivesSite(site); count++ {
			group.Go(func() error {
				w := newWorker(g)
				w.site, w.store = site, g.sites[site].Setup
				for position := nextPosition.Add(1) - 1; position < int64(len(request.Keys)); position = nextPosition.Add(1) - 1 {
					datasetIndex, index := SplitHistoryKey(request.Keys[position])
					if err := w.auditKey(ctx, objectKey{g.datasets[datasetIndex], index}, bytesInFlight); err != nil {
						return err
					}
					readCount.Add(1)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		g.recording.History.RecordViolation(history.AuditFailed, "%v", err)
	}
	g.recording.AuditReadCount += readCount.Load()
	return g.ctx.Err()
}

func (w *worker) auditKey(ctx context.Context, key objectKey, bytesInFlight *semaphore.Weighted) error {
	if size := min(key.dataset.GetValue(key.index, workload.PreloadWriter).Size, 16<<20); size > report.MaxSLOObjectSize {
		if err := bytesInFlight.Acquire(ctx, size); err != nil {
			return err
		}
		defer bytesInFlight.Release(size)
	}
	err := w.generator.retrySetup(ctx, func(ctx context.Context) (err error) {
		w.ctx = ctx
		_, err = w.readAndRecord(key, 0, 0)
		return err
	})
	if err != nil {
		return fmt.Errorf("site %d could not read %s within %v: %w", w.site, key.getName(), setupTimeout, err)
	}
	return nil
}
