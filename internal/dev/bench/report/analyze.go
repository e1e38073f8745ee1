package report

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

const (
	// FaultWindow is the time after a fault begins or ends that the SLO leaves out.
	FaultWindow = 5 * time.Second
	// maxGeneratorLag is the p99 of the send delay above which a run is void.
	maxGeneratorLag = 20 * time.Millisecond
)

// accumulator collects one Part.
type accumulator struct {
	counts     Counts
	histograms [classCount]*hdrhistogram.Histogram
	// isCoarse trades precision for memory.
	isCoarse bool
}

func (a *accumulator) add(sample *Sample) {
	if sample.has(IsOperation) {
		a.counts.add(sample.Outcome)
	}
	if sample.class != unclassified {
		a.record(sample.class, sample.End-sample.Start)
	}
	if sample.class <= coldRead {
		a.record(allReads, sample.End-sample.Start)
	}
}

func (a *accumulator) record(class class, latency time.Duration) {
	if a.histograms[class] == nil && a.isCoarse {
		a.histograms[class] = NewHistogram(2)
	} else if a.histograms[class] == nil {
		a.histograms[class] = NewHistogram(3)
	}
	RecordDuration(a.histograms[class], latency)
}

// getPart always has the classes of the SLO, and the others if they occurred.
func (a *accumulator) getPart() Part {
	part := Part{Counts: a.counts, LatencyMs: map[string]Latency{}}
	for class := range classCount {
		if a.histograms[class] != nil || class <= allReads && !a.isCoarse {
			part.LatencyMs[classes[class].name] = GetLatency(a.histograms[class])
		}
	}
	return part
}

// analysis is the state of one pass over the samples.
type analysis struct {
	report       *Report
	duration     time.Duration
	windowStarts []time.Duration

	covered, isolated, faultWindows accumulator
	ownInterface                    accumulator
	sites                           [workload.SiteCount]accumulator
	siteCounts                      [workload.SiteCount]Counts
	seconds                         []accumulator
	ticks                           []tick
	// writes has each site's write operations, if there is a fault.
	writes [workload.SiteCount][]Sample
}

// Analyze fills in everything that derives from samples, which it consumes, and
// gives the SLO verdict. The other fields must be set. It returns the number of
// operations in samples, with those of the warmup.
func (r *Report) Analyze(samples *Samples) (operationCount uint64) {
	a := &analysis{report: r, duration: toDuration(r.DurationSeconds)}
	a.seconds = make([]accumulator, (a.duration+time.Second-1)/time.Second)
	a.ticks = make([]tick, len(a.seconds)*ticksPerSecond)
	for index := range a.seconds {
		a.seconds[index].isCoarse = true
	}
	for _, fault := range r.Faults {
		a.windowStarts = append(a.windowStarts, toDuration(fault.AtSeconds))
		if fault.Heal != nil {
			a.windowStarts = append(a.windowStarts, toDuration(fault.Heal.AtSeconds))
		}
	}
	classifySamples(samples)
	for _, chunk := range samples.TakeChunks() {
		for index := range chunk {
			a.addSample(&chunk[index])
			if chunk[index].has(IsOperation) {
				operationCount++
			}
		}
	}
	a.fillReport()
	a.measureFaults()
	return operationCount
}

func (a *analysis) addSample(sample *Sample) {
	if sample.Outcome == history.Succeeded && sample.End >= 0 && sample.End < a.duration {
		if sample.has(IsOperation) {
			a.ticks[sample.End/tickLength].completedCount++
		}
		if sample.has(IsCommit) {
			a.ticks[sample.End/tickLength].commitCount++
		}
	}
	if len(a.windowStarts) > 0 && sample.has(IsCommit) && !sample.has(IsIsolated) {
		a.writes[sample.Site] = append(a.writes[sample.Site], *sample)
	}
	if sample.Start < 0 || sample.class == unclassified && !sample.has(IsOperation) {
		return
	}
	if sample.has(IsOperation) {
		a.report.add(sample.Outcome)
		a.siteCounts[sample.Site].add(sample.Outcome)
	}
	if sample.has(IsIsolated) {
		a.isolated.add(sample)
		return
	}
	if sample.Start < a.duration {
		a.seconds[sample.Start/time.Second].add(sample)
		a.ticks[sample.Start/tickLength].sites[sample.Site].add(sample)
	}
	for _, start := range a.windowStarts {
		if sample.End >= start && sample.Start < start+FaultWindow {
			a.faultWindows.add(sample)
			return
		}
	}
	if sample.has(HasOwnInterface) {
		a.ownInterface.add(sample)
	}
	a.covered.add(sample)
	a.sites[sample.Site].add(sample)
}

func (a *analysis) fillReport() {
	r := a.report
	covered := a.covered.getPart()
	r.SLO, r.LatencyMs, r.Isolated, r.FaultWindows = covered.Counts, covered.LatencyMs, a.isolated.getPart(), a.faultWindows.getPart()
	if a.ownInterface.counts.Offered > 0 {
		r.OwnInterface = new(a.ownInterface.getPart())
	}
	for site := range r.Sites {
		r.Sites[site] = Part{Counts: a.siteCounts[site], LatencyMs: a.sites[site].getPart().LatencyMs}
	}
	var completedCount, commitCount int64
	for index := range a.seconds {
		part := a.seconds[index].getPart()
		second := Second{Second: index, Counts: part.Counts, LatencyMs: part.LatencyMs}
		for _, tick := range a.ticks[index*ticksPerSecond:][:ticksPerSecond] {
			second.Completed, second.Commits = second.Completed+tick.completedCount, second.Commits+tick.commitCount
		}
		completedCount, commitCount = completedCount+second.Completed, commitCount+second.Commits
		r.Timeline = append(r.Timeline, second)
	}
	r.OpsPerSecond, r.CommitsPerSecond = float64(completedCount)/r.DurationSeconds, float64(commitCount)/r.DurationSeconds
	if r.CPUSeconds.Cluster > 0 {
		r.OpsPerClusterCPUSecond = float64(completedCount) / r.CPUSeconds.Cluster
	}
}

// Judge sets SLOMet, SLOMisses and IsVoid, once Violations is final.
func (r *Report) Judge() {
	r.SLOMisses = []string{}
	addMiss := func(format string, arguments ...any) {
		r.SLOMisses = append(r.SLOMisses, fmt.Sprintf(format, arguments...))
	}
	if r.Violations > 0 {
		addMiss("%d violations", r.Violations)
	}
	r.IsVoid = r.GeneratorLagMs.P99 > ToMilliseconds(maxGeneratorLag)
	if r.IsVoid {
		addMiss("the run is void: the generator fell behind by %.1f ms at p99, limit %v", r.GeneratorLagMs.P99, maxGeneratorLag)
	}
	if r.SLO.Offered == 0 {
		addMiss("no operation lies outside the fault windows")
	}
	if failureCount := r.SLO.Failed + r.SLO.Unknown; float64(failureCount) > MaxFailureShare*float64(r.SLO.Offered) {
		addMiss("%d of %d operations failed, limit %g%%", failureCount, r.SLO.Offered, 100*MaxFailureShare)
	}
	for site, part := range r.Sites {
		for _, class := range classes {
			if p99 := part.LatencyMs[class.name].P99; class.limit > 0 && p99 > ToMilliseconds(class.limit) {
				addMiss("site %d %s p99 is %.1f ms, limit %v", site, class.name, p99, class.limit)
			}
		}
	}
	r.SLOMet = len(r.SLOMisses) == 0
}
