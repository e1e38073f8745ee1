package mount

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
)

// countedErrnos are the results that tell of the store's state rather than of a caller's mistake.
var countedErrnos = [...]unix.Errno{
	unix.EIO, unix.EBUSY, unix.EHOSTUNREACH, unix.ESTALE, unix.ECANCELED, unix.ENOLCK, unix.ENOSPC,
}

// handleAndCountRequest is handleRequest, and maintains fs.failureCounts.
func (fs *fileSystem) handleAndCountRequest(r *request) unix.Errno {
	errno := fs.handleRequest(r)
	for index := 0; errno != 0 && index < len(countedErrnos); index++ {
		if errno == countedErrnos[index] {
			fs.failureCounts[index].Add(1)
		}
	}
	return errno
}

// listenForScrapes uses the loopback interface if address has no host.
func listenForScrapes(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	return net.Listen("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
}

// CheckMetricsAddress accepts the empty address, which disables the metrics.
func CheckMetricsAddress(address string) error {
	if address == "" {
		return nil
	}
	listener, err := listenForScrapes(address)
	if err != nil {
		return fmt.Errorf("metrics address %q: %w", address, err)
	}
	return listener.Close()
}

// ServeMetrics runs until ctx ends. It waits for a previous process to free the port.
func ServeMetrics(ctx context.Context, address string, collect prometheus.CollectorFunc) {
	const listenRetryDelay, scrapeTimeout = 20 * time.Millisecond, 10 * time.Second
	registry := prometheus.NewRegistry()
	registry.MustRegister(collect, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	server := &http.Server{Handler: mux, ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	for ctx.Err() == nil {
		listener, err := listenForScrapes(address)
		if err == nil {
			_ = server.Serve(listener)
		}
		_ = clock.Sleep(ctx, listenRetryDelay)
	}
}

func (fs *fileSystem) collectMetrics(output chan<- prometheus.Metric) {
	fs.collectStatistics().SendMetrics(output, nil)
	Latencies(fs.server.GetLatencies()).SendMetrics(output, nil)
}

// SendMetrics reveals no key or path, because the endpoint has no authentication.
func (s Statistics) SendMetrics(output chan<- prometheus.Metric, mountLabels prometheus.Labels) {
	send := func(name, help string, valueType prometheus.ValueType, value float64, ownLabels prometheus.Labels) {
		labels := make(prometheus.Labels)
		maps.Copy(labels, mountLabels)
		maps.Copy(labels, ownLabels)
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("tierstore_mount_"+name, help, nil, labels),
			valueType, value)
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	send("info", "The version of the serving process.", gauge, 1,
		prometheus.Labels{"version": s.Version})
	send("requests_total", "Requests from the kernel.", counter, float64(s.Requests), nil)
	send("reads_total", "Round trips to the cluster for lookups and small reads.", counter, float64(s.Reads), nil)
	send("commits_total", "Commits sent to the cluster.", counter, float64(s.Commits), nil)
	send("open_files", "Open files.", gauge, float64(s.OpenFiles), nil)
	send("dirty_bytes", "Memory of uncommitted writes.", gauge, float64(s.DirtyBytes), nil)
	send("read_bytes", "Memory that descriptors keep for reading.", gauge, float64(s.ReadBytes), nil)
	send("handovers_total", "Handovers to a new process.", counter, float64(s.Handovers), nil)
	send("handover_pause_seconds", "How long the latest handover delayed calls.", gauge, s.HandoverPauseSeconds, nil)
	if queue := s.WriteBehind; queue != nil {
		send("pending_changes", "Changes that write-behind has yet to commit.", gauge, float64(queue.PendingChanges), nil)
		send("dropped_changes_total", "Changes that write-behind has dropped.", counter, float64(queue.DroppedChanges), nil)
	}
	for errno, count := range s.Failures {
		send("failures_total", "Requests that failed, by errno.", counter, float64(count),
			prometheus.Labels{"errno": errno})
	}
}
