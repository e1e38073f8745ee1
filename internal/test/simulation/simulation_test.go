package simulation

import (
	"flag"
	"fmt"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"
)

var (
	seedsFlag = flag.String("seeds", "", "seed or inclusive range `first-last` to run instead of the fixed set")
	traceFlag = flag.Bool("trace", false, "print the faults and the replicas' logs")
)

// fixedSeeds is the set that runs without -seeds. Any change of the protocol gives
// a seed another run, so a failure that a seed finds becomes a scenario test.
var fixedSeeds = []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24}

func getSeeds(t *testing.T) (seeds []uint64) {
	if *seedsFlag == "" {
		return fixedSeeds
	}
	bounds := strings.SplitN(*seedsFlag, "-", 2)
	first, firstErr := strconv.ParseUint(bounds[0], 10, 63)
	last, lastErr := strconv.ParseUint(bounds[len(bounds)-1], 10, 63)
	if firstErr != nil || lastErr != nil || first > last {
		t.Fatalf("-seeds is %q, expected a seed or first-last", *seedsFlag)
	}
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	return seeds
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	if *seedsFlag != "" {
		// This saves 15% of the CPU time of a sweep.
		debug.SetGCPercent(400)
	}
	var mutex sync.Mutex
	totals := make(map[string]int)
	t.Cleanup(func() { t.Logf("totals: %v", totals) })
	for _, seed := range getSeeds(t) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := Run(seed, getTrace())
			if err != nil {
				t.Errorf("%v\nreplay: go test ./internal/test/simulation -run TestSeeds -args -seeds %d -trace", err, seed)
			}
			mutex.Lock()
			defer mutex.Unlock()
			totals["simulated seconds"] += int(result.Duration.Seconds())
			for name, count := range result.Counts {
				totals[name] += count
			}
		})
	}
}

func TestRunIsDeterministic(t *testing.T) {
	t.Parallel()
	seed := getSeeds(t)[0]
	var results [2]Result
	var group sync.WaitGroup
	for index := range results {
		// TestSeeds reports the error.
		group.Go(func() { results[index], _ = Run(seed, nil) })
	}
	group.Wait()
	if results[0].Digest != results[1].Digest {
		t.Errorf("seed %d gave different runs: %+v and %+v", seed, results[0], results[1])
	}
}

func TestSnapshotSeeds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(firstSnapshotSeed+seed), func(t *testing.T) {
			t.Parallel()
			result, err := Run(firstSnapshotSeed+seed, getTrace())
			if err != nil {
				t.Fatal(err)
			}
			for _, name := range []string{"named snapshot read", "named snapshot deletion", "pruning", "event"} {
				if result.Counts[name] == 0 {
					t.Errorf("the run had no %s", name)
				}
			}
		})
	}
}
