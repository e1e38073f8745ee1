package storage

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/dev/localcluster"
)

var objectMiB = flag.Int64("object-mib", 1024, "size of the object in BenchmarkLargeObject")

const patternSize = 1 << 20

// pattern is an endless stream: a random MiB that repeats, with its index in the first bytes.
type pattern struct {
	data     []byte
	position int64
}

func newPattern() *pattern { return &pattern{data: dataset{length: patternSize}.getContent(0)} }

func (p *pattern) takeBytes(maxLength int) []byte {
	binary.LittleEndian.PutUint64(p.data, uint64(p.position/patternSize))
	data := p.data[p.position%patternSize:]
	data = data[:min(len(data), maxLength)]
	p.position += int64(len(data))
	return data
}

func (p *pattern) Read(buffer []byte) (int, error) {
	return copy(buffer, p.takeBytes(len(buffer))), nil
}

// Write compares data with the stream.
func (p *pattern) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0; {
		var isEqual bool
		remainder, isEqual = bytes.CutPrefix(remainder, p.takeBytes(len(remainder)))
		if !isEqual {
			return 0, fmt.Errorf("the bytes before offset %d differ from those written", p.position)
		}
	}
	return len(data), nil
}

// getPeakMemory returns the highest resident size that any node has had, in bytes.
func (c testCluster) getPeakMemory() (peak uint64) {
	pids, err := c.GetPIDs()
	require.NoError(c.t, err)
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		require.NoError(c.t, err)
		status, err := process.NewStatus()
		require.NoError(c.t, err)
		peak = max(peak, status.VmHWM)
	}
	return peak
}

// BenchmarkLargeObject writes one object from one client, and reads it back in another site.
func BenchmarkLargeObject(b *testing.B) {
	options := localcluster.Options{RoundTrips: localcluster.DefaultRoundTrips}
	options.Settings.MemoryCache = new(yamlfile.Size(64 << 20))
	c := startCluster(b, options)
	writer, reader, size := c.connect(0), c.connect(2), *objectMiB<<20
	metrics := make(map[string]float64)
	measure := func(name string, transfer func()) {
		startCPU, _ := c.GetCPUSeconds()
		start := time.Now()
		transfer()
		endCPU, _ := c.GetCPUSeconds()
		metrics[name+"-MB/s"] += float64(size) / 1e6 / time.Since(start).Seconds()
		metrics[name+"-CPU-s/GB"] += (endCPU - startCPU) / (float64(size) / 1e9)
	}
	read := func() {
		content, err := reader.OpenReader(b.Context(), "large")
		require.NoError(c.t, err)
		defer content.Close()
		if count, err := content.WriteTo(newPattern()); err != nil || count != size {
			b.Fatalf("read %d of %d bytes: %v", count, size, err)
		}
	}
	for b.Loop() {
		measure("write", func() {
			_, err := writer.Put(b.Context(), "large", io.LimitReader(newPattern(), size))
			require.NoError(c.t, err)
		})
		measure("read", read)
		measure("reread", read)
	}
	for name, total := range metrics {
		b.ReportMetric(total/float64(b.N), name)
	}
	b.ReportMetric(float64(c.getPeakMemory()>>20), "peak-node-MiB")
}
