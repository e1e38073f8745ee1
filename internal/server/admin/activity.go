package admin

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// ActivityRequest asks for the samples that WriteActivity and the status page use.
var ActivityRequest = StatusRequest{SamplePrefixes: []string{
	"tierstore_client_", commitStageMetric, "process_cpu_seconds_total", "process_resident_memory_bytes",
}}

const commitStageMetric = "tierstore_metadata_commit_stage_seconds"

// GetTierReads returns the reads that each tier has served on a node since it started.
func (s *NodeStatus) GetTierReads() [object.TierCount]float64 {
	return sampleSet(s.Samples).getTierReads()
}

type sampleSet map[string]float64

func (s sampleSet) getTierReads() (counts [object.TierCount]float64) {
	for tier := range object.TierCount {
		counts[tier] = s[fmt.Sprintf("tierstore_client_reads_total{tier=%q}", tier)]
	}
	return counts
}

func (s sampleSet) sumPrefix(prefix string) (total float64) {
	for key, value := range s {
		if strings.HasPrefix(key, prefix) {
			total += value
		}
	}
	return total
}

// formatQuantile interpolates within a bucket, as Prometheus does.
func (s sampleSet) formatQuantile(histogram string, quantile float64) string {
	countsByBound := make(map[float64]float64)
	for key, count := range s {
		if text, isBucket := strings.CutPrefix(key, histogram+`_bucket{le="`); isBucket {
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64)
			countsByBound[bound] = count
		}
	}
	rank := quantile * countsByBound[math.Inf(1)]
	if rank == 0 {
		return "-"
	}
	var lowerBound, lowerCount float64
	for _, bound := range slices.Sorted(maps.Keys(countsByBound)) {
		if count := countsByBound[bound]; count >= rank && !math.IsInf(bound, 1) {
			return fmt.Sprintf("%.2f", 1000*(lowerBound+(bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)))
		} else if count < rank {
			lowerBound, lowerCount = bound, count
		}
	}
	return fmt.Sprintf(">%.0f", 1000*lowerBound)
}

// addRates adds the per-second change of each sample. A node that restarted, or
// that did not answer both times, is left out.
func (s sampleSet) addRates(previous, current *NodeStatus) {
	if previous == nil || current == nil || current.UptimeSeconds <= previous.UptimeSeconds {
		return
	}
	for key, value := range current.Samples {
		if key == "process_resident_memory_bytes" {
			s[key] += value
		} else {
			s[key] += max(0, value-previous.Samples[key]) / (current.UptimeSeconds - previous.UptimeSeconds)
		}
	}
}

func (s sampleSet) writeRow(table io.Writer, label string) {
	const read, commit = "tierstore_client_read_seconds", "tierstore_client_commit_seconds"
	readRate := s.sumPrefix("tierstore_client_reads_total")
	fmt.Fprintf(table, "%s\t%.0f\t%s\t%s\t", label, readRate, s.formatQuantile(read, 0.5), s.formatQuantile(read, 0.99))
	for _, rate := range s.getTierReads() {
		fmt.Fprintf(table, "%.0f\t", rate)
	}
	fmt.Fprintf(table, "%.0f\t%s\t%s\t%.0f\t%.2f\t%s\t\n", s[`tierstore_client_commits_total{result="applied"}`],
		s.formatQuantile(commit, 0.5), s.formatQuantile(commit, 0.99), s.sumPrefix("tierstore_client_failures_total"),
		s["process_cpu_seconds_total"], FormatBytes(int64(s["process_resident_memory_bytes"])))
}

// writeCommitStages writes the quantiles of each stage that has samples, in the order of a commit.
func (s sampleSet) writeCommitStages(output io.Writer) {
	var parts []string
	for _, stage := range []string{"pack", "queue", "sync", "execution", "stability"} {
		buckets := make(sampleSet)
		for key, count := range s {
			if name, hasStage := strings.CutSuffix(key, `, stage="`+stage+`"}`); hasStage {
				buckets[name+"}"] = count
			}
		}
		if median := buckets.formatQuantile(commitStageMetric, 0.5); median != "-" {
			parts = append(parts, fmt.Sprintf("%s %s/%s", stage, median, buckets.formatQuantile(commitStageMetric, 0.99)))
		}
	}
	if len(parts) > 0 {
		fmt.Fprintf(output, "\nStages of the log, as p50/p99: %s\n", strings.Join(parts, ", "))
	}
}

// WriteActivity writes the rates and latencies between two answers to ActivityRequest.
func WriteActivity(output io.Writer, previous, current *ClusterStatus, listsNodes bool) error {
	fmt.Fprintf(output, "%s  serving: %s  survives a site plus a node: %s\nRates are per second, and latencies in ms on the node.\n\n",
		time.Now().Format(time.TimeOnly), formatAnswer(current.IsServing), formatAnswer(current.SurvivesSitePlusNode))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tREADS\tP50\tP99\tMEMORY\tDISK\tNEIGHBOR\tREMOTE\tDURABLE\tCOMMITS\tP50\tP99\tFAILED\tCORES\tRSS\t")
	total := make(sampleSet)
	for site := range cluster.SiteCount {
		siteRates := make(sampleSet)
		for _, node := range current.Nodes {
			if before := previous.FindNode(node.Name); before != nil && node.Site == site {
				siteRates.addRates(before.Status, node.Status)
				total.addRates(before.Status, node.Status)
				if listsNodes {
					nodeRates := make(sampleSet)
					nodeRates.addRates(before.Status, node.Status)
					nodeRates.writeRow(table, node.Name)
				}
			}
		}
		siteRates.writeRow(table, fmt.Sprintf("site %d (%d/%d)", site, current.Sites[site].ServingNodeCount, current.Sites[site].NodeCount))
	}
	total.writeRow(table, "total")
	total.writeCommitStages(table)
	return table.Flush()
}
