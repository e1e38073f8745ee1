package main

import (
	"os"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/dev/bench"
)

func TestMain(m *testing.M) {
	if os.Getenv(memberVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

const testWorkload = `
duration: 2s
rate: 200
datasets:
  - {name: rows, count: 300, size: {median: 100B}}
  - {name: halls, count: 50, size: {median: 1KiB}}
operations:
  - {type: get, dataset: rows}
  - {type: get, dataset: halls}
  - {type: range_get, dataset: rows, length: 32B}
  - {type: put, dataset: rows}
  - {type: delete, dataset: rows}
  - {type: list, dataset: rows, limit: 20}
  - {type: transaction, dataset: rows, reads: [{count: 1}], updates: [{count: 1}]}
  - {type: reserve, dataset: halls, creates: [{dataset: rows}]}
`

func TestEtcdPassesTheCheckBehindTheDelay(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	for _, hasKeyPerSeat := range []bool{false, true} {
		result, err := runEtcd(t.Context(), [3]time.Duration{roundTrip, roundTrip, roundTrip}, hasKeyPerSeat, bench.Options{WorkloadText: []byte(testWorkload)})
		if err != nil {
			t.Fatal(err)
		}
		if result.Violations > 0 || result.Succeeded != 400 || result.LatencyMs["commit"].P50 < 20 {
			t.Errorf("hasKeyPerSeat=%t: counts = %v, commit = %+v, violations = %v, expected 400 successes of at least a round trip",
				hasKeyPerSeat, result.Counts, result.LatencyMs["commit"], result.ViolationExamples)
		}
	}
}
