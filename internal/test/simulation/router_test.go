package simulation

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/dev/history"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/metadata/router"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

// requireRouterServing starts a router on the replica of n, while simulated time stands still.
// It must admit requests, and send the lookup of another node's key, if and only if expected.
func (s scenario) requireRouterServing(n *node, expected bool) {
	s.t.Helper()
	networks, registry := transporttest.Start(s.t, len(s.getSiteNodes(n.Site))), prometheus.NewRegistry()
	r := router.New(router.Config{
		Self: n.ID, Initial: networks.Map, Network: networks.GetNetwork(n.ID), Registerer: registry,
		GetReplica: func() *replica.Replica { return n.process.replica },
	})
	key := 0
	for s.runsKey(n, key) {
		key++
	}
	isServing, done := r.IsServing(), make(chan struct{})
	r.StartLookup(object.LookupRequest{Key: formatKey(history.Key(key))},
		func(object.LookupResult, error) { close(done) })
	r.Close()
	<-done
	families, err := registry.Gather()
	require.NoError(s.t, err)
	isSent := false
	for _, family := range families {
		if family.GetName() == "tierstore_router_lookups_total" {
			isSent = family.GetMetric()[0].GetCounter().GetValue() > 0
		}
	}
	require.Equal(s.t, expected, isServing, "IsServing")
	require.Equal(s.t, expected, isSent, "the lookup was sent")
}

func TestRouterServesDuringBriefLapseOfLease(t *testing.T) {
	runScenario(t, 2, 3, nil, func(s scenario) {
		n := s.nodes[0]
		s.isolateNodes([]*node{n}, untilRemoved)
		s.waitUntil(timeouts.Eviction, "the lease lapses", func() bool { return !s.canRead(n) })
		s.requireRouterServing(n, true)
		s.runFor(timeouts.LeaseLapse + timeouts.Heartbeat)
		s.requireRouterServing(n, false)
	})
}
