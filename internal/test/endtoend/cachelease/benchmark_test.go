package cachelease

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// traffic has rates per second. Reads and writes draw keys from one Zipf distribution.
type traffic struct {
	holders             []holder
	keyCount            int
	readRate, writeRate float64
	// unreadWriteRate is for keys that nobody reads.
	unreadWriteRate float64
	// pausedCount is the number of holders that are stopped for 1.2 s of every 2.5 s.
	pausedCount int
}

type measurement struct {
	// reads leaves out the holders that are paused.
	reads, commits, unreadCommits latencies
	seconds, cpuSeconds           float64
	// counters holds the increase of each sample.
	counters map[string]float64
}

func isMetadataNode(node cluster.Node) bool { return node.Metadata }

func (c *testCluster) runTraffic(offered traffic, duration time.Duration, m *measurement) {
	ctx, cancel := context.WithTimeout(c.t.Context(), duration)
	defer cancel()
	var group sync.WaitGroup
	startLoop := func(rate float64, operation func(key int)) {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(offered.keyCount-1))
		if rate > 0 {
			group.Go(func() { repeatAtRate(ctx, rate, func() { operation(int(zipf.Uint64())) }) })
		}
	}
	for index, h := range offered.holders {
		read := func(key int) { m.reads.measure(func() { c.readKey(h, key) }) }
		if index < offered.pausedCount {
			read = func(key int) { c.readWokenKey(h, key, time.Now()) }
			group.Go(func() { c.pauseRepeatedly(ctx, h) })
		}
		startLoop(offered.readRate/float64(len(offered.holders)), read)
	}
	for site := range cluster.SiteCount {
		startLoop(offered.writeRate/cluster.SiteCount, func(key int) {
			group.Go(func() { m.commits.measure(func() { c.writeKey(site, key) }) })
		})
		startLoop(offered.unreadWriteRate/cluster.SiteCount, func(key int) {
			group.Go(func() { m.unreadCommits.measure(func() { c.putObject(site, fmt.Sprint("unread/", key)) }) })
		})
	}
	group.Wait()
}

func (c *testCluster) pauseRepeatedly(ctx context.Context, h holder) {
	for time.Sleep(1300 * time.Millisecond); ctx.Err() == nil; time.Sleep(1300 * time.Millisecond) {
		fault := localclustertest.InjectFault(c.t, c.Cluster, "pause", "node:"+h.name)
		time.Sleep(1200 * time.Millisecond)
		if err := c.HealFault(c.t.Context(), fault); err != nil {
			c.t.Error(err)
		}
	}
}

// measureTraffic runs offered after a warmup, and takes the counters of the selected nodes.
func (c *testCluster) measureTraffic(offered traffic, duration time.Duration, isSelected func(cluster.Node) bool) *measurement {
	warmup, m := offered, new(measurement)
	warmup.pausedCount = 0
	c.runTraffic(warmup, time.Second, new(measurement))
	before := c.sumCounters(isSelected)
	cpuBefore, _ := c.GetCPUSeconds()
	start := time.Now()
	c.runTraffic(offered, duration, m)
	cpuAfter, _ := c.GetCPUSeconds()
	m.seconds, m.cpuSeconds, m.counters = time.Since(start).Seconds(), cpuAfter-cpuBefore, c.sumCounters(isSelected)
	for name, value := range before {
		m.counters[name] -= value
	}
	return m
}

func (c *testCluster) preloadKeys(count int) {
	var group sync.WaitGroup
	for key := range count {
		group.Go(func() { c.writeKey(0, key) })
	}
	group.Wait()
}

func (m *measurement) reportCommits(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(m.commits.getMilliseconds(0.5), "commit-p50-ms")
	b.ReportMetric(m.commits.getMilliseconds(0.99), "commit-p99-ms")
	b.ReportMetric(m.commits.getMilliseconds(1), "commit-max-ms")
}

// BenchmarkCoherence compares the values of metadata.cache_coherence, with 12 holders.
func BenchmarkCoherence(b *testing.B) {
	for _, coherence := range []string{"validate", "pull", "push"} {
		b.Run(coherence, func(b *testing.B) {
			c := startCluster(b, coherence, 4)
			c.preloadKeys(maxKeyCount)
			for _, testCase := range []struct {
				name string
				traffic
			}{
				{"read-mostly", traffic{keyCount: maxKeyCount, readRate: 24000, writeRate: 10}},
				{"read-mostly-one-paused", traffic{keyCount: maxKeyCount, readRate: 24000, writeRate: 10, pausedCount: 1}},
				{"read-mostly-all-but-one-paused", traffic{keyCount: maxKeyCount, readRate: 24000, writeRate: 10, pausedCount: 11}},
				{"write-hot", traffic{keyCount: 100, readRate: 3000, writeRate: 300}},
				{"write-hot-one-paused", traffic{keyCount: 100, readRate: 3000, writeRate: 300, pausedCount: 1}},
			} {
				b.Run(testCase.name, func(b *testing.B) {
					testCase.holders, testCase.unreadWriteRate = c.holders, 60
					m := c.measureTraffic(testCase.traffic, 10*time.Second, func(cluster.Node) bool { return true })
					m.reportCommits(b)
					b.ReportMetric(m.unreadCommits.getMilliseconds(0.5), "unread-p50-ms")
					b.ReportMetric(m.unreadCommits.getMilliseconds(0.99), "unread-p99-ms")
					b.ReportMetric(m.reads.getMilliseconds(0.5), "read-p50-ms")
					b.ReportMetric(float64(len(m.reads.samples))/m.seconds, "reads/s")
					requestCount := m.counters["tierstore_router_lookups_total"] + m.counters["tierstore_router_renewals_total"] + m.counters["tierstore_router_watches_total"]
					b.ReportMetric(requestCount/m.seconds, "executor-requests/s")
					b.ReportMetric(m.cpuSeconds/m.seconds, "cores")
				})
			}
		})
	}
}

// getMessageRate returns the socket writes a second from the measured nodes to other nodes.
func (m *measurement) getMessageRate() (count float64) {
	for _, destination := range []string{"local", "site0", "site1", "site2"} {
		count += m.counters[fmt.Sprintf("tierstore_transport_writes_total{to=%q}", destination)]
	}
	return count / m.seconds
}

// BenchmarkFanOut starts 609 processes, of which 6 or 600 read one object. The
// messages of a write are what the metadata nodes send beyond a run without writes.
func BenchmarkFanOut(b *testing.B) {
	const readRate, writeRate = 6000, 3
	for _, coherence := range []string{"pull", "push"} {
		b.Run(coherence, func(b *testing.B) {
			c := startCluster(b, coherence, 200)
			c.preloadKeys(1)
			for _, holderCount := range []int{6, 600} {
				b.Run(fmt.Sprint(holderCount, "-holders"), func(b *testing.B) {
					offered := traffic{holders: c.holders[:holderCount], keyCount: 1, readRate: readRate}
					readOnly := c.measureTraffic(offered, 5*time.Second, isMetadataNode)
					offered.writeRate = writeRate
					m := c.measureTraffic(offered, 15*time.Second, isMetadataNode)
					m.reportCommits(b)
					writeCount := float64(len(m.commits.samples))
					b.ReportMetric((m.getMessageRate()-readOnly.getMessageRate())/writeRate, "messages/write")
					b.ReportMetric(m.counters["tierstore_directory_invalidations_total"]/writeCount, "invalidations/write")
					b.ReportMetric(m.counters["tierstore_directory_bindings_total"]/writeCount, "bindings/write")
					b.ReportMetric(float64(len(m.reads.samples))/m.seconds, "reads/s")
					b.ReportMetric(m.cpuSeconds/m.seconds, "cores")
				})
			}
		})
	}
}
