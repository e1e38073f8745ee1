package report

import (
	"fmt"
	"time"

	"tierstore.example/tierstore/internal/dev/history"
)

// Progress summarizes the operations that ended in an interval, while a run is still going on.
type Progress struct {
	Counts
	Reads, Commits LatencyCounts
}

// LatencyCounts counts latencies, rounded to milliseconds. It is small enough to send every second.
type LatencyCounts map[time.Duration]int64

func (c *LatencyCounts) add(latency time.Duration, count int64) {
	if *c == nil {
		*c = LatencyCounts{}
	}
	(*c)[latency.Round(time.Millisecond)] += count
}

func (c LatencyCounts) getLatency() Latency {
	histogram := NewHistogram(3)
	for latency, count := range c {
		// The value is in range.
		_ = histogram.RecordValues(min(max(latency, 0), maxRecordedLatency).Microseconds(), count)
	}
	return GetLatency(histogram)
}

// Add counts sample.
func (p *Progress) Add(sample *Sample) {
	if sample.has(IsOperation) {
		p.add(sample.Outcome)
	}
	switch {
	case sample.Outcome != history.Succeeded:
	case sample.has(IsCommit):
		p.Commits.add(sample.End-sample.Start, 1)
	case sample.has(IsOperation | IsRead):
		p.Reads.add(sample.End-sample.Start, 1)
	}
}

// Merge adds other to p.
func (p *Progress) Merge(other Progress) {
	p.Offered += other.Offered
	p.Succeeded += other.Succeeded
	p.Failed += other.Failed
	p.Unknown += other.Unknown
	for latency, count := range other.Reads {
		p.Reads.add(latency, count)
	}
	for latency, count := range other.Commits {
		p.Commits.add(latency, count)
	}
}

// GetReadP99 returns the 99th percentile of the reads' latency.
func (p *Progress) GetReadP99() time.Duration {
	return time.Duration(p.Reads.getLatency().P99 * float64(time.Millisecond))
}

// String lists the outcomes and the latencies.
func (p *Progress) String() string {
	reads, commits := p.Reads.getLatency(), p.Commits.getLatency()
	return fmt.Sprintf("%d succeeded, %d failed or unknown; p50 / p99 of reads %.0f / %.0f ms, of %d commits %.0f / %.0f ms",
		p.Succeeded, p.Failed+p.Unknown, reads.P50, reads.P99, commits.Count, commits.P50, commits.P99)
}
