package admission

import (
	"sync/atomic"
	"time"
)

// PacerConfig configures a Pacer. Its limits are in the unit of the requests' costs.
type PacerConfig struct {
	// Kind names the requests in rejections.
	Kind                      string
	Minimum, Initial, Maximum int64
	MaxQueuedCost             int64
	// DrainTime is the time in which the admitted requests should finish.
	DrainTime time.Duration
	// GetTime reads a monotonic clock.
	GetTime func() time.Duration
}

// Pacer is a Semaphore whose limit is the cost that finishes in DrainTime at the
// measured rate. A stall therefore leaves its backlog in the queue, where it delays
// nothing else. While requests take a third of DrainTime, the limit can triple with
// each round trip. See journal/admission.md.
type Pacer struct {
	*Semaphore
	finishedCost atomic.Int64
	runningCount atomic.Int64
	drainTime    time.Duration
}

// Sample measures the rate at which requests finish while one of them runs.
type Sample struct {
	// Cost and StartedAt are those of the request.
	Cost         int64
	StartedAt    time.Duration
	finishedCost int64
}

// NewPacer returns a pacer.
func NewPacer(config PacerConfig) *Pacer {
	semaphore := NewSemaphore(config.Kind, config.Minimum, config.Initial, config.Maximum)
	semaphore.maxQueuedCost, semaphore.getTime = config.MaxQueuedCost, config.GetTime
	return &Pacer{Semaphore: semaphore, drainTime: config.DrainTime}
}

// StartSample is called when a request of cost has been admitted.
func (p *Pacer) StartSample(cost int64) Sample {
	p.runningCount.Add(1)
	return Sample{Cost: cost, finishedCost: p.finishedCost.Load(), StartedAt: p.getTime()}
}

// FinishSample releases the request of sample. One that failed is no measurement.
func (p *Pacer) FinishSample(sample Sample, hasSucceeded bool) {
	latency := max(p.getTime()-sample.StartedAt, time.Microsecond)
	p.runningCount.Add(-1)
	p.mutex.Lock()
	if hasSucceeded {
		finishedCost := p.finishedCost.Add(sample.Cost) - sample.finishedCost
		limit := int64(float64(finishedCost) * float64(p.drainTime) / float64(latency))
		if latency <= p.drainTime {
			// A quick request shows only that demand was low, so the limit falls gradually.
			limit = max(limit, p.limit-sample.Cost)
		}
		p.setLimit(limit)
	}
	p.inUse -= sample.Cost
	p.dispatchAndUnlock()
}

// AddUpcoming changes the number of requests that call Enter after work which a rejection would waste.
// While there are any, the caller must call ShedEarly for every new request, upcoming or not.
func (p *Pacer) AddUpcoming(count int) { p.upcomingCount.Add(int64(count)) }

// ShedEarly rejects a new request in a sustained overload, if as many are queued or upcoming as
// are running. Those replace the running ones, so the others wait for one round trip at most.
func (p *Pacer) ShedEarly() error {
	upcomingCount := p.upcomingCount.Load()
	if upcomingCount == 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.inUse < p.limit || p.sheddableCount+upcomingCount < p.runningCount.Load() || p.getTime() >= p.sheddingEnd {
		return nil
	}
	return p.recordRejection()
}
