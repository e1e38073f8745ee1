package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/dev/workload"
)

// FormatVersion is the version of the JSON report.
const FormatVersion = 1

// Report is the result of one run. Its JSON names are a stable interface. Unless
// noted, figures cover the operations scheduled after the warmup.
type Report struct {
	FormatVersion   int     `json:"format_version"`
	Workload        string  `json:"workload"`
	Store           string  `json:"store"`
	Interface       string  `json:"interface"`
	ClientsPerSite  int     `json:"clients_per_site,omitempty"`
	Seed            int64   `json:"seed"`
	Rate            float64 `json:"rate"`
	DurationSeconds float64 `json:"duration_seconds"`
	NodeCount       int     `json:"nodes"`

	Counts
	// Violations covers the warmup and the audit too.
	Violations        int                 `json:"violations"`
	ViolationExamples []history.Violation `json:"violation_examples"`
	// OpsPerSecond and CommitsPerSecond count what succeeded during the duration.
	OpsPerSecond     float64 `json:"ops_per_second"`
	CommitsPerSecond float64 `json:"commits_per_second"`
	// HeadlineOpsPerSecond counts from the end of the window of the first
	// fault that takes out a site. Without one it is OpsPerSecond.
	HeadlineOpsPerSecond float64 `json:"headline_ops_per_second"`
	SLOMet               bool    `json:"slo_met"`
	// SLOMisses says why SLOMet is false.
	SLOMisses []string `json:"slo_misses"`
	// IsVoid says that the generator fell behind, so the rate was not offered.
	IsVoid         bool    `json:"void"`
	GeneratorLagMs Latency `json:"generator_lag_ms"`

	CPUSeconds             CPUSeconds `json:"cpu_seconds"`
	OpsPerClusterCPUSecond float64    `json:"ops_per_cluster_cpu_second"`
	// LatencyMs and SLO leave out Isolated and FaultWindows.
	LatencyMs map[string]Latency       `json:"latency_ms"`
	SLO       Counts                   `json:"slo"`
	Sites     [workload.SiteCount]Part `json:"sites"`
	// Isolated is the requests to a cut-off site or a paused node.
	Isolated Part `json:"isolated"`
	// FaultWindows is the other operations that overlap the window after a
	// fault begins or ends.
	FaultWindows Part `json:"fault_windows"`
	// OwnInterface is the part of SLO and LatencyMs from generators that replace the workload's interface.
	OwnInterface *Part `json:"own_interface,omitempty"`

	TierReads map[string]int64 `json:"tier_reads"`
	Faults    []Fault          `json:"faults"`
	// MeasuredRTTMs is for sites 0-1, 0-2 and 1-2, under load. IdleRTTMs is
	// from before the warmup.
	MeasuredRTTMs [3]float64 `json:"measured_rtt_ms"`
	IdleRTTMs     [3]float64 `json:"idle_rtt_ms"`
	// Conflicts counts the attempts of transactions that were retried.
	Conflicts int64                 `json:"conflicts"`
	Errors    map[string]ErrorCount `json:"errors"`
	Check     Check                 `json:"check"`
	Notes     []string              `json:"notes"`
	Timeline  []Second              `json:"timeline"`
	// Search lists every run of a search for the highest rate inside the SLO.
	Search []Trial `json:"search,omitempty"`
}

// Counts has the outcomes of operations. Offered is the sum of the others.
type Counts struct {
	Offered   int64 `json:"offered"`
	Succeeded int64 `json:"succeeded"`
	Failed    int64 `json:"failed"`
	Unknown   int64 `json:"unknown"`
}

func (c *Counts) add(outcome history.Outcome) {
	c.Offered++
	switch outcome {
	case history.Succeeded:
		c.Succeeded++
	case history.Failed:
		c.Failed++
	default:
		c.Unknown++
	}
}

// Part is a subset of the operations.
type Part struct {
	Counts
	LatencyMs map[string]Latency `json:"latency_ms"`
}

// Latency is a distribution in milliseconds. It is all zero without samples.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// CPUSeconds is the CPU time used during the duration.
type CPUSeconds struct {
	// Cluster covers the nodes, the mounts and the S3 gateways.
	Cluster float64 `json:"cluster"`
	Client  float64 `json:"client"`
}

// Fault is one injected fault and its effect.
type Fault struct {
	Action    string   `json:"action"`
	Target    string   `json:"target"`
	Nodes     []string `json:"nodes"`
	AtSeconds float64  `json:"at_seconds"`
	Transition
	// OpsPerSecond counts from the end of the fault's window until it is undone.
	OpsPerSecond float64 `json:"ops_per_second"`
	// Heal is absent if the fault lasted.
	Heal *Heal `json:"heal,omitempty"`
	// LostSites are the sites that cannot serve during the fault.
	LostSites []int `json:"lost_sites"`
}

// Heal is the end of a fault and its effect.
type Heal struct {
	AtSeconds float64 `json:"at_seconds"`
	Transition
}

// Transition is the effect of the beginning or the end of a fault.
type Transition struct {
	// WriteStallMs is the longest time for which some remaining site had a write
	// waiting and acknowledged none.
	WriteStallMs float64 `json:"write_stall_ms"`
	// SlowestCommitMs is the longest latency of a commit in those sites that overlaps the transition.
	SlowestCommitMs float64 `json:"slowest_commit_ms"`
	// SLORecoveryMs is the time until a second's operations meet the SLO again.
	// If IsSLORecovered is false, it is the time to the end of the run.
	SLORecoveryMs  float64 `json:"slo_recovery_ms"`
	IsSLORecovered bool    `json:"slo_recovered"`
}

// ErrorCount counts one kind of error, over the warmup too.
type ErrorCount struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

// Check says how much was verified.
type Check struct {
	AccessCount   int     `json:"accesses"`
	RegisterCount int     `json:"keys_and_seats"`
	AuditReads    int64   `json:"audit_reads"`
	AuditedSites  []int   `json:"audited_sites"`
	Seconds       float64 `json:"seconds"`
}

// Second is one second of the timeline, without the isolated requests. Counts
// and latencies are of the operations scheduled in it.
type Second struct {
	Second int `json:"second"`
	Counts
	// Completed and Commits count what succeeded during the second.
	Completed int64              `json:"completed"`
	Commits   int64              `json:"commits"`
	LatencyMs map[string]Latency `json:"latency_ms"`
}

// Trial is one run of a search.
type Trial struct {
	Rate                   float64            `json:"rate"`
	OpsPerSecond           float64            `json:"ops_per_second"`
	OpsPerClusterCPUSecond float64            `json:"ops_per_cluster_cpu_second"`
	SLOMet                 bool               `json:"slo_met"`
	SLOMisses              []string           `json:"slo_misses"`
	LatencyMs              map[string]Latency `json:"latency_ms"`
}

// GetTrial summarizes the report.
func (r *Report) GetTrial() Trial {
	return Trial{r.Rate, r.OpsPerSecond, r.OpsPerClusterCPUSecond, r.SLOMet, r.SLOMisses, r.LatencyMs}
}

// maxRecordedLatency is the value that longer latencies are recorded as.
const maxRecordedLatency = time.Hour

// NewHistogram returns a histogram for RecordDuration, exact to digitCount digits.
func NewHistogram(digitCount int) *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxRecordedLatency.Microseconds(), digitCount)
}

// RecordDuration adds duration to histogram.
func RecordDuration(histogram *hdrhistogram.Histogram, duration time.Duration) {
	_ = histogram.RecordValue(min(max(duration, 0), maxRecordedLatency).Microseconds()) // The value is in range.
}

// GetLatency summarizes a histogram, which may be nil.
func GetLatency(histogram *hdrhistogram.Histogram) Latency {
	if histogram == nil || histogram.TotalCount() == 0 {
		return Latency{}
	}
	getPercentile := func(percent float64) float64 { return float64(histogram.ValueAtPercentile(percent)) / 1000 }
	return Latency{histogram.TotalCount(), getPercentile(50), getPercentile(99), getPercentile(99.9), float64(histogram.Max()) / 1000}
}

// ToMilliseconds converts duration, rounded to a microsecond.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
