package blockstore

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/timeouts"
	"tierstore.example/tierstore/internal/rpc/transport"
	"tierstore.example/tierstore/internal/rpc/transport/transporttest"
)

// startPackWriter returns a Store without disks on a node of site 0 that is neither of the first two holders of
// testBlock there. Every node acknowledges copies, and none is pinged, so a slow machine causes no suspicion.
func startPackWriter(t *testing.T) (*Store, *transporttest.Cluster) {
	c := transporttest.Start(t, 3)
	self := rankHolders(c, 0)[2].ID
	s := &Store{config: Config{Self: self, Network: c.GetNetwork(self), Cluster: c}}
	s.peers = &Peers{self: self, network: s.config.Network, source: c, isStalled: func() bool { return false }}
	s.copyLatency.Store(int64(time.Hour))
	for _, node := range c.Map.Nodes {
		s.peers.getState(node.ID).quietUntil.Store(math.MaxInt64)
		c.GetNetwork(node.ID).Handle(transport.MethodBlockWrite, transport.AccessNode, func(request *transport.Request) { request.Reply(nil) })
	}
	return s, c
}

func rankHolders(c *transporttest.Cluster, site int) []*cluster.Node {
	return RankNodes(c.Map, site, GetGroupHash(testBlock.ID), isPlaceable)
}

func TestPackIsNotSentToASiteThatHasLeftTheRoster(t *testing.T) {
	s, c := startPackWriter(t)
	evicted := *c.Map
	for _, node := range evicted.Nodes {
		evicted.Roster = append(evicted.Roster, cluster.Member{Node: node.ID, RevokedAt: uint64(node.Site % 2)})
	}
	s.config.Cluster = fixedMap{&evicted}
	for origin, expected := range map[Origin][]int{OriginCommit: {0, 0, 2, 2}, OriginUpload: {0, 1, 2}} {
		write := replication{store: s, request: writeRequest{BlockInfo: testBlock, origin: origin}, pending: make(map[*cluster.Node]time.Time)}
		write.replies = make(chan reply, write.rankCandidates())
		write.sendCopies()
		var sites []int
		for node := range write.pending {
			sites = append(sites, node.Site)
		}
		slices.Sort(sites)
		require.Equal(t, expected, sites, "sites of the first copies with origin %d", origin)
	}
}

func TestPackWriterDialsTheSecondHolders(t *testing.T) {
	s, c := startPackWriter(t)
	for site := range cluster.SiteCount {
		c.GetNetwork(rankHolders(c, site)[1].ID).Close()
	}
	require.NoError(t, s.replicateBlock(t.Context(), writeRequest{BlockInfo: testBlock, origin: OriginCommit}))
	for site := range cluster.SiteCount {
		hasDialFailed := func() bool { return s.config.Network.IsDown(rankHolders(c, site)[1].ID, transport.ClassBulk) }
		require.Eventually(t, hasDialFailed, time.Minute, time.Millisecond, "dial in site %d", site)
	}
}

func TestPackWriterDoesNotRepeatTheWorkOfASlowDelegate(t *testing.T) {
	s, c := startPackWriter(t)
	delegate := rankHolders(c, 0)[0].ID
	c.GetNetwork(delegate).Handle(transport.MethodBlockReplicate, transport.AccessNode, func(*transport.Request) {})
	request := writeRequest{BlockInfo: testBlock, origin: OriginCommit}
	require.NoError(t, s.config.Network.Call(t.Context(), delegate, transport.ClassBulk, transport.MethodBlockWrite, &request, nil))
	require.ErrorIs(t, s.delegateReplication(t.Context(), request), context.DeadlineExceeded)
}

func TestWaitForASuspectedDelegateFollowsThePacksLatency(t *testing.T) {
	var groups packGroups
	for latency, expected := range map[time.Duration]time.Duration{40 * time.Millisecond: 80 * time.Millisecond, time.Second: timeouts.PackWrite / 2} {
		for range 200 {
			groups.finishWrite(0, new(packGroup), latency)
		}
		require.InEpsilon(t, expected, groups.getSuspectedTimeout(), 0.01, "after packs of %v", latency)
	}
}
