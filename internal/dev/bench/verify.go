package bench

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"tierstore.example/tierstore/internal/dev/bench/load"
	"tierstore.example/tierstore/internal/dev/bench/report"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

// The audit reads every written key. Of each dataset's preloaded keys it reads
// all, or an even sample of at most this many keys and about this many bytes.
const (
	maxAuditedPreloadCount = 1 << 20
	maxAuditedPreloadBytes = 4 << 30
)

// maxTransferCount bounds the recordings in transfer, each of which is in memory twice.
const maxTransferCount = 16

// getAuditedSites returns the sites that must be able to read: none if a
// majority of sites is lost, and not the ends of a cut link, one of which the
// cluster evicts.
func (r *run) getAuditedSites() []int {
	lostSites, sites := getLostSites(r.getRouting()), []int{}
	for site := 0; site < workload.SiteCount && len(lostSites) <= workload.SiteCount/2; site++ {
		if !slices.Contains(lostSites, site) && !slices.ContainsFunc(r.faults.active, func(fault *activeFault) bool {
			return strings.HasPrefix(fault.Target, "link:") && strings.Contains(fault.Target, fmt.Sprint(site))
		}) {
			sites = append(sites, site)
		}
	}
	return sites
}

func (r *run) audit(ctx context.Context) error {
	sites, err := r.prepareAudit(ctx)
	if err != nil {
		return err
	}
	writtenKeys := make([][]history.Key, len(r.links))
	if err := r.callAll(ctx, func(ctx context.Context, index int, link *Link) error {
		return link.call(ctx, "GetWrittenKeys", true, &writtenKeys[index])
	}); err != nil {
		return err
	}
	keys := slices.Concat(writtenKeys...)
	for _, dataset := range r.workload.Datasets {
		typicalSize := max(dataset.Size.Median, dataset.Size.Min, dataset.Size.Max/16)
		stride := 1 + (dataset.Count-1)/max(1, min(maxAuditedPreloadCount, maxAuditedPreloadBytes/int64(typicalSize)))
		for index := int64(0); index < dataset.Count; index += max(stride, 1) {
			keys = append(keys, load.GetHistoryKey(dataset, index))
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	r.report.Check.AuditedSites = sites
	r.LogProgress("auditing %d keys from sites %v", len(keys), sites)
	return r.runPhase(ctx, "audit", func(ctx context.Context, link *Link) error {
		peers := slices.DeleteFunc(slices.Clone(r.links), func(other *Link) bool { return other.role.Site != link.role.Site })
		position := slices.Index(peers, link)
		return link.call(ctx, "Audit", load.AuditRequest{Keys: keys[len(keys)*position/len(peers) : len(keys)*(position+1)/len(peers)], Sites: sites}, nil)
	})
}

// prepareAudit returns the sites to audit from. Faults that last stay in force,
// unless they leave the cluster unable to serve.
func (r *run) prepareAudit(ctx context.Context) ([]int, error) {
	if sites := r.getAuditedSites(); len(sites) > 0 && r.hasQuorum() {
		return sites, nil
	}
	r.report.Notes = append(r.report.Notes, "the lasting faults left no majority, so they were undone before the audit")
	ctx, cancel := context.WithTimeout(ctx, rejoinTimeout)
	defer cancel()
	for _, fault := range r.faults.active {
		if err := fault.injected.Undo(ctx); err != nil {
			return nil, fmt.Errorf("undo %s %s: %w", fault.Action, fault.Target, err)
		}
	}
	r.faults.active = nil
	return r.getAuditedSites(), nil
}

// hasQuorum reports whether a majority of the metadata nodes is unaffected.
func (r *run) hasQuorum() bool {
	balance := 0
	for _, node := range r.target.GetNodes() {
		if !node.Metadata {
			continue
		}
		balance++
		if slices.ContainsFunc(r.faults.active, func(fault *activeFault) bool {
			return (fault.isKill() || fault.isIsolation()) && slices.Contains(fault.injected.Nodes, node.Name)
		}) {
			balance -= 2
		}
	}
	return balance > 0
}

func (r *run) getCheckOptions() history.Options {
	options := history.Options{InitialValue: workload.PreloadWriter, Timeout: r.CheckTimeout, FormatKey: func(key history.Key) string {
		datasetIndex, index := load.SplitHistoryKey(key)
		if datasetIndex >= len(r.workload.Datasets) {
			return fmt.Sprintf("rewritten seat map %x", uint64(key))
		}
		dataset := r.workload.Datasets[datasetIndex]
		return dataset.FormatKey(r.KeyRoot+dataset.GetKeyPrefix(), index)
	}}
	for _, dataset := range r.workload.Datasets {
		if dataset.Count > 0 {
			options.InitialKeys = append(options.InitialKeys, history.KeyRange{First: load.GetHistoryKey(dataset, 0), Last: load.GetHistoryKey(dataset, dataset.Count-1)})
		}
	}
	return options
}

// collect merges the recordings of all generators.
func (r *run) collect(ctx context.Context) (*load.Recording, error) {
	merged, summaries := &load.Recording{}, make([]load.Summary, len(r.links))
	if local := r.links[0].local; local != nil {
		merged = load.GetRecording(local)
	}
	// The transfers would delay the probes, and so widen every operation.
	err := r.callAll(ctx, func(ctx context.Context, _ int, link *Link) error {
		return link.measureClockError(ctx, r.measureStart)
	})
	if err != nil {
		return nil, err
	}
	transfers := make(chan struct{}, maxTransferCount)
	resumptions := newResumptions(r.report.Faults, r.links)
	err = r.callAll(ctx, func(ctx context.Context, index int, link *Link) (err error) {
		transfers <- struct{}{}
		defer func() { <-transfers }()
		if index == 0 && link.local != nil {
			summaries[index] = merged.Summary
		} else {
			summaries[index], err = link.mergeRecording(ctx, merged, func(sample *report.Sample) { resumptions.add(index, sample) })
			// The generator can serve another run during a long check.
			link.Close()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(r.links) > 1 {
		worst := slices.MaxFunc(r.links, func(a, b *Link) int { return cmp.Compare(a.clockError, b.clockError) })
		r.LogProgress("merged %d recordings, with clock errors of at most %v", len(r.links), worst.clockError)
		resumptions.log(r.LogProgress)
	}
	lag := report.NewHistogram(2)
	r.report.Errors = map[string]report.ErrorCount{}
	for _, summary := range summaries {
		lag.Merge(hdrhistogram.Import(summary.Lag))
		r.report.Conflicts += summary.ConflictCount
		r.report.Check.AuditReads += summary.AuditReadCount
		for kind, count := range summary.Errors {
			r.report.Errors[kind] = report.ErrorCount{Count: count.Count + r.report.Errors[kind].Count, Example: count.Example}
		}
	}
	r.report.GeneratorLagMs = report.GetLatency(lag)
	return merged, nil
}

func (r *run) check(ctx context.Context) error {
	r.LogProgress("checking the history")
	// The heap is large and free of pointers, so frequent collection is cheap.
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	start := time.Now()
	recording, err := r.collect(ctx)
	if err != nil {
		return err
	}
	if actual, expected := r.report.Analyze(&recording.Samples), r.workload.GetSchedule().GetCount(); actual != expected {
		recording.History.RecordViolation(history.Unaccounted, "%d operations have an outcome, expected %d", actual, expected)
	}
	result := recording.History.Check(r.getCheckOptions())
	r.report.Violations, r.report.ViolationExamples = result.ViolationCount, append([]history.Violation{}, result.Examples...)
	r.report.Check.AccessCount, r.report.Check.RegisterCount = result.AccessCount, result.RegisterCount
	if result.IsUndecided {
		r.report.Notes = append(r.report.Notes,
			"the search for a serial order reached its limit, so concurrent deletes and blind writes are not fully checked")
	}
	r.report.Check.Seconds = time.Since(start).Seconds()
	r.report.Judge()
	return nil
}
