package replica

import (
	"slices"

	"tierstore.example/tierstore/internal/executor"
)

// runExecutor makes h's executor take its input. A small batch of cached keys
// runs on the calling thread once the lock is released, because waking another
// thread costs more than the batch. Other work runs in parallel across partitions.
func (r *Replica) runExecutor(h *host) {
	if h.isRunning {
		return
	}
	h.isRunning = true
	e := h.executor
	r.deferred = append(r.deferred, func() {
		if output, ok, err := e.TryRun(); ok {
			r.finishRun(h, e, output, err)
		} else {
			r.spawnRun(h, e)
		}
	})
}

func (r *Replica) spawnRun(h *host, e *executor.Executor) {
	r.environment.Spawn(func() {
		output, err := e.Run()
		r.finishRun(h, e, output, err)
	})
}

// finishRun passes on the result of a run of e. The caller holds no lock.
func (r *Replica) finishRun(h *host, e *executor.Executor, output executor.Output, err error) {
	if err == nil {
		r.distributeVerdicts(h.partition, output.Verdicts)
		r.completeSubmissions(output.Completions)
	}
	defer r.unlock()
	if !r.lock() || h.executor != e {
		return
	}
	if err != nil {
		r.failExecutor(h, err)
		return
	}
	h.pull.runCount++
	r.feedExecutors()
	// A further run gets its own thread, so that the caller's is not kept indefinitely.
	if h.isRunning = output.HasMore || e.HasInput(); h.isRunning {
		r.spawnRun(h, e)
	}
	if progress := e.GetProgress(); progress.Missing != 0 {
		r.subscribeToVerdicts(h, &progress)
		if !r.isActive() {
			r.wake()
		}
	}
}

const (
	// maxPrefetchCount bounds the prefetches of one executor that run at a time,
	// and maxBatchPrefetchCount those for one batch.
	maxPrefetchCount      = 32
	maxBatchPrefetchCount = 8
	// minPrefetchLength is the number of keys that justify another thread.
	minPrefetchLength = 16
)

// prefetchRecords reads the cold records of a batch while it is being committed, and in
// parallel. Execution would otherwise wait for one disk read after another.
func (r *Replica) prefetchRecords(e *executor.Executor, transactions []executor.Ordered) {
	h := r.getHost(e.GetPartition())
	r.deferred = append(r.deferred, func() {
		keys := e.FindColdKeys(transactions)
		for chunk := range slices.Chunk(keys, max(minPrefetchLength, len(keys)/maxBatchPrefetchCount+1)) {
			if h.prefetchCount.Add(1) > maxPrefetchCount {
				h.prefetchCount.Add(-1)
				return
			}
			r.environment.Spawn(func() {
				e.Prefetch(chunk)
				h.prefetchCount.Add(-1)
			})
		}
	})
}
