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
		require.Less(t, count, (maxPartitionOverload+1)*readCount/285, "reads of node %s", e.Name)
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
		require.Len(t, used, slowLinkHomeCount*len(homes.Groups))
	}
	require.Greater(t, len(usedByAny), 285/2)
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
