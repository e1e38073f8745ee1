// Package workerpool runs tasks on reused goroutines.
package workerpool

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers bounds the goroutines that wait for a task.
const maxIdleWorkers = 512

// Pool runs each task on its own goroutine, and reuses goroutines because
// growing a fresh stack costs more than a cached read. The caller bounds the tasks.
// The zero value is ready for use.
type Pool struct {
	mutex    sync.Mutex
	idle     []chan func()
	isClosed bool
	running  sync.WaitGroup
	// unstartedCount is the number of tasks that wait for a processor.
	unstartedCount atomic.Int64
}

// Run never blocks. It reports false if the pool is closed.
func (p *Pool) Run(task func()) bool {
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

func (p *Pool) runWorker(task func()) {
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

// Close waits for the running tasks.
func (p *Pool) Close() {
	p.mutex.Lock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
	p.mutex.Unlock()
	p.running.Wait()
}

// GetUnstartedCount returns the number of tasks that wait for a processor.
func (p *Pool) GetUnstartedCount() int64 { return p.unstartedCount.Load() }
