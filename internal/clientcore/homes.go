package clientcore

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	// maxHomeDialCount bounds the handshakes with homes that are in progress.
	maxHomeDialCount = 8
	// maxHomeDialsPerTick spreads the handshakes that a rise of the load causes over seconds.
	maxHomeDialsPerTick = 1
	// A tick of the monitor dials one home for each requestsPerHomeDial requests since the
	// last. A client with under about 100 requests a second thus stays with its candidates.
	requestsPerHomeDial = 8
	// maxPartitionOverload is how many times its fair share of a client's reads one group of
	// homes gets. The excess goes to the candidates, which differ from client to client.
	maxPartitionOverload = 2
	// Over a slow link a client uses slowLinkHomeCount homes of each group. With hundreds of rarely used
	// connections, each request and each reply would cost a second packet for its acknowledgement.
	// Fewer homes would load them unevenly. See journal/packet-budget.md.
	slowLinkHomeCount = 3
)

// homeTable is the client's copy of a cluster.SiteHomes. See journal/read-routing.md.
type homeTable struct {
	hash uint64
	// groups lacks the nodes that the client does not know.
	groups [][]*endpoint
	shares *groupShares
}

func (s *nodeSet) getHomes(site int) *homeTable {
	if site < 0 || site >= len(s.homes) {
		return nil
	}
	return s.homes[site].Load()
}

func (t *homeTable) getHash() uint64 {
	if t == nil {
		return 0
	}
	return t.hash
}

// setHomes applies the reply of a node of site.
func (p *pool) setHomes(site int, hello *clientwire.HelloReply, isLinkSlow bool) {
	nodes := p.getNodes()
	switch {
	case p.isPinned || site < 0 || site >= len(nodes.homes) || hello.HomesHash == nodes.getHomes(site).getHash():
	case hello.HomesHash == 0:
		nodes.homes[site].Store(nil)
	case len(hello.Homes) > 0:
		nodes.homes[site].Store(nodes.newHomeTable(hello, isLinkSlow))
	}
}

func (s *nodeSet) newHomeTable(hello *clientwire.HelloReply, isLinkSlow bool) *homeTable {
	indexes := make(map[uint64]int)
	for index, group := range hello.Homes {
		for _, addressHash := range group {
			indexes[addressHash] = index
		}
	}
	groups := make([][]*endpoint, len(hello.Homes))
	for _, e := range s.endpoints {
		if index, isHome := indexes[e.addressHash]; isHome {
			groups[index] = append(groups[index], e)
		}
	}
	for index, group := range groups {
		if isLinkSlow && len(group) > slowLinkHomeCount {
			slices.SortFunc(group, func(a, b *endpoint) int { return cmp.Compare(a.preference, b.preference) })
			groups[index] = group[:slowLinkHomeCount]
		}
	}
	return &homeTable{hash: hello.HomesHash, groups: groups, shares: newGroupShares(len(groups))}
}

// chooseHome returns the node of the current site that caches key, or its substitute. It returns
// nil to leave the request to the candidates, as it does after two attempts: the whole site may be lost.
func (p *pool) chooseHome(key string, tried []*endpoint) (best *endpoint) {
	const maxHomeAttempts = 2
	endpoints := p.route.Load().endpoints
	if key == "" || len(endpoints) == 0 || endpoints[0] == p.preferred || len(tried) >= maxHomeAttempts {
		return nil
	}
	nodes := p.getNodes()
	table := nodes.getHomes(endpoints[0].Site)
	if table == nil {
		return nil
	}
	index := cluster.GetPartition(key, len(table.groups))
	if table.shares.recordRequest(index) {
		return nil
	}
	hash := xxh3.HashString(key)
	if nodes.hotKeys.recordRequest(hash) {
		hash = rand.Uint64()
	}
	var unconnected *endpoint
	var bestScore, unconnectedScore uint64
	for _, e := range table.groups[index] {
		switch score := cluster.ScoreForKey(hash, e.addressHash, false); {
		case score < bestScore || !e.isHealthy() || slices.Contains(tried, e):
		case e.hasAnsweredProbe():
			best, bestScore = e, score
		case score >= unconnectedScore:
			unconnected, unconnectedScore = e, score
		}
	}
	// No read waits for a handshake.
	if unconnectedScore > bestScore {
		setFlag(&unconnected.needsDial)
	}
	return best
}

// dialHomes connects to some of the homes that reads have missed. The monitor calls it at each
// tick, with the number of requests since the last.
func (p *pool) dialHomes(requestCount int64) {
	endpoints := p.getNodes().endpoints
	allowedCount := min(maxHomeDialCount, requestCount/requestsPerHomeDial)
	for _, e := range endpoints {
		if e.isProbing.Load() && e.isHealthy() && !e.hasAnsweredProbe() {
			allowedCount--
		}
	}
	allowedCount = min(allowedCount, maxHomeDialsPerTick)
	// Clients that start together must not all dial the same node first.
	offset := rand.N(len(endpoints))
	for step := 0; step < len(endpoints) && allowedCount > 0; step++ {
		e := endpoints[(offset+step)%len(endpoints)]
		if e.needsDial.Load() && !e.isProbing.Load() && !e.hasAnsweredProbe() {
			e.needsDial.Store(false)
			p.startProbe(e)
			allowedCount--
		}
	}
}
