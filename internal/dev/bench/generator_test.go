package bench

import (
	"context"
	"fmt"
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/bench/driver"
)

// emptyStore has no object and answers at once.
type emptyStore struct{ driver.SetupStore }

func (emptyStore) Read(context.Context, *driver.Read) error    { return nil }
func (emptyStore) MakeDirectory(context.Context, string) error { return nil }

type emptyTarget struct{ testTarget }

func (emptyTarget) GetNodes() []cluster.Node {
	return []cluster.Node{{Site: 0, Metadata: true}, {Site: 1}, {Site: 2}}
}

// BenchmarkGenerator measures the generator's own CPU time and send delay.
func BenchmarkGenerator(b *testing.B) {
	for _, rate := range []int{10_000, 500_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			text := fmt.Sprintf(`{warmup: 1s, duration: 10s, rate: %d, datasets: [{name: rows, size: {median: 1KiB}}], operations: [{type: get, keys: {theta: 0.99}}]}`, rate)
			for b.Loop() {
				link := StartGenerator(func(string, int) (driver.Site, error) {
					return driver.Site{Load: emptyStore{}, Setup: emptyStore{}}, nil
				})
				result, err := Run(b.Context(), emptyTarget{}, []*Link{link}, Options{WorkloadText: []byte(text)})
				link.Close()
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(result.CPUSeconds.Client/float64(result.Offered)*1e6, "cpu-µs/operation")
				b.ReportMetric(result.LatencyMs["all_reads"].P50, "p50-ms")
				b.ReportMetric(result.LatencyMs["all_reads"].P99, "p99-ms")
				b.ReportMetric(result.Check.Seconds, "check-s")
			}
		})
	}
}
