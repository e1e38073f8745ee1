package objectserver

import (
	"errors"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tierstore.example/tierstore/internal/base/admission"
	"tierstore.example/tierstore/internal/base/object"
)

type metrics struct {
	tierReads                       [object.TierCount]prometheus.Counter
	applied, conflicts, resubmitted prometheus.Counter
	readBytes, writtenBytes         prometheus.Counter
	readSeconds, commitSeconds      prometheus.Histogram
	// failures is indexed like object.SentinelErrors, with other errors last.
	failures []prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	const prefix = "tierstore_client_"
	factory := promauto.With(s.config.Registerer)
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(50e-6, 2, 18)})
	}
	commits := newCounters("commits_total", "Submissions of client transactions, by result.", "result")
	bytes := newCounters("bytes_total", "Content bytes that clients read and wrote.", "direction")
	m := &metrics{
		applied: commits.WithLabelValues("applied"), conflicts: commits.WithLabelValues("refused"), resubmitted: commits.WithLabelValues("stale"),
		readBytes: bytes.WithLabelValues("read"), writtenBytes: bytes.WithLabelValues("written"),
		readSeconds:   newHistogram("read_seconds", "Latency of client reads on the node."),
		commitSeconds: newHistogram("commit_seconds", "Latency of client commits on the node."),
	}
	reads := newCounters("reads_total", "Client reads, by the farthest tier used.", "tier")
	for tier := range object.TierCount {
		m.tierReads[tier] = reads.WithLabelValues(tier.String())
	}
	failures := newCounters("failures_total", "Client requests that failed, by error.", "error")
	for _, sentinel := range object.SentinelErrors {
		m.failures = append(m.failures, failures.WithLabelValues(strings.ReplaceAll(sentinel.Error(), " ", "_")))
	}
	m.failures = append(m.failures, failures.WithLabelValues("other"))
	for kind, limiter := range map[string]*admission.Limiter{"read": s.reads, "commit": s.commits, "upload": s.uploads, "download": s.downloads} {
		options := prometheus.GaugeOpts{Name: prefix + "requests_in_flight", Help: "Admitted client requests.", ConstLabels: prometheus.Labels{"kind": kind}}
		factory.NewGaugeFunc(options, func() float64 { return float64(limiter.GetCount()) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "transfer_limit_bytes", Help: "Bytes of uploads and large reads that may be in flight."}, func() float64 {
		limit, _ := s.transfers.GetUsage()
		return float64(limit)
	})
	return m
}

// findSentinel returns the index of err in object.SentinelErrors, or their count.
func findSentinel(err error) (index int) {
	for index < len(object.SentinelErrors) && !errors.Is(err, object.SentinelErrors[index]) {
		index++
	}
	return index
}

func (m *metrics) countFailure(err error) { m.failures[findSentinel(err)].Inc() }

func (m *metrics) countRead(tier object.Tier, size int) {
	m.tierReads[tier].Inc()
	m.readBytes.Add(float64(size))
}
