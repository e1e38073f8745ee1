package workload

import (
	"errors"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
)

const sampleText = `name: sample
seed: 1
warmup: 1s
duration: 10s
rate: 1000
datasets:
  - name: rows
    prefix: a/b/
    count: 1000
    size: {distribution: lognormal, median: 4KiB, min: 256B, max: 1MiB, sigma: 1.0}
operations:
  - {type: get, weight: 1.5, dataset: rows, keys: {distribution: zipf, theta: 0.99}}
phases:
  - {at: 4s, rate_multiplier: 3}
  - {at: 6s, rate_multiplier: 0}
  - {at: 9s, rate_multiplier: 1}
faults:
  - {at: 2s, action: kill, target: "site:1", duration: 1500ms}
`

// parseSample parses sampleText after the given pairs of replacements.
func parseSample(t *testing.T, replacements ...string) *Workload {
	t.Helper()
	workload, err := Parse([]byte(strings.NewReplacer(replacements...).Replace(sampleText)), Overrides{})
	if err != nil {
		t.Fatalf("Parse after replacements %q: %v", replacements, err)
	}
	return workload
}

func TestParseAcceptsEquivalentSpellings(t *testing.T) {
	expected := parseSample(t)
	for _, replacements := range [][]string{
		{"\n", "\r\n"}, {"name: sample", "\ufeffname: sample"}, {"name: sample", "---\nname: sample"},
		{"4KiB", "4 KiB"}, {"4KiB", "4kib"}, {"4KiB", "4096"}, {"4KiB", "4\u00a0KiB"}, {"1MiB", "1024 KiB"},
		{"10s", "10 S"}, {"10s", "10"}, {"1500ms", "1.5s"},
		{"rate:", "Rate:"}, {"zipf", "ZIPF"}, {"kill", "Kill"}, {"site:1", "Site: 1"}, {"get", "GET"},
		{"count: 1000", "count: 1e3"}, {"count: 1000", "count: 1_000"}, {"count: 1000", `count: "1000"`}, {"count: 1000", "count: 01000"},
		{"{distribution: zipf,", "{<<: {distribution: zipf},"},
	} {
		if actual := parseSample(t, replacements...); !reflect.DeepEqual(actual, expected) {
			t.Errorf("replacements %q: workload = %+v, expected %+v", replacements, actual, expected)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expected string }{
		{"theta:", "thetta:", `line 12: unknown key "thetta"`},
		{"seed: 1", "seed: 1\nSEED: 2", "already defined"},
		{"4KiB", "4 KiBs", `4 KiBs`},
		{"count: 1000", "count: 10.5", "expected an integer"},
		{"count: 1000", "count: -1", "count is -1"},
		{"rate: 1000", "rate: 1,000", `rate is "1,000"`},
		{"rate: 1000", "rate: .nan", "expected a number"},
		{"10s", "-10s", "not a duration"},
		{"dataset: rows", "dataset: columns", `"columns" is not defined`},
		{"type: get", "type: fetch", `type is "fetch"`},
		{"type: get", "type: transaction", "the number of keys"},
		{"type: get", "type: get, calls: [rename]", `calls[0] of type get is "rename"`},
		{"count: 1000", "count: 1000\n    files_per_directory: -1", "files_per_directory is -1"},
		{"weight: 1.5", "weight: 0", "weight above 0"},
		{"min: 256B", "min: 2MiB", "size.min"},
		{"a/b/", "a/../../b/", "not a relative path"},
		{"site:1", "site:3", `target is "site:3"`},
		{"site:1", "link:0-1", "can only be partitioned"},
		{"operations:", "operations:\n  -", "empty entry"},
		{"seed: 1", "site_weights: [1, 1]", "site_weights"},
		{"faults:", "---\nfaults:", "more than one YAML document"},
		{sampleText, "", "empty"},
	} {
		_, err := Parse([]byte(strings.Replace(sampleText, testCase.original, testCase.replacement, 1)), Overrides{})
		if !errors.Is(err, object.ErrInvalid) || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("replacement %q: error = %v, expected ErrInvalid with %q", testCase.replacement, err, testCase.expected)
		}
	}
}

func TestShippedWorkloadsParse(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.yaml")
	if len(paths) < 3 {
		t.Fatalf("found workloads %q, expected at least 3", paths)
	}
	for _, path := range paths {
		text, err := ReadFile(path)
		if err == nil {
			_, err = Parse(text, Overrides{})
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestScheduleFollowsPhases(t *testing.T) {
	schedule := parseSample(t).GetSchedule()
	actual := make([]int, 11)
	for index := range schedule.GetCount() {
		actual[(schedule.GetSendTime(index)+time.Microsecond)/time.Second]++
	}
	expected := []int{1000, 1000, 1000, 1000, 1000, 3000, 3000, 0, 0, 0, 1000}
	if !reflect.DeepEqual(actual, expected) || schedule.GetWarmupCount() != 1000 {
		t.Errorf("operations per second = %v with %d in the warmup, expected %v with 1000", actual, schedule.GetWarmupCount(), expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleText))
	f.Fuzz(func(t *testing.T, text []byte) {
		workload, err := Parse(text, Overrides{})
		if err != nil {
			return
		}
		workload.GetSchedule()
		for _, operation := range workload.Operations {
			if dataset := operation.Dataset; dataset != nil {
				index := dataset.DrawKey(&operation.Keys, &Client{HomeSite: 2}, 0)
				if size := dataset.GetValue(index, 2).Size; index < 0 || index >= max(dataset.Count, 1) || size < MinValueSize {
					t.Errorf("drew key %d of %d with size %d", index, dataset.Count, size)
				}
			}
		}
	})
}
