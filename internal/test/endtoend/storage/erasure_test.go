package storage

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// erasureBenchmark reads and repairs one dataset on nodes without caches.
type erasureBenchmark struct {
	testCluster
	b       *testing.B
	objects dataset
	reader  *clientcore.Client
}

func (e *erasureBenchmark) getGiB() float64 {
	return float64(e.objects.count*e.objects.length) / (1 << 30)
}

// measureCPU returns the nodes' CPU seconds during work, less those of an idle period of the same length.
func (e *erasureBenchmark) measureCPU(work func()) (cpuSeconds float64, elapsed time.Duration) {
	getCPUSeconds := func() float64 {
		seconds, err := e.GetCPUSeconds()
		require.NoError(e.b, err)
		return seconds
	}
	const idleTime = 2 * time.Second
	beforeIdle := getCPUSeconds()
	time.Sleep(idleTime)
	before, start := getCPUSeconds(), time.Now()
	work()
	elapsed = time.Since(start)
	return getCPUSeconds() - before - (before-beforeIdle)*elapsed.Seconds()/idleTime.Seconds(), elapsed
}

// startWrites keeps the log from idling, as in a cluster that serves. Its batches would otherwise count as a cost of the relayouts.
func (e *erasureBenchmark) startWrites() (stop func()) {
	ctx, cancel := context.WithCancel(e.b.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ctx.Err() == nil {
			_, _ = e.reader.PutBytes(ctx, "busy", []byte{1})
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}

// measureReads reads random ranges of 64 KiB one at a time, and then all objects.
func (e *erasureBenchmark) measureReads(name string) {
	const readCount, length = 200, 64 << 10
	cpuSeconds, elapsed := e.measureCPU(func() { e.objects.verify(e.b, e.reader, 8) })
	e.b.ReportMetric(cpuSeconds/e.getGiB(), name+"-read-CPU-s/GiB")
	e.b.ReportMetric(e.getGiB()*1024/elapsed.Seconds(), name+"-read-MiB/s")
	var latencies []time.Duration
	for range readCount {
		index, offset := rand.IntN(e.objects.count), rand.IntN(e.objects.length/length)*length
		start := time.Now()
		result, err := e.reader.GetRange(e.b.Context(), e.objects.getKey(index), int64(offset), length)
		latencies = append(latencies, time.Since(start))
		require.NoError(e.b, err)
		require.True(e.b, bytes.Equal(result.Data, e.objects.getContent(index)[offset:][:length]), "range at %d of object %d", offset, index)
	}
	slices.Sort(latencies)
	e.b.ReportMetric(latencies[readCount/2].Seconds()*1e3, name+"-p50-ms")
	e.b.ReportMetric(latencies[readCount*99/100].Seconds()*1e3, name+"-p99-ms")
}

// measureRepair wipes a node of site 1. Its replicated blocks have not been collected yet, and are left out.
func (e *erasureBenchmark) measureRepair(name string) {
	readBytes, remoteBytes := e.sumAllCounters("fetched_shard_bytes_total"), e.sumAllCounters("remote_shard_bytes_total")
	before, err := e.GetCounters(e.b.Context(), name)
	require.NoError(e.b, err)
	localclustertest.InjectFault(e.b, e.Cluster, localcluster.ActionWipe, "node:"+name)
	require.NoError(e.b, e.Heal(e.b.Context()))
	e.waitUntilProtected()
	lostBytes := before["tierstore_storage_shard_bytes"]
	readBytes -= before["tierstore_storage_fetched_shard_bytes_total"]
	remoteBytes -= before["tierstore_storage_remote_shard_bytes_total"]
	e.b.ReportMetric((e.sumAllCounters("fetched_shard_bytes_total")-readBytes)/lostBytes, "repair-reads/byte")
	e.b.ReportMetric(e.sumAllCounters("remote_shard_bytes_total")-remoteBytes, "repair-WAN-bytes")
}

// BenchmarkErasureCoding reads objects of 4 MiB from site 0 before and after they are encoded, and with site 1 down.
func BenchmarkErasureCoding(b *testing.B) {
	for _, nodesPerSite := range []int{3, 15} {
		b.Run(fmt.Sprint(nodesPerSite, " nodes"), func(b *testing.B) {
			options := localcluster.Options{NodesPerSite: nodesPerSite, RoundTrips: localcluster.DefaultRoundTrips}
			options.Settings.MemoryCache, options.Settings.DiskCache = new(yamlfile.Size(0)), new(yamlfile.Size(0))
			tuning := &options.Settings.Storage.Maintenance
			tuning.ErasureCoding, tuning.EncodeAge, tuning.CollectInterval, tuning.EncodeMiBPerSecond = true, time.Millisecond, time.Hour, 1024
			e := &erasureBenchmark{testCluster: startCluster(b, options), b: b, objects: dataset{prefix: "objects/", count: 192, length: 4 << 20}}
			e.reader = e.connect(0)
			e.objects.write(b, e.reader)
			e.waitUntilProtected()
			e.measureReads("replicated")
			stopWrites := e.startWrites()
			cpuSeconds, elapsed := e.measureCPU(func() { require.NotNil(b, e.runFsck("--collect")) })
			stopWrites()
			b.ReportMetric(cpuSeconds/e.getGiB(), "encode-CPU-s/GiB")
			b.ReportMetric(e.getGiB()*1024/elapsed.Seconds(), "encode-MiB/s")
			require.EqualValues(b, e.objects.count*e.objects.length, e.runFsck().CodedBytes)
			b.ReportMetric(e.sumAllCounters("shard_bytes")/e.getGiB()/(1<<30), "raw-bytes/byte")
			b.ReportMetric(float64(e.getPeakMemory()>>20), "peak-node-MiB")
			e.measureReads("coded")
			e.measureRepair(fmt.Sprint("s1n", nodesPerSite-1))
			localclustertest.InjectFault(b, e.Cluster, localcluster.ActionKill, "site:1")
			e.objects.verify(b, e.reader, 8)
			e.measureReads("site-down")
		})
	}
}
