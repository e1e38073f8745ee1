package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock/timerfd"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/driver"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/workload"
)

const (
	// Send times lie on a grid with about burstLength operations per point, as
	// waking a thread costs far more than an operation.
	burstLength                      = 8
	minSendInterval, maxSendInterval = 100 * time.Microsecond, time.Millisecond
	// ratePerLane is the rate that one dispatching thread keeps with ease.
	ratePerLane = 150_000
	// maxInFlightCount bounds a generator's operations in progress, and again its
	// isolated ones. Beyond it an operation fails without being sent.
	maxInFlightCount  = 1 << 17
	minProcessorCount = 3
	// A stall leaves a worker for each operation that it delayed, and their stacks
	// would lengthen every later garbage collection. Commits end in batches, and with fewer
	// idle workers each batch would end some and the next would have to start them again.
	maxIdleWorkerCount = 8192
	// The operations sent within contextInterval share contextCount contexts, which
	// saves a timer per operation. They would contend for the lock of a single one.
	contextInterval, contextCount = 20 * time.Millisecond, 16
	// drainMargin is how long after its timeout an operation counts as stuck.
	drainMargin = time.Minute
)

// Routing says where operations go from time From, as faults come and go.
type Routing struct {
	From  time.Duration
	Sites [workload.SiteCount]SiteRouting
}

// SiteRouting is the state of one site.
type SiteRouting struct {
	// IsDown moves the site's clients to the other sites.
	IsDown bool
	// IsIsolated says that the site is cut off or paused. It keeps its clients.
	IsIsolated bool
	// IsolatedNodes are cut off or paused. Each keeps a 1/NodeCount share.
	IsolatedNodes []string
	NodeCount     int
}

// AddRouting applies routing to the operations scheduled from routing.From.
func (g *Generator) AddRouting(routing Routing, _ *None) error {
	g.routings.Store(new(append(slices.Clone(*g.routings.Load()), routing)))
	return nil
}

// job is one operation on its way to a worker.
type job struct {
	ctx        context.Context
	client     workload.Client
	site       int
	store      driver.Store
	isIsolated bool
}

// route draws the job of operation index. The site is a function of the index
// and the routing alone, so generators of different sites agree on it.
func (g *Generator) route(index uint64, sendTime time.Duration) (next job) {
	next.client = workload.Client{Random: workload.NewRandom(g.workload.Seed, index)}
	random := &next.client.Random
	next.client.HomeSite = random.DrawWeighted(g.workload.SiteWeights)
	routings := *g.routings.Load()
	for routings[len(routings)-1].From > sendTime {
		routings = routings[:len(routings)-1]
	}
	sites := &routings[len(routings)-1].Sites
	next.site = next.client.HomeSite
	// The draw is made even if it is not needed, so that faults change no key.
	draw := random.DrawFraction()
	if sites[next.site].IsDown {
		step := 1 + int(2*draw)
		for _, offset := range []int{step, workload.SiteCount - step} {
			if other := (next.client.HomeSite + offset) % workload.SiteCount; !sites[other].IsDown && (sites[next.site].IsDown || sites[next.site].IsIsolated) {
				next.site = other
			}
		}
		draw = math.Mod(2*draw, 1)
	}
	routing, stores := &sites[next.site], &g.sites[next.site]
	if nodeIndex := int(draw * float64(routing.NodeCount)); routing.IsIsolated {
		next.store, next.isIsolated = stores.Isolated, true
	} else if nodeIndex < len(routing.IsolatedNodes) && stores.Nodes[routing.IsolatedNodes[nodeIndex]] != nil {
		next.store, next.isIsolated = stores.Nodes[routing.IsolatedNodes[nodeIndex]], true
	} else {
		next.store = stores.Load
	}
	return next
}

// Offer runs the warmup, which ends at measureStart on the generator's clock,
// and the measured interval. It returns when every operation has ended.
func (g *Generator) Offer(measureStart time.Duration, _ *None) error {
	defer g.heap.release()
	g.measureStart = g.origin.Add(measureStart)
	g.log("the warmup ends at Unix time %.3f", float64(time.Now().Add(-g.getTime()).UnixMilli())/1000)
	schedule := g.workload.GetSchedule()
	peakRate := schedule.GetPeakRate() * g.config.KeyShare.getFraction()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(g.getProcessorCount(peakRate)))
	laneCount := int(min(math.Ceil(peakRate/ratePerLane), float64(runtime.GOMAXPROCS(0))))
	lag := report.NewHistogram(2)
	var lanes errgroup.Group
	for laneIndex := range laneCount {
		lanes.Go(func() error {
			lane := &lane{generator: g, maxJobCount: maxInFlightCount / int64(laneCount), lag: report.NewHistogram(2)}
			err := lane.dispatch(schedule, int64(laneIndex), int64(laneCount))
			g.mutex.Lock()
			lag.Merge(lane.lag)
			g.mutex.Unlock()
			return errors.Join(err, lane.drain())
		})
	}
	err := lanes.Wait()
	g.log("sent 99%% of the operations within %.1f ms of their schedule", report.GetLatency(lag).P99)
	g.recording.Lag, g.recording.Errors = lag.Export(), g.errors.export()
	return err
}

// getProcessorCount returns no more processors than rate needs. Idle ones wake
// each other for every burst, which doubles the generator's CPU time. The handshakes, probes and
// unshared writes of separate clients do not follow from the rate.
func (g *Generator) getProcessorCount(rate float64) int {
	ratePerProcessor := g.sites[max(g.role.Site, 0)].RatePerProcessor
	hasLargeObjects := slices.ContainsFunc(g.datasets, func(d *dataset) bool { return d.Size.Max > report.MaxSLOObjectSize })
	if ratePerProcessor == 0 || hasLargeObjects || g.config.ClientCount > 1 || os.Getenv("GOMAXPROCS") != "" {
		return runtime.GOMAXPROCS(0)
	}
	return min(runtime.GOMAXPROCS(0), minProcessorCount+int(rate/ratePerProcessor))
}

// lane dispatches a share of the schedule to its own workers.
type lane struct {
	generator   *Generator
	maxJobCount int64
	lag         *hdrhistogram.Histogram
	contexts    [contextCount]context.Context
	contextEnd  time.Duration

	// idleWorkers is a stack, so that the same few workers stay in the CPU
	// cache. Only the lane pops, so compare-and-swap is safe from ABA.
	idleWorkers atomic.Pointer[worker]
	// jobCount and isolatedJobCount are the jobs in progress.
	jobCount, isolatedJobCount atomic.Int64
	workerCount                atomic.Int64
	// siteJobCounts are those of the sites that have a MaxInFlightCount.
	siteJobCounts [workload.SiteCount]atomic.Int64
}

// dispatch starts operations first, first+stride, ... of the generator's share at their send times.
func (l *lane) dispatch(schedule workload.Schedule, first, stride int64) error {
	g := l.generator
	timer, err := timerfd.New()
	if err != nil {
		return err
	}
	defer timer.Close()
	rate := g.workload.Rate * g.config.KeyShare.getFraction()
	sendInterval := min(max(time.Duration(burstLength/rate*float64(time.Second)), minSendInterval), maxSendInterval)
	position, count, rejecter := first, schedule.GetCount(), newWorker(g)
	errFull := fmt.Errorf("the generator is at its limit of operations in progress, %d in all or that of the site's interface: %w", l.maxJobCount, object.ErrOverloaded)
	l.contextEnd = math.MinInt64
	var lateness latenessTracker
	return timer.Run(func() (isDone bool) {
		for ; g.ctx.Err() == nil; position += stride {
			index := uint64(g.config.SiteShare.getNumber(position))
			if index >= count {
				break
			}
			sendTime := schedule.GetSendTime(index) - g.workload.Warmup.Duration
			scheduled := sendTime - (sendTime%sendInterval+sendInterval)%sendInterval
			now := g.getTime()
			if now < scheduled {
				timer.Set(min(scheduled-now, 100*time.Millisecond))
				return false
			}
			// Generators have different grids, and must agree on the routing.
			next := g.route(index, sendTime)
			next.client.Elapsed = scheduled
			if !g.drivesSite(next.site) {
				continue
			}
			if scheduled >= 0 {
				report.RecordDuration(l.lag, now-scheduled)
			}
			next.ctx = l.getContext(uint64(position/stride), scheduled)
			if lateness.isStale(now, scheduled) {
				rejecter.reject(next, errStale)
			} else if !l.start(next) {
				rejecter.reject(next, errFull)
			}
		}
		return true
	})
}

// getContext returns a context that ends no earlier than the operation's timeout.
func (l *lane) getContext(sequence uint64, scheduled time.Duration) context.Context {
	if scheduled >= l.contextEnd {
		l.contextEnd, l.contexts = scheduled+contextInterval, [contextCount]context.Context{}
	}
	ctx := &l.contexts[sequence%contextCount]
	if *ctx == nil {
		*ctx = newExpiringContext(l.generator.ctx, l.generator.measureStart.Add(l.contextEnd+l.generator.timeout))
	}
	return *ctx
}

// newExpiringContext returns a context that only its deadline or parent ends.
func newExpiringContext(parent context.Context, deadline time.Time) context.Context {
	ctx, cancel := context.WithDeadline(parent, deadline)
	context.AfterFunc(ctx, cancel)
	return ctx
}

func (l *lane) getJobCount(next *job) *atomic.Int64 {
	if next.isIsolated {
		return &l.isolatedJobCount
	}
	return &l.jobCount
}

// start gives next to a worker, unless too many jobs are in progress.
func (l *lane) start(next job) bool {
	if count := l.getJobCount(&next); count.Add(1) > l.maxJobCount {
		count.Add(-1)
		return false
	}
	// A worker that only finds its store full would still queue for a processor, ahead of the lane.
	if limit := l.generator.sites[next.site].MaxInFlightCount; limit > 0 && l.siteJobCounts[next.site].Add(1) > limit {
		l.finishJob(&next)
		return false
	}
	idle := l.idleWorkers.Load()
	for idle != nil && !l.idleWorkers.CompareAndSwap(idle, idle.nextIdle) {
		idle = l.idleWorkers.Load()
	}
	if idle == nil {
		idle = newWorker(l.generator)
		l.workerCount.Add(1)
		go l.serve(idle)
	}
	idle.jobs <- next
	return true
}

func (l *lane) serve(w *worker) {
	for next := range w.jobs {
		w.execute(next)
		if l.workerCount.Load()-l.jobCount.Load()-l.isolatedJobCount.Load() >= maxIdleWorkerCount {
			l.workerCount.Add(-1)
			l.finishJob(&next)
			return
		}
		for w.nextIdle = l.idleWorkers.Load(); !l.idleWorkers.CompareAndSwap(w.nextIdle, w); {
			w.nextIdle = l.idleWorkers.Load()
		}
		l.finishJob(&next)
	}
}

func (l *lane) finishJob(finished *job) {
	if l.generator.sites[finished.site].MaxInFlightCount > 0 {
		l.siteJobCounts[finished.site].Add(-1)
	}
	l.getJobCount(finished).Add(-1)
}

// drain waits for the last jobs, and ends the workers.
func (l *lane) drain() error {
	defer func() {
		for w := l.idleWorkers.Swap(nil); w != nil; w = w.nextIdle {
			close(w.jobs)
		}
	}()
	timeout := l.generator.timeout + drainMargin
	for deadline := time.Now().Add(timeout); l.generator.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		count := l.jobCount.Load() + l.isolatedJobCount.Load()
		if count == 0 {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d operations are unaccounted for: they did not return within %v of the last send time", count, timeout)
		}
	}
	return l.generator.ctx.Err()
}
