package service

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tierstore.example/tierstore/internal/base/object"
)

// BenchmarkWriteBlock measures 1 MiB writes from site 0 with round trips of 20, 30
// and 40 ms, on in-memory disks. The cluster map never learns of the fault.
func BenchmarkWriteBlock(b *testing.B) {
	for _, testCase := range []struct {
		name        string
		injectFault func(*testCluster)
	}{
		{"healthy", func(*testCluster) {}},
		{"dead site", func(c *testCluster) { c.crash(c.getSiteNodes(1)...) }},
		{"cut-off site", func(c *testCluster) { c.network.SetSiteCut(1, true) }},
		{"paused node", func(c *testCluster) { c.pauseNode(c.nodes[4]) }},
		{"slow disk", func(c *testCluster) {
			c.nodes[4].setDiskHook(func(errorfs.Op) error { time.Sleep(50 * time.Millisecond); return nil })
		}},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			c := startCluster(b, 3, disableReconciliation)
			c.network.Faults.SetRoundTrip(0, 1, 20*time.Millisecond)
			c.network.Faults.SetRoundTrip(0, 2, 30*time.Millisecond)
			c.network.Faults.SetRoundTrip(1, 2, 40*time.Millisecond)
			c.writeBlocks(c.nodes[0], 20, 1)
			testCase.injectFault(c)
			var latencies []time.Duration
			for b.Loop() {
				start := time.Now()
				c.writeBlock(c.nodes[0], 1<<20)
				latencies = append(latencies, time.Since(start))
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
			b.ReportMetric(float64(c.sumStatus(c.nodes, func(s Status) int64 { return s.BlockBytes })>>20)/float64(b.N), "copies/op")
		})
	}
}

// BenchmarkRead measures one tier at a time, with every node in this process.
func BenchmarkRead(b *testing.B) {
	for _, length := range []int{2 << 10, 64 << 10} {
		for _, tier := range []object.Tier{object.TierMemory, object.TierDisk, object.TierNeighbor, object.TierDurable} {
			b.Run(fmt.Sprintf("%v/%dKiB", tier, length>>10), func(b *testing.B) {
				c := startCluster(b, 3, func(config *Config) {
					config.MemoryCacheBytes, config.DiskCacheBytes = 0, 0
					switch tier {
					case object.TierMemory, object.TierNeighbor:
						config.MemoryCacheBytes = 64 << 20
					case object.TierDisk:
						config.DiskCacheBytes = 64 << 20
					}
				})
				reader := c.nodes[0]
				if tier == object.TierNeighbor {
					c.config.MemoryCacheBytes = 0
					c.restartKeepingUnsyncedFiles(reader)
				}
				objects := slices.DeleteFunc(c.writeBlock(reader, MaxBlockSize).split(length), func(small testBlock) bool { return c.getHome(small) == reader })
				c.checkReads(reader, objects)
				time.Sleep(time.Second) // The disk cache writes its last batch.
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					if _, actual, err := reader.Read(b.Context(), "", objects[index%len(objects)].value, 0, int64(length)); err != nil || actual != tier {
						b.Fatalf("Read came from %v with error %v, expected %v", actual, err, tier)
					}
				}
			})
		}
	}
}
