package transport_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

// decisionDuration is several times what a node needs to choose a relay.
const decisionDuration = 1500 * time.Millisecond

// startRelayCluster has nodes 1-3 in site 0, 4-6 in site 1 and 7-9 in site 2.
func startRelayCluster(t *testing.T, version protocol.Version) *transporttest.Cluster {
	t.Parallel()
	c := transporttest.Start(t, 3)
	c.Faults.SetRoundTrip(0, 1, 2*time.Millisecond)
	c.Faults.SetRoundTrip(0, 2, 20*time.Millisecond)
	c.Faults.SetRoundTrip(1, 2, 30*time.Millisecond)
	for _, network := range c.Networks {
		network.Handle(methodEcho, transport.AccessNode, handleEcho)
		network.RaiseClusterVersion(version)
	}
	require.NoError(t, callEcho(c.GetNetwork(1), 4, time.Minute))
	return c
}

func setOneWayCut(c *transporttest.Cluster, fromSite, toSite int, isCut bool) {
	for _, from := range c.Map.Nodes {
		for _, to := range c.Map.Nodes {
			if from.Site == fromSite && to.Site == toSite {
				c.Faults.SetCut(from.ID, to.ID, isCut)
			}
		}
	}
}

func setLinkCut(c *transporttest.Cluster, isCut bool) {
	setOneWayCut(c, 0, 1, isCut)
	setOneWayCut(c, 1, 0, isCut)
}

func waitForRelay(t *testing.T, c *transporttest.Cluster, from, to cluster.NodeID) {
	t.Helper()
	waitUntil(t, "a relayed call succeeds", func() bool {
		return len(c.GetNetwork(from).GetRelayedSites()) > 0 && callEcho(c.GetNetwork(from), to, time.Second) == nil
	})
}

func isAnyRouteRelayed(c *transporttest.Cluster) bool {
	for _, network := range c.Networks {
		if len(network.GetRelayedSites()) > 0 {
			return true
		}
	}
	return false
}

func TestCutLinkIsRelayedWithTheDelayOfBothHops(t *testing.T) {
	for _, isOneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("isOneWay=", isOneWay), func(t *testing.T) {
			c := startRelayCluster(t, protocol.Newest)
			setOneWayCut(c, 0, 1, true)
			setOneWayCut(c, 1, 0, !isOneWay)
			for _, pair := range [][2]cluster.NodeID{{1, 4}, {5, 2}} {
				waitForRelay(t, c, pair[0], pair[1])
				start := time.Now()
				require.NoError(t, callEcho(c.GetNetwork(pair[0]), pair[1], time.Minute))
				assert.Greater(t, time.Since(start), 49*time.Millisecond)
			}
			request, response := blob{bytes.Repeat([]byte("0123456"), 1<<19)}, blob{}
			require.NoError(t, c.GetNetwork(1).Call(t.Context(), 6, transport.ClassBulk, methodEcho, &request, &response))
			assert.True(t, bytes.Equal(request.data, response.data))
			assert.Equal(t, []int{1}, c.GetNetwork(1).GetRelayedSites())
			assert.Empty(t, c.GetNetwork(7).GetRelayedSites())

			setOneWayCut(c, 2, 1, true)
			require.Error(t, callEcho(c.GetNetwork(1), 4, 300*time.Millisecond), "the second hop is cut")
		})
	}
}

func TestRelayedConnectionsSpreadAndOutliveARelay(t *testing.T) {
	c := startRelayCluster(t, protocol.Newest)
	setLinkCut(c, true)
	waitForRelay(t, c, 1, 4)
	// One of three relays gets none of 48 connections with a probability of 1e-8.
	for from := range cluster.NodeID(6) {
		waitUntil(t, "the node relays", func() bool { return len(c.GetNetwork(from+1).GetRelayedSites()) > 0 })
		for to := range cluster.NodeID(6) {
			for class := range transport.ClassBulk {
				c.GetNetwork(from+1).Send(to+1, class, methodEcho, &blob{})
			}
		}
	}
	for relay := cluster.NodeID(7); relay <= 9; relay++ {
		waitUntil(t, "each relay has connections", func() bool { return c.GetNetwork(relay).GetForwardedCount() > 0 })
	}
	c.GetNetwork(7).Close()
	c.GetNetwork(8).Close()
	for to := cluster.NodeID(4); to <= 6; to++ {
		waitForRelay(t, c, 1, to)
	}
}

func TestReturnToDirectPathKeepsOrderAndFailsNoCall(t *testing.T) {
	c := startRelayCluster(t, protocol.Newest)
	setLinkCut(c, true)
	waitForRelay(t, c, 1, 4)
	var receivedCount, repliedCount atomic.Int64
	c.GetNetwork(4).Handle(methodOther, transport.AccessNode, func(request *transport.Request) {
		assert.Equal(t, codec.Append(nil, &blob{fmt.Append(nil, receivedCount.Add(1))}), request.Payload)
		time.AfterFunc(300*time.Millisecond, func() { request.Reply(nil) })
	})
	setLinkCut(c, false)
	sentCount := int64(0)
	waitUntil(t, "no connection is relayed", func() bool {
		sentCount++
		c.GetNetwork(1).Go(4, transport.ClassLog, methodOther, &blob{fmt.Append(nil, sentCount)}, time.Minute, func(_ []byte, err error) {
			assert.NoError(t, err)
			repliedCount.Add(1)
		})
		return !isAnyRouteRelayed(c) &&
			c.GetNetwork(7).GetForwardedCount()+c.GetNetwork(8).GetForwardedCount()+c.GetNetwork(9).GetForwardedCount() == 0
	})
	waitUntil(t, "every call ends", func() bool { return repliedCount.Load() == sentCount })
}

func TestFlappingLinkStaysRelayed(t *testing.T) {
	c := startRelayCluster(t, protocol.Newest)
	setLinkCut(c, true)
	waitForRelay(t, c, 1, 4)
	for _, isCut := range []bool{false, true, false, true} {
		setLinkCut(c, isCut)
		for start := time.Now(); time.Since(start) < 800*time.Millisecond; {
			require.NoError(t, callEcho(c.GetNetwork(1), 4, time.Minute))
			require.Equal(t, []int{1}, c.GetNetwork(1).GetRelayedSites())
		}
	}
}

func TestRelayEndsWhenTheSiteStops(t *testing.T) {
	c := startRelayCluster(t, protocol.Newest)
	setLinkCut(c, true)
	waitForRelay(t, c, 1, 4)
	for _, network := range c.Networks[3:6] {
		network.Close()
	}
	waitUntil(t, "node 1 stops relaying", func() bool { return len(c.GetNetwork(1).GetRelayedSites()) == 0 })
}

// The site is unreachable from the moment at which the third site has first connected to it for node 1.
func TestSiteThatStopsDuringTheCheckIsNotRelayed(t *testing.T) {
	c := startRelayCluster(t, protocol.Newest)
	var hasReplied atomic.Bool
	for _, network := range c.Networks[6:] {
		network.Handle(transport.MethodProbeLinkForTest, transport.AccessNode, func(request *transport.Request) {
			isPing := bytes.Equal(request.Payload, []byte{0})
			if isPing || request.From == 1 && c.Faults.IsCut(1, 6) && !hasReplied.Swap(true) {
				request.Reply(nil)
			} else {
				request.Fail(errors.New("connection refused"))
			}
		})
	}
	c.SetSiteCut(1, true)
	waitUntil(t, "node 1 checks the link", hasReplied.Load)
	assert.Never(t, func() bool { return isAnyRouteRelayed(c) }, decisionDuration, time.Millisecond)
}

func TestRedialsOfALostNodeOpenNoTunnels(t *testing.T) {
	c := startRelayCluster(t, protocol.Newest)
	setLinkCut(c, true)
	waitForRelay(t, c, 1, 6)
	c.GetNetwork(6).Close()
	waitUntil(t, "the peer is down", func() bool {
		return errors.Is(callEcho(c.GetNetwork(1), 6, time.Second), transport.ErrNotSent)
	})
	// Only a tunnel's error names its relay.
	waitUntil(t, "a redial ends without a tunnel", func() bool {
		return !strings.Contains(callEcho(c.GetNetwork(1), 6, time.Second).Error(), "through node")
	})
	c.Restart(6).Handle(methodEcho, transport.AccessNode, handleEcho)
	waitForRelay(t, c, 1, 6)
}

func TestOtherFaultsAreNotRelayed(t *testing.T) {
	for name, testCase := range map[string]struct {
		version     protocol.Version
		injectFault func(*transporttest.Cluster)
	}{
		"cut link before finalization": {protocol.V5, func(c *transporttest.Cluster) { setLinkCut(c, true) }},
		"cut-off site":                 {protocol.Newest, func(c *transporttest.Cluster) { c.SetSiteCut(1, true) }},
		"cut pair of nodes":            {protocol.Newest, func(c *transporttest.Cluster) { c.Faults.SetCut(1, 4, true) }},
		"stopped site": {protocol.Newest, func(c *transporttest.Cluster) {
			for _, network := range c.Networks[3:6] {
				network.Close()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startRelayCluster(t, testCase.version)
			testCase.injectFault(c)
			require.Error(t, callEcho(c.GetNetwork(1), 4, decisionDuration/3))
			assert.Never(t, func() bool { return isAnyRouteRelayed(c) }, decisionDuration, 10*time.Millisecond)
		})
	}
}
