package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"tierstore.example/tierstore/internal/base/object"
)

// WriteJSON writes value as one indented JSON object.
func WriteJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// Load reads a report that WriteJSON wrote.
func Load(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read report: %w", err)
	}
	report := &Report{}
	if err := json.Unmarshal(data, report); err != nil {
		return nil, fmt.Errorf("read report %s: %w: %w", path, err, object.ErrInvalid)
	}
	if report.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("report %s has format_version %d, expected %d: %w", path, report.FormatVersion, FormatVersion, object.ErrInvalid)
	}
	return report, nil
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	var text bytes.Buffer
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-12s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLine("Workload", "%q on %s through %s: %.0f ops/s for %g s, %d nodes, seed %d", r.Workload, r.Store, r.Interface, r.Rate, r.DurationSeconds, r.NodeCount, r.Seed)
	if r.ClientsPerSite > 0 {
		addLine("Clients", "%d in each site", r.ClientsPerSite)
	}
	addLine("Round trips", "%.1f ms under load, %.1f ms idle", r.MeasuredRTTMs, r.IdleRTTMs)
	addLine("Operations", "%v; %d conflicts retried", r.Counts, r.Conflicts)
	if r.FaultWindows.Offered > 0 {
		addLine("", "within %v of a fault: %v", FaultWindow, r.FaultWindows.Counts)
	}
	if r.Isolated.Offered > 0 {
		addLine("", "to cut-off or paused nodes: %v", r.Isolated.Counts)
	}
	if part := r.OwnInterface; part != nil {
		addLine("", "from generators with --interface: %v; p99 of warm reads %.2f ms, of commits %.2f ms",
			part.Counts, part.LatencyMs[classes[warmRead].name].P99, part.LatencyMs[classes[commit].name].P99)
	}
	addLine("Throughput", "%.0f ops/s, %.0f commits/s; headline %.0f ops/s", r.OpsPerSecond, r.CommitsPerSecond, r.HeadlineOpsPerSecond)
	addLine("CPU", "cluster %.1f s, client %.1f s; %.0f ops per cluster CPU second", r.CPUSeconds.Cluster, r.CPUSeconds.Client, r.OpsPerClusterCPUSecond)
	var tiers []string
	for tier := range object.TierCount {
		tiers = append(tiers, fmt.Sprintf("%v %d", tier, r.TierReads[tier.String()]))
	}
	addLine("Tier reads", "%s", strings.Join(tiers, ", "))
	addLine("Send delay", "p50 %.2f ms, p99 %.2f ms, max %.1f ms", r.GeneratorLagMs.P50, r.GeneratorLagMs.P99, r.GeneratorLagMs.Max)
	r.writeLatencyTable(&text)
	for _, fault := range r.Faults {
		addLine("Fault", "%s %s at %.1f s: %v", fault.Action, fault.Target, fault.AtSeconds, fault.Transition)
		if fault.OpsPerSecond > 0 {
			addLine("", "%.0f ops/s from %v after it", fault.OpsPerSecond, FaultWindow)
		}
		if fault.Heal != nil {
			addLine("", "undone at %.1f s: %v", fault.Heal.AtSeconds, fault.Heal.Transition)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Errors)) {
		addLine("Error", "%d x %s, such as %.200q", r.Errors[kind].Count, kind, r.Errors[kind].Example)
	}
	for _, trial := range r.Search {
		addLine("Search", "%.0f ops/s: %s", trial.Rate, formatVerdict(trial.SLOMisses))
	}
	for _, note := range r.Notes {
		addLine("Note", "%s", note)
	}
	addLine("Check", "%d violations in %d accesses to %d keys and seats (%.1f s); %d audit reads from sites %v",
		r.Violations, r.Check.AccessCount, r.Check.RegisterCount, r.Check.Seconds, r.Check.AuditReads, r.Check.AuditedSites)
	for _, violation := range r.ViolationExamples {
		addLine("VIOLATION", "%s: %s", violation.Kind, violation.Message)
	}
	addLine("SLO", "%s", formatVerdict(r.SLOMisses))
	_, err := text.WriteTo(output)
	return err
}

func formatVerdict(misses []string) string {
	if len(misses) == 0 {
		return "met"
	}
	return "missed: " + strings.Join(misses, "; ")
}

func (r *Report) writeLatencyTable(text *bytes.Buffer) {
	text.WriteString("\n")
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "latency, ms\tcount\tp50\tp99\tp99.9\tsite 0 p50/p99\tsite 1 p50/p99\tsite 2 p50/p99\tp99 limit\t")
	for _, class := range classes {
		latency := r.LatencyMs[class.name]
		if latency.Count == 0 {
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\t", class.name, latency.Count, latency.P50, latency.P99, latency.P999)
		for _, site := range r.Sites {
			fmt.Fprintf(table, "%.2f / %.2f\t", site.LatencyMs[class.name].P50, site.LatencyMs[class.name].P99)
		}
		if class.limit > 0 {
			fmt.Fprint(table, ToMilliseconds(class.limit))
		}
		fmt.Fprintln(table, "\t")
	}
	_ = table.Flush() // A bytes.Buffer never fails.
	text.WriteString("\n")
}

// String lists the outcomes.
func (c Counts) String() string {
	return fmt.Sprintf("%d offered, %d succeeded, %d failed, %d unknown", c.Offered, c.Succeeded, c.Failed, c.Unknown)
}

// String describes the effect.
func (t Transition) String() string {
	if !t.IsSLORecovered {
		return fmt.Sprintf("writes stalled %.0f ms, never back in the SLO", t.WriteStallMs)
	}
	return fmt.Sprintf("writes stalled %.0f ms, back in the SLO after %.0f ms", t.WriteStallMs, t.SLORecoveryMs)
}
