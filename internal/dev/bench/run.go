// Package bench runs a workload against a store: it preloads, has generators
// offer the load, injects the faults, audits, checks the history and reports.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/workload"
)

// Target is the store under test.
type Target interface {
	// GetName names the store in the report.
	GetName() string
	GetNodes() []cluster.Node
	// Settle runs between the preload and the warmup, and returns notes for the report.
	Settle(ctx context.Context) (notes []string, err error)
	// InjectFault returns once the fault is in force.
	InjectFault(ctx context.Context, action, target string) (Fault, error)
	// GetUsage returns counters that never decrease, even if nodes die.
	GetUsage(ctx context.Context) (Usage, error)
	// MeasureRoundTrips returns those of sites 0-1, 0-2 and 1-2, or zeros.
	MeasureRoundTrips(ctx context.Context) [3]time.Duration
}

// Fault is a fault in force.
type Fault struct {
	// Nodes names the affected nodes.
	Nodes []string
	// Undo ends the fault.
	Undo func(context.Context) error
	// WaitUntilServing returns when Nodes serve again, after Undo.
	WaitUntilServing func(context.Context) error
}

// Usage is what a store has consumed and served.
type Usage struct {
	CPUSeconds float64
	TierReads  [object.TierCount]int64
}

// Options describe one run.
type Options struct {
	WorkloadText []byte
	Overrides    workload.Overrides
	// KeyRoot precedes every key.
	KeyRoot string
	// ClientCount is that of load.Config.
	ClientCount int
	// StartAt, unless zero, is the wall-clock time at which the warmup ends.
	StartAt time.Time
	// CheckTimeout bounds the checker. Zero is history.DefaultTimeout.
	CheckTimeout time.Duration
	// Observe, if set, runs from the end of the warmup, for example to profile.
	Observe func(ctx context.Context, duration time.Duration) error
	// LogProgress, if set, receives a line for each step.
	LogProgress func(format string, arguments ...any)
	// LogsEverySecond adds a line for each second of load.
	LogsEverySecond bool
}

// startMargin is the time that generators get to receive the start time.
const startMargin = 200 * time.Millisecond

// run is the state of one call of Run.
type run struct {
	Options
	workload *workload.Workload
	target   Target
	links    []*Link
	report   *report.Report
	// measureStart is the end of the warmup.
	measureStart time.Time
	faults       faultState
}

// Run runs the workload once, with the load spread over links. A violation is
// not an error; it is in the report.
func Run(ctx context.Context, target Target, links []*Link, options Options) (*report.Report, error) {
	definition, err := workload.Parse(options.WorkloadText, options.Overrides)
	if err != nil {
		return nil, err
	}
	if options.LogProgress == nil {
		options.LogProgress = func(string, ...any) {}
	}
	r := &run{Options: options, workload: definition, target: target, links: links, report: &report.Report{
		FormatVersion: report.FormatVersion, Workload: definition.Name, Store: target.GetName(), Interface: definition.Interface,
		Seed: definition.Seed, Rate: definition.Rate, DurationSeconds: definition.Duration.Seconds(), NodeCount: len(target.GetNodes()),
		ClientsPerSite: options.ClientCount, Faults: []report.Fault{}, Notes: []string{},
	}}
	for _, step := range []func(context.Context) error{r.validateFaults, r.configureGenerators, r.preload, r.offerLoad, r.audit, r.check} {
		if err := step(ctx); err != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
	return r.report, nil
}

// callAll calls use on every link in parallel.
func (r *run) callAll(ctx context.Context, use func(ctx context.Context, index int, link *Link) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, link := range r.links {
		group.Go(func() error { return use(ctx, index, link) })
	}
	return group.Wait()
}

func (r *run) preload(ctx context.Context) error {
	r.LogProgress("preloading %.1f MiB", float64(r.workload.GetPreloadedBytes())/(1<<20))
	if err := r.runPhase(ctx, "preload", func(ctx context.Context, link *Link) error { return link.call(ctx, "Preload", true, nil) }); err != nil {
		return err
	}
	notes, err := r.target.Settle(ctx)
	r.report.Notes = append(r.report.Notes, notes...)
	if r.workload.Interface == workload.InterfaceS3 && slices.ContainsFunc(r.workload.Operations, func(operation *workload.Operation) bool {
		return operation.Type == workload.Transaction || operation.Type == workload.Reserve
	}) {
		r.report.Notes = append(r.report.Notes, "S3 has no transactions or patches, so transaction and reserve operations used the Go client")
	}
	return err
}

// sleepUntil waits for offset after the end of the warmup.
func (r *run) sleepUntil(ctx context.Context, offset time.Duration) error {
	return clock.Sleep(ctx, time.Until(r.measureStart.Add(offset)))
}

func (r *run) measureRoundTrips(ctx context.Context) (milliseconds [3]float64) {
	for index, roundTrip := range r.target.MeasureRoundTrips(ctx) {
		milliseconds[index] = report.ToMilliseconds(roundTrip)
	}
	return milliseconds
}

func (r *run) offerLoad(ctx context.Context) error {
	r.report.IdleRTTMs = r.measureRoundTrips(ctx)
	if err := r.callAll(ctx, func(ctx context.Context, _ int, link *Link) error { return link.compareClocks(ctx) }); err != nil {
		return err
	}
	lead := startMargin + r.workload.Warmup.Duration
	if !r.StartAt.IsZero() {
		if time.Until(r.StartAt) < lead {
			return fmt.Errorf("the preload ended too late for a warmup that ends at %v: %w", r.StartAt, object.ErrInvalid)
		}
		lead = time.Until(r.StartAt)
	}
	r.measureStart = time.Now().Add(lead)
	r.LogProgress("offering %.0f ops/s: warmup %v, then %v", r.workload.Rate, r.workload.Warmup.Duration, r.workload.Duration.Duration)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return r.callAll(groupCtx, func(ctx context.Context, _ int, link *Link) error {
			link.measureStart = link.clock.convert(r.measureStart)
			return link.call(ctx, "Offer", link.measureStart, nil)
		})
	})
	group.Go(func() error { return r.runFaults(groupCtx) })
	group.Go(func() error { return r.measureUsage(groupCtx) })
	group.Go(func() error {
		// Delay inflates under load, so measure again, ahead of any fault.
		if r.sleepUntil(groupCtx, -min(r.workload.Warmup.Duration/2, 2*time.Second)) == nil {
			for index, milliseconds := range r.measureRoundTrips(groupCtx) {
				r.report.MeasuredRTTMs[index] = cmp.Or(milliseconds, r.report.IdleRTTMs[index])
			}
		}
		return nil
	})
	if r.LogsEverySecond {
		group.Go(func() error { return r.logEverySecond(groupCtx) })
	}
	if r.Observe != nil {
		group.Go(func() error {
			if err := r.sleepUntil(groupCtx, 0); err != nil {
				return err
			}
			return r.Observe(groupCtx, r.workload.Duration.Duration)
		})
	}
	return group.Wait()
}

// measureUsage reads the counters at both ends of the measured interval.
func (r *run) measureUsage(ctx context.Context) error {
	var usages [2]Usage
	clientSeconds := [2][]float64{make([]float64, len(r.links)), make([]float64, len(r.links))}
	for end, offset := range []time.Duration{0, r.workload.Duration.Duration} {
		if err := r.sleepUntil(ctx, offset); err != nil {
			return err
		}
		var group errgroup.Group
		group.Go(func() (err error) {
			usages[end], err = r.target.GetUsage(ctx)
			return err
		})
		if err := cmp.Or(r.callAll(ctx, func(ctx context.Context, index int, link *Link) error {
			return link.call(ctx, "GetCPUSeconds", true, &clientSeconds[end][index])
		}), group.Wait()); err != nil {
			return fmt.Errorf("read the counters at %v: %w", offset, err)
		}
	}
	r.report.CPUSeconds.Cluster, r.report.TierReads = usages[1].CPUSeconds-usages[0].CPUSeconds, map[string]int64{}
	for tier := range object.TierCount {
		r.report.TierReads[tier.String()] = usages[1].TierReads[tier] - usages[0].TierReads[tier]
	}
	for index := range r.links {
		r.report.CPUSeconds.Client += clientSeconds[1][index] - clientSeconds[0][index]
	}
	return nil
}
