package faulttest

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/dev/localcluster"
)

// Site 0, which leads the control group, and s2n0 reach only s1n0 of the other nodes. With
// that node each side has five voters, but only the other side has a majority of sites.
func TestBridgedPartitionKeepsMajorityServing(t *testing.T) {
	s := startScenario(t, localcluster.Options{})
	var links []localcluster.Fault
	farNodes := []string{"s1n1", "s1n2", "s2n1", "s2n2"}
	for _, far := range farNodes {
		for _, near := range []string{"0", "s2n0"} {
			links = append(links, s.injectFault(localcluster.ActionPartition, "link:"+near+"-"+far))
		}
	}
	_, majority := s.splitSessions(links...)
	// Requests also complete through the bridge, so the nodes themselves must be ready.
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	for range 2 {
		s.waitForProgress(slices.Concat(majority, s.failover)...)
		require.NoError(t, s.cluster.WaitUntilServing(ctx, farNodes...))
		s.logEvent("%v serve", farNodes)
	}
	for _, link := range links {
		s.healFault(link)
	}
	s.waitForService()
	s.auditKeys()
}
