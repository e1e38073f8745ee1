package objectserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxIdleWorkers bounds the goroutines that wait for a task.
const maxIdleWorkers = 512

// workerPool runs each task on its own goroutine, and reuses goroutines because
// growing a fresh stack costs more than a cached read. Admission bounds the tasks.
type workerPool struct {
	mutex    sync.Mutex
	idle     []chan func()
	isClosed bool
	running  sync.WaitGroup
	// unstartedCount is the number of tasks that wait for a processor.
	unstartedCount atomic.Int64
}

// run reports false if the pool is closed.
func (p *workerPool) run(task func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return false
	}
	p.unstartedCount.Add(1)
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- task
		p.idle = p.idle[:last]
	} else {
		p.running.Go(func() { p.runWorker(task) })
	}
	return true
}

func (p *workerPool) runWorker(task func()) {
	tasks := make(chan func(), 1)
	for task != nil {
		p.unstartedCount.Add(-1)
		task()
		p.mutex.Lock()
		isKept := !p.isClosed && len(p.idle) < maxIdleWorkers
		if isKept {
			p.idle = append(p.idle, tasks)
		}
		p.mutex.Unlock()
		if !isKept {
			return
		}
		task = <-tasks
	}
}

// close waits for the running tasks.
func (p *workerPool) close() {
	p.mutex.Lock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
	p.mutex.Unlock()
	p.running.Wait()
}

const (
	// maxRequestTime bounds the work on a request whatever its caller asks for.
	maxRequestTime = 30 * time.Second
	// deadlineGranularity is the interval whose deadlines share one timer.
	deadlineGranularity = 32 * time.Millisecond
)

// deadlineContexts shares one context among the requests with nearly the same
// deadline. It holds at most maxRequestTime/deadlineGranularity of them.
type deadlineContexts struct {
	parent   context.Context
	origin   time.Time
	mutex    sync.Mutex
	contexts map[time.Duration]context.Context
}

// getContext returns a context that ends less than deadlineGranularity after
// deadline, and after maxRequestTime at the latest.
func (d *deadlineContexts) getContext(deadline time.Time) context.Context {
	end := time.Since(d.origin) + maxRequestTime
	if !deadline.IsZero() {
		end = min(end, deadline.Sub(d.origin))
	}
	end = end.Truncate(deadlineGranularity) + deadlineGranularity
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if ctx, exists := d.contexts[end]; exists {
		return ctx
	}
	ctx, cancel := context.WithDeadline(d.parent, d.origin.Add(end))
	d.contexts[end] = ctx
	context.AfterFunc(ctx, func() {
		cancel()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.contexts, end)
	})
	return ctx
}
