package node

import (
	"context"
	"math"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/hotspot"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/server/admin"
)

// usageInterval is the time between two measurements of the store's usage by an assessor.
const usageInterval = 10 * time.Second

func (n *Node) rotateWindows(ctx context.Context) {
	for clock.Sleep(ctx, hotspot.WindowTime) == nil {
		n.hotspots.Rotate(clock.GetUptime())
		n.diskLatencies.rotateWindows()
	}
}

func (n *Node) getDiagnosis() *admin.Diagnosis {
	now := clock.GetUptime()
	diagnosis := admin.NewDiagnosis(n.self.Name, n.hotspots.GetReport(now, admin.MaxNodeItemCount),
		n.slowLog.ListSlowest(now, admin.MaxRowCount), n.diskLatencies.listRecent())
	n.withholdKeysIfStale(diagnosis)
	return diagnosis
}

// withholdKeysIfStale keeps key names from a revoked credential. Unlike other calls, a status is
// answered while the node's list of revocations is too old to admit clients.
func (n *Node) withholdKeysIfStale(diagnosis *admin.Diagnosis) {
	if !n.clientGate.isValid() {
		diagnosis.WithholdKeys()
	}
}

// measureUsage keeps n.usage current on the assessors, so that a scrape never waits for other nodes.
func (n *Node) measureUsage(ctx context.Context) {
	for interval := time.Second; clock.Sleep(ctx, interval) == nil; {
		var measured *object.Usage
		interval = time.Second
		if slices.Contains(listAssessors(n.router.GetMap()), n.self.ID) && n.IsServing() {
			attemptCtx, cancel := context.WithTimeout(ctx, usageInterval)
			if usage, err := n.server.GetUsage(attemptCtx); err == nil {
				measured, interval = &usage, usageInterval
			}
			cancel()
		}
		n.usage.Store(measured)
	}
}

// getUsageSample returns a field of the store's usage, or NaN.
func (n *Node) getUsageSample(getField func(*object.Usage) int64) float64 {
	if usage := n.usage.Load(); usage != nil {
		return float64(getField(usage))
	}
	return math.NaN()
}
