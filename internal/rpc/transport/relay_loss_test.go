package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/test/expectedfailure"
)

// A slow host only prolongs the measured time, and so keeps the expected result.
func TestRepairedLinkIsUsedSoonAfterLossOfThirdSite(t *testing.T) {
	c := startRelayCluster(t, protocol.Newest)
	setLinkCut(c, true)
	for from := cluster.NodeID(1); from <= 3; from++ {
		waitForRelay(t, c, from, from+3)
		waitForRelay(t, c, from+3, from)
	}
	start := time.Now()
	setLinkCut(c, false)
	c.SetSiteCut(2, true)
	waitUntil(t, "no route is relayed", func() bool { return !isAnyRouteRelayed(c) })
	duration := time.Since(start)
	expectedfailure.Run(t, "The loss of a site stalls writes while a repaired link is relayed", func(t require.TestingT) {
		require.Less(t, duration, 400*time.Millisecond)
	})
}
