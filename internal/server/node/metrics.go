package node

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/diskio"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

func toFloat(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

func (n *Node) registerMetrics() {
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// The labels let a query group by site without any relabelling of targets.
	labels := prometheus.Labels{"node": n.self.Name, "site": strconv.Itoa(n.self.Site)}
	addGauge := func(name, help string, getValue func() float64) {
		n.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tierstore_node_" + name, Help: help, ConstLabels: labels}, getValue))
	}
	addGauge("serving", "1 if the node accepts reads and writes.", func() float64 { return toFloat(n.IsServing()) })
	addGauge("ready_voter", "1 if the node is a voter and has caught up.", func() float64 {
		return toFloat(slices.Contains(n.router.GetMap().Voters, n.self.ID) && n.checkReady() == nil)
	})
	addGauge("redundancy_full", "1 if every block on the node has all its replicas.", func() float64 { return toFloat(n.store.GetStatus().IsRedundancyFull) })
	addGauge("cluster_safe", "1 if status --check would pass. NaN except on one voter of each site.", n.getSafetySample)
	addGauge("down_peers", "Nodes that the cluster map lists as down.", func() (count float64) {
		for _, node := range n.router.GetMap().Nodes {
			count += toFloat(node.State == cluster.NodeDown)
		}
		return count
	})
	addGauge("protocol_version", "The newest version that the binary supports.", func() float64 {
		return float64(protocol.Newest)
	})
	addGauge("cluster_version", "The finalized version, or 0 until the node learns it.", func() float64 {
		return float64(n.network.GetClusterVersion())
	})
	n.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierstore_build_info", Help: "1, with the release of the binary.",
		ConstLabels: prometheus.Labels{"release": n.config.Release},
	}, func() float64 { return 1 }))
	addGauge("disk_free_bytes", "Free space in the data directory.", func() float64 { return float64(n.getDiskFreeBytes()) })
	addGauge("disk_size_bytes", "Size of the data directory's file system.", func() float64 {
		return float64(diskio.GetSpace(n.fs, n.config.DataDirectory).SizeBytes)
	})
	n.registry.MustRegister(prometheus.CollectorFunc(n.diskLatencies.collectMetrics))
	addGauge("cluster_objects", "Objects and directories in the whole store. NaN except on one voter of each site.", func() float64 {
		return n.getUsageSample(func(usage *object.Usage) int64 { return usage.ObjectCount })
	})
	addGauge("cluster_object_bytes", "The sum of their sizes, without replicas. NaN except on one voter of each site.", func() float64 {
		return n.getUsageSample(func(usage *object.Usage) int64 { return usage.ObjectBytes })
	})
	addGauge("memory_limit_bytes", "The configured memory_limit.", func() float64 { return float64(n.config.GetMemoryLimit()) })
	addGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", func() float64 {
		return float64(n.identity.GetCredential().NotAfter.Unix())
	})
}

// gatherSamples returns the samples of the metrics whose names start with one of prefixes.
func (n *Node) gatherSamples(prefixes []string) (map[string]float64, error) {
	samples := make(map[string]float64)
	if len(prefixes) == 0 {
		return samples, nil
	}
	families, err := n.registry.Gather()
	if err != nil {
		return nil, err
	}
	families = slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(family.GetName(), prefix) })
	})
	vector, err := expfmt.ExtractSamples(&expfmt.DecodeOptions{}, families...)
	for _, sample := range vector {
		// JSON cannot represent NaN or an infinity.
		if value := float64(sample.Value); !math.IsNaN(value) && !math.IsInf(value, 0) {
			samples[sample.Metric.String()] = value
		}
	}
	return samples, err
}
