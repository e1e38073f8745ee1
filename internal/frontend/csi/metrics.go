package csi

import (
	"context"
	"path/filepath"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"tierstore.example/tierstore/internal/frontend/mount"
)

func (s *nodeService) startMetrics(ctx context.Context) error {
	err := mount.CheckMetricsAddress(s.MetricsAddress)
	if err == nil && s.MetricsAddress != "" {
		go mount.ServeMetrics(ctx, s.MetricsAddress, s.collectMetrics)
	}
	return err
}

// collectMetrics omits disconnected mounts.
func (s *nodeService) collectMetrics(output chan<- prometheus.Metric) {
	for _, publication := range s.listPublications() {
		mountPoint := getStatePaths(s.StateDirectory, publication.TargetPath).mountPoint
		statistics, err := mount.ReadStatistics(mountPoint)
		if err == nil {
			labels := prometheus.Labels{"volume_id": strings.ToValidUTF8(publication.VolumeID, "?")}
			labels["mount"] = filepath.Base(mountPoint)
			statistics.SendMetrics(output, labels)
			latencies, _ := mount.ReadLatencies(mountPoint) // A mount of an earlier release has none.
			latencies.SendMetrics(output, labels)
		}
	}
}
