package report

import (
	"bytes"
	"encoding/xml"
	"math"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/dev/history"
)

const millisecond = time.Millisecond

func TestReadClasses(t *testing.T) {
	newRead := func(start time.Duration, site uint8, version uint32) Sample {
		return Sample{Start: start * millisecond, End: (start + 2) * millisecond, Site: site, Version: version, Flags: IsOperation | IsRead}
	}
	samples := []Sample{
		newRead(0, 0, 1), newRead(1, 0, 1), newRead(3, 0, 1), newRead(3, 1, 1), newRead(199, 0, 1), newRead(350, 0, 2), newRead(353, 0, 2), newRead(353, 1, 2),
		{Start: 200 * millisecond, End: 250 * millisecond, Flags: IsOperation | IsWrite | IsCommit},
	}
	for index := range samples {
		samples[index].class = samples[index].getClass()
	}
	classifyReads(samples)
	for index, expected := range []class{coldRead, coldRead, warmRead, coldRead, contendedRead, contendedRead, warmRead, coldRead, commit} {
		if actual := samples[index].class; actual != expected {
			t.Errorf("sample %+v is a %s, expected a %s", samples[index], classes[actual].name, classes[expected].name)
		}
	}
}

// analyzeSiteLoss analyzes 20 s of 1,000 writes a second. Site 1 dies at 5 s,
// writes stall for 1.2 s, and they are slow until slowUntil.
func analyzeSiteLoss(slowUntil time.Duration) *Report {
	samples := &Samples{}
	for index := range 20_000 {
		start := time.Duration(index) * millisecond
		sample := Sample{Start: start, End: start + 50*millisecond, Key: history.Key(index), Site: uint8(index % 2 * 2), Flags: IsOperation | IsWrite | IsCommit}
		if sample.End > 5*time.Second && start < slowUntil {
			sample.End = max(start+150*millisecond, 6200*millisecond)
		}
		samples.Append(sample)
	}
	samples.Append(Sample{Start: 15 * time.Second, End: 16 * time.Second, Site: 1, Outcome: history.Failed, Flags: IsOperation | IsIsolated})
	report := &Report{Workload: "<loss>", DurationSeconds: 20, Faults: []Fault{{Action: "kill", Target: "site:1", AtSeconds: 5, LostSites: []int{1}}}}
	report.Analyze(samples)
	report.Judge()
	return report
}

func TestFaultWindowIsReportedApart(t *testing.T) {
	report := analyzeSiteLoss(7 * time.Second)
	fault := report.Faults[0]
	if math.Abs(fault.WriteStallMs-1200) > 5 || fault.SLORecoveryMs != 2000 || !fault.IsSLORecovered {
		t.Errorf("transition = %+v, expected a stall of 1200 ms and recovery after 2000 ms", fault.Transition)
	}
	if fault.SlowestCommitMs != 1249 {
		t.Errorf("SlowestCommitMs = %v, expected 1249", fault.SlowestCommitMs)
	}
	if !report.SLOMet || report.HeadlineOpsPerSecond != 1000 || report.Counts != (Counts{20_001, 20_000, 1, 0}) || report.Isolated.Failed != 1 {
		t.Errorf("misses = %q, headline = %v, counts = %v, expected the SLO met at 1000 ops/s with 1 isolated failure", report.SLOMisses, report.HeadlineOpsPerSecond, report.Counts)
	}
	report = analyzeSiteLoss(11 * time.Second)
	if report.SLOMet || report.Faults[0].SLORecoveryMs != 6000 {
		t.Errorf("slow past the window: slo_met = %t, transition = %+v, expected a miss and recovery after 6000 ms", report.SLOMet, report.Faults[0].Transition)
	}
}

func TestJudge(t *testing.T) {
	for expected, report := range map[string]Report{
		"":           {SLO: Counts{Offered: 1000, Failed: 1}},
		"2 of 1000":  {SLO: Counts{Offered: 1000, Failed: 1, Unknown: 1}},
		"void":       {SLO: Counts{Offered: 1000}, GeneratorLagMs: Latency{P99: 21}},
		"violations": {SLO: Counts{Offered: 1000}, Violations: 1},
		"outside":    {},
	} {
		report.Judge()
		if report.SLOMet != (expected == "") || !strings.Contains(strings.Join(report.SLOMisses, ""), expected) {
			t.Errorf("slo_met = %t with misses %q, expected a miss with %q", report.SLOMet, report.SLOMisses, expected)
		}
	}
}

func TestPlotsAreWellFormed(t *testing.T) {
	report := analyzeSiteLoss(7 * time.Second)
	var timeline, load bytes.Buffer
	_, _ = WriteTimelinePlot(&timeline, report), WriteLoadPlot(&load, []*Report{report})
	for _, svg := range []string{timeline.String(), load.String()} {
		if err := xml.Unmarshal([]byte(svg), new(struct{})); err != nil || strings.Contains(svg, "NaN") || !strings.Contains(svg, "commit") {
			t.Errorf("error = %v, expected well-formed SVG with a commit curve: %.300s", err, svg)
		}
	}
}
