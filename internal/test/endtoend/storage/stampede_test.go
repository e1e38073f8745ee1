package storage

import (
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// BenchmarkStampede starts 90 processes. 29 nodes of one site then read the same
// uncached objects at once, while the 30th, the home of its share, fails.
func BenchmarkStampede(b *testing.B) {
	for _, testCase := range []struct {
		name, action string
		isDisabled   bool
	}{{"no fault", "", false}, {"killed home", "kill", false}, {"paused home", "pause", false}, {"without stampede control", "", true}} {
		b.Run(testCase.name, func(b *testing.B) {
			options := getSmallBudgetOptions()
			options.NodesPerSite, options.RoundTrips = 30, [3]time.Duration{20 * time.Millisecond, 30 * time.Millisecond, 40 * time.Millisecond}
			options.Settings.InlineBudget, options.Settings.Storage.Cache.DisableStampedeControl = 16<<20, testCase.isDisabled
			c := startCluster(b, options)
			objects, writer := dataset{prefix: "objects/", count: 3000, length: 16 << 10}, c.connect(0)
			objects.write(b, writer)
			c.waitUntilDestaged(writer)
			var readers []*clientcore.Client
			for _, node := range c.Nodes {
				if node.Site == 0 && node.Name != "s0n29" {
					readers = append(readers, c.connect(0, node.Name))
				}
			}
			var readCount float64
			for b.Loop() {
				if err := c.ClearCaches(b.Context()); err != nil {
					b.Fatal(err)
				}
				readCount -= c.sumAllCounters("served_reads_total")
				var running sync.WaitGroup
				for _, reader := range readers {
					running.Go(func() { objects.verify(b, reader, 2) })
				}
				if testCase.action != "" {
					time.Sleep(300 * time.Millisecond)
					// A killed node's counter restarts at zero, so it is taken just before.
					if samples, err := c.GetCounters(b.Context(), "s0n29"); err == nil && testCase.action == "kill" {
						readCount += samples["tierstore_storage_served_reads_total"]
					}
					localclustertest.InjectFault(b, c.Cluster, testCase.action, "node:s0n29")
				}
				running.Wait()
				if err := c.Heal(b.Context()); err != nil {
					b.Fatal(err)
				}
				readCount += c.sumAllCounters("served_reads_total")
			}
			b.ReportMetric(readCount/float64(b.N*objects.count), "durable-reads/object")
		})
	}
}

func TestOneHotObjectSpreadsOverItsSite(t *testing.T) {
	t.Parallel()
	const readCount = 14000
	options := getSmallBudgetOptions()
	options.NodesPerSite = 7
	c, hot := startCluster(t, options), dataset{prefix: "hot/", count: 1, length: 32 << 10}
	config := c.loadClientConfig(0)
	// A client with a cache would answer all but a few reads itself.
	config.CacheBytes = -1
	store := clienttest.Connect(t, config)
	hot.write(t, store)
	c.waitUntilDestaged(store)
	for range readCount {
		hot.verify(t, store, 1)
	}
	for _, node := range c.Nodes[:options.NodesPerSite] {
		samples, err := c.GetCounters(t.Context(), node.Name)
		count := samples[`tierstore_storage_segment_reads_total{tier="memory"}`]
		t.Logf("node %s served %v reads", node.Name, count)
		if err != nil || count == 0 || count > readCount/3 {
			t.Errorf("node %s served %v of %d reads with error %v, expected about a seventh", node.Name, count, readCount, err)
		}
	}
}
