package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// newLargePool returns a pool that is connected to all 300 nodes of its site, and their homes.
func newLargePool(t *testing.T) (*pool, *cluster.SiteHomes) {
	config := Config{HasStaticNodes: true}
	m := &cluster.Map{Partitions: make([][]cluster.NodeID, 12)}
	for index := range 300 {
		address := fmt.Sprint("127.0.0.1:", 7000+index)
		config.Nodes = append(config.Nodes, Node{Name: fmt.Sprint("n", index), Address: address})
		m.Nodes = append(m.Nodes, cluster.Node{ID: cluster.NodeID(index + 1), Address: address, Metadata: index < 15})
	}
	p, err := newPool(&config, nil)
	require.NoError(t, err)
	t.Cleanup(p.close)
	for index, e := range p.getNodes().endpoints {
		e.nodeID.Store(uint32(index + 1))
	}
	homes := new(cluster.HomeCache).GetHomes(m, 0)
	p.setHomes(0, &clientwire.HelloReply{HomesHash: homes.Hash, Homes: homes.GetAddressHashes()}, false)
	p.usesAllHomes.Store(true)
	return p, homes
}

func TestClientAndNodesAgreeOnHomeAndSubstitute(t *testing.T) {
	p, homes := newLargePool(t)
	for index := range 1000 {
		key := fmt.Sprint("key/", index)
		home := homes.SelectHome(key, func(*cluster.Node) bool { return true })
		substitute := homes.SelectHome(key, func(node *cluster.Node) bool { return node != home })
		first := p.chooseReadEndpoint(key, nil, false)
		require.Equal(t, home.Address, first.Address)
		clear(p.getNodes().hotKeys)
		require.Equal(t, substitute.Address, p.chooseReadEndpoint(key, []*endpoint{first}, false).Address)
	}
}

func TestReadDoesNotWaitForTheDialOfItsHome(t *testing.T) {
	p, _ := newLargePool(t)
	home := p.chooseReadEndpoint("key", nil, false)
	clear(p.getNodes().hotKeys)
	home.nodeID.Store(0)
	require.NotSame(t, home, p.chooseReadEndpoint("key", nil, false))
	require.True(t, home.needsDial.Load())
	p.dialHomes(requestsPerHomeDial - 1)
	require.False(t, home.isProbing.Load(), "a light client dialled a home")
}

func TestOneKeyDoesNotSaturateItsGroup(t *testing.T) {
	const readCount = 400_000
	p, _ := newLargePool(t)
	counts := make(map[*endpoint]int)
	for range readCount {
		counts[p.chooseHome("hot/", nil)]++
	}
	// These reads go to the candidates, which each client draws from the whole site.
	delete(counts, nil)
	for e, count := range counts {
		require.Less(t, count, (maxGroupOverload+1)*readCount/285, "reads of node %s", e.Name)
	}
}

func TestOnlyFewHomesAreSuspectedEarly(t *testing.T) {
	p, _ := newLargePool(t)
	home := p.getNodes().endpoints[100]
	home.isCandidate.Store(false)
	require.Equal(t, homeSilenceTicks, p.getSilenceLimit(home))
	p.monitor.suspectCount = maxEarlySuspectCount
	require.Equal(t, localSilenceTicks, p.getSilenceLimit(home))
}

func TestHomeWithFewReadsIsNotProbed(t *testing.T) {
	p, _ := newLargePool(t)
	home := p.getNodes().endpoints[100]
	home.isCandidate.Store(false)
	home.ticksSinceProbe = probeTicks
	for range minBacklog {
		require.False(t, home.isProbeDue(true))
		home.backlog.Add()
	}
	require.True(t, home.isProbeDue(true))
}

func TestClientsOnSlowLinksUseFewHomesAndDifferentOnes(t *testing.T) {
	usedByAny := make(map[string]bool)
	for range 10 {
		p, homes := newLargePool(t)
		p.setHomes(0, &clientwire.HelloReply{HomesHash: homes.Hash + 1, Homes: homes.GetAddressHashes()}, true)
		used := make(map[string]bool)
		for index := range 5000 {
			key := fmt.Sprint("key/", index)
			e := p.chooseHome(key, nil)
			if e == nil {
				continue
			}
			require.Contains(t, homes.GetAddressHashes()[cluster.GetPartition(key, len(homes.Groups))], e.addressHash)
			used[e.Name], usedByAny[e.Name] = true, true
		}
		require.Len(t, used, maxShardCount)
	}
	require.Greater(t, len(usedByAny), 285/2)
}

func TestPreferredHomeFetchesBytesFromFewNodes(t *testing.T) {
	p, homes := newLargePool(t)
	p.usesAllHomes.Store(false)
	sources := make(map[*endpoint]map[string]bool)
	for index := range 20_000 {
		key := fmt.Sprint("key/", index)
		e := p.chooseHome(key, nil)
		if sources[e] == nil {
			sources[e] = make(map[string]bool)
		}
		sources[e][homes.SelectHome(key, func(*cluster.Node) bool { return true }).Address] = true
	}
	delete(sources, nil)
	for e, addresses := range sources {
		require.LessOrEqual(t, len(addresses), minShardSize+1, "homes of the keys that node %s gets", e.Name)
		require.Contains(t, addresses, e.Address)
	}
}

func TestNextNodeOfShardReplacesThePreferredHome(t *testing.T) {
	p, _ := newLargePool(t)
	shard := p.getNodes().endpoints[100:104]
	group := []home{{shard[3], shard}}
	require.Same(t, shard[1], choosePreferredHome(group, 1, shard[:1]), "after an attempt")
	shard[0].isDisconnected.Store(true)
	shard[1].isDisconnected.Store(true)
	require.Same(t, shard[2], choosePreferredHome(group, 1, nil), "during the handshake")
	require.True(t, shard[0].needsDial.Load())
	require.False(t, shard[1].needsDial.Load())
	shard[0].status.Suspect(errSilent)
	require.Same(t, shard[2], choosePreferredHome(group, 1, nil), "after a suspicion")
	require.True(t, shard[1].needsDial.Load())
	shard[2].isSlow.Store(true)
	require.Same(t, shard[3], choosePreferredHome(group, 1, nil), "beside a slow node")
}

func TestMostLinksDecideTheNumberOfHomes(t *testing.T) {
	p, homes := newLargePool(t)
	hello := &clientwire.HelloReply{HomesHash: homes.Hash}
	for _, isLinkSlow := range []bool{true, true, true, false} {
		p.setHomes(0, hello, isLinkSlow)
	}
	require.Equal(t, maxShardCount, countUsedHomes(p))
	p.setHomes(0, hello, false)
	require.Equal(t, 285, countUsedHomes(p))
}

func countUsedHomes(p *pool) int {
	used := make(map[*endpoint]bool)
	for index := range 20_000 {
		used[p.chooseHome(fmt.Sprint("key/", index), nil)] = true
	}
	delete(used, nil)
	return len(used)
}

func TestNumberOfHomesFollowsTheRequestRate(t *testing.T) {
	const allCount, fewCount = 285, maxShardCount
	p, _ := newLargePool(t)
	for _, step := range []struct{ requestRate, expected int }{{80, fewCount}, {600, fewCount}, {2800, allCount}, {600, allCount}, {80, fewCount}} {
		p.chooseHomeCount(float64(step.requestRate))
		require.Equal(t, step.expected, countUsedHomes(p), "homes at %d requests a second", step.requestRate)
	}
}

func TestSteadyLightClientDialsItsHome(t *testing.T) {
	p, _ := newLargePool(t)
	var dialCount int
	home := p.chooseHome("key", nil)
	home.requests = countingPeer{home.requests, &dialCount}
	home.isDisconnected.Store(true)
	clear(p.getNodes().hotKeys)
	require.NotSame(t, home, p.chooseHome("key", nil))
	for range requestsPerHomeDial {
		p.dialHomes(1)
	}
	require.Equal(t, 1, dialCount)
}

func TestCandidateWithFewRequestsIsRarelyProbed(t *testing.T) {
	p, _ := newLargePool(t)
	var probeCount int
	candidate := p.getNodes().candidates[0]
	candidate.requests = countingPeer{candidate.requests, &probeCount}
	for range int(10 * time.Second / monitorInterval) {
		candidate.wasUsed.Store(true)
		p.checkEndpoint(candidate)
		candidate.isProbing.Store(false)
	}
	require.Equal(t, 10, probeCount, "probes in 10 s")
}

func TestRiseOfTheLoadDialsHomesGradually(t *testing.T) {
	p, _ := newLargePool(t)
	var dialCount int
	for _, e := range p.getNodes().endpoints {
		e.nodeID.Store(0)
		e.needsDial.Store(true)
		e.requests = countingPeer{e.requests, &dialCount}
	}
	p.dialHomes(1_000_000)
	require.Equal(t, 1, dialCount)
}

// countingPeer counts its calls, and answers none.
type countingPeer struct {
	peer
	callCount *int
}

func (p countingPeer) Go(transport.Method, codec.Message, time.Duration, func([]byte, error)) {
	*p.callCount++
}
