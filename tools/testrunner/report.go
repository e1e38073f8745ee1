package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
)

// report is the result of one job, or the sum of several.
type report struct {
	passedCount, skippedCount int
	// failures names the failed tests, or the job if it failed outside any test.
	failures []string
	// excerpts are short extracts of the output of the failures.
	excerpts []string
	// output is what the job printed, without that of the tests that passed or were skipped.
	output   string
	times    []testTime
	duration time.Duration
	// cpuTime includes the child processes that the job has waited for.
	cpuTime  time.Duration
	cpuCount int
}

type testTime struct {
	name    string
	seconds float64
}

// event is a line of test2json.
type event struct {
	Action, Test, Output string
	Elapsed              float64
}

func parseOutput(j *job, output []byte, exitError error) *report {
	var r report
	var events []event
	hasSucceeded := make(map[string]bool)
	for line := range bytes.Lines(output) {
		var e event
		if !j.isTest || json.Unmarshal(line, &e) != nil {
			e = event{Output: string(line)}
		}
		events = append(events, e)
		if e.Test == "" || e.Action != "pass" && e.Action != "skip" && e.Action != "fail" {
			continue
		}
		hasSucceeded[e.Test] = e.Action != "fail"
		r.times = append(r.times, testTime{j.name + " " + e.Test, e.Elapsed})
		switch e.Action {
		case "pass":
			r.passedCount++
		case "skip":
			r.skippedCount++
		default:
			r.failures = append(r.failures, e.Test)
		}
	}
	var text strings.Builder
	for _, e := range events {
		if !hasSucceeded[e.Test] {
			text.WriteString(e.Output)
		}
	}
	if exitError != nil || len(r.failures) > 0 {
		r.excerpts = extractExcerpts(j.name, events, r.failures)
	}
	if exitError != nil && len(r.failures) == 0 {
		r.failures = []string{fmt.Sprintf("%s (%v)", j.name, exitError)}
	}
	r.output = text.String()
	return &r
}

func (r *report) add(other *report) {
	r.passedCount += other.passedCount
	r.skippedCount += other.skippedCount
	r.failures = append(r.failures, other.failures...)
	r.excerpts = append(r.excerpts, other.excerpts...)
	r.times = append(r.times, other.times...)
}

func (r *report) printJob(output io.Writer, name string, elapsed time.Duration) {
	status := "ok  "
	if len(r.failures) > 0 {
		status = "FAIL"
		fmt.Fprint(output, r.output)
	}
	fmt.Fprintf(output, "%s %-48s %5.0f s on %4.1f of %2d CPUs, until %4.0f s\n",
		status, name, r.duration.Seconds(), r.cpuTime.Seconds()/r.duration.Seconds(), r.cpuCount, elapsed.Seconds())
}

// writeTimes lists the tests, slowest first. The time of a parallel test includes its wait for the others.
func (r *report) writeTimes(path string) error {
	slices.SortFunc(r.times, func(a, b testTime) int { return cmp.Compare(b.seconds, a.seconds) })
	var text bytes.Buffer
	for _, test := range r.times {
		fmt.Fprintf(&text, "%7.2f %s\n", test.seconds, test.name)
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}
