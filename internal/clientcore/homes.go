package clientcore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

const (
	// maxHomeDialCount bounds the handshakes with homes that are in progress.
	maxHomeDialCount = 8
	// maxHomeDialsPerTick spreads the handshakes that a rise of the load causes over seconds.
	maxHomeDialsPerTick = 1
	// A client dials one home for each requestsPerHomeDial requests, which cost about as much as the
	// handshake. One that sends only a few thus stays with its candidates.
	requestsPerHomeDial = 32
	// maxGroupOverload is how many times its fair share of a client's reads one group of homes gets. The excess goes
	// to the candidates, which differ from client to client. Over a slow link each of those reads costs packets of its own.
	maxGroupOverload, maxSlowLinkGroupOverload = 2, 4
	// A client starts to use all homes at allHomesStartRate requests a second for each, and stops at
	// allHomesStopRate. A home's connections are thus bounded by its requests, however many clients send them.
	allHomesStartRate, allHomesStopRate = 4, 1
	// A lighter client, and any over a slow link, uses one home of each shard of at least minShardSize, and about maxShardCount
	// in all. Its requests then share packets, and so do the fetches inside a shard. See journal/read-packets.md.
	minShardSize, maxShardCount = 4, 60
	maxSlowLinkVotes            = 8
)

// home is an element of a group.
type home struct {
	*endpoint
	// shard is the part of the group that has the node. All clients agree on its members, and each orders them by its own preference.
	shard []*endpoint
}

// homeTable is the client's copy of a cluster.SiteHomes. See journal/read-routing.md.
type homeTable struct {
	hash uint64
	// groups lacks the nodes that the client does not know.
	groups    [][]home
	homeCount int
	shares    *groupShares
	// slowLinkVotes rises with each probe over a slow link and falls with each other, within maxSlowLinkVotes of zero.
	// A node on the client's own host, or a first measurement under load, thus does not decide.
	slowLinkVotes atomic.Int32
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

func (t *homeTable) isLinkSlow() bool { return t != nil && t.slowLinkVotes.Load() > 0 }

// setHomes applies the reply of a node of site.
func (p *pool) setHomes(site int, hello *clientwire.HelloReply, isLinkSlow bool) {
	nodes := p.getNodes()
	switch {
	case p.isPinned || site < 0 || site >= len(nodes.homes) || hello.HomesHash == nodes.getHomes(site).getHash():
	case hello.HomesHash == 0:
		nodes.homes[site].Store(nil)
	case len(hello.Homes) > 0:
		nodes.homes[site].Store(nodes.newHomeTable(hello))
	}
	if table := nodes.getHomes(site); table != nil {
		vote := int32(-1)
		if isLinkSlow {
			vote = 1
		}
		table.slowLinkVotes.Store(min(max(table.slowLinkVotes.Load()+vote, -maxSlowLinkVotes), maxSlowLinkVotes))
	}
}

func (s *nodeSet) newHomeTable(hello *clientwire.HelloReply) *homeTable {
	endpoints := make(map[uint64]*endpoint)
	for _, e := range s.endpoints {
		endpoints[e.addressHash] = e
	}
	table := &homeTable{hash: hello.HomesHash, shares: newGroupShares(len(hello.Homes))}
	for _, addressHashes := range hello.Homes {
		shards := make([][]*endpoint, max(1, min(len(addressHashes)/minShardSize, maxShardCount/len(hello.Homes))))
		for position, addressHash := range addressHashes {
			if e := endpoints[addressHash]; e != nil {
				index := position * len(shards) / len(addressHashes)
				shards[index] = append(shards[index], e)
			}
		}
		var group []home
		for _, shard := range shards {
			slices.SortFunc(shard, func(a, b *endpoint) int { return cmp.Compare(a.preference, b.preference) })
			for _, e := range shard {
				group = append(group, home{e, shard})
			}
		}
		table.groups, table.homeCount = append(table.groups, group), table.homeCount+len(group)
	}
	return table
}

// getCurrentHomes returns nil if the client sends nothing to homes at present.
func (p *pool) getCurrentHomes() *homeTable {
	endpoints := p.route.Load().endpoints
	if len(endpoints) == 0 || endpoints[0] == p.preferred {
		return nil
	}
	return p.getNodes().getHomes(endpoints[0].Site)
}

// chooseHomeCount sets usesAllHomes for a client that sends requestRate requests a second.
func (p *pool) chooseHomeCount(requestRate float64) {
	switch table := p.getCurrentHomes(); {
	case table == nil:
	case requestRate >= float64(allHomesStartRate*table.homeCount):
		setFlag(&p.usesAllHomes)
	case requestRate < float64(allHomesStopRate*table.homeCount):
		p.usesAllHomes.Store(false)
	}
}

// chooseHome returns the node of the current site that caches key, or its substitute. It returns
// nil to leave the request to the candidates, as it does after two attempts: the whole site may be lost.
func (p *pool) chooseHome(key string, tried []*endpoint) (best *endpoint) {
	const maxHomeAttempts = 2
	table := p.getCurrentHomes()
	if key == "" || table == nil || len(tried) >= maxHomeAttempts {
		return nil
	}
	index := cluster.GetPartition(key, len(table.groups))
	isLinkSlow, maxOverload := table.isLinkSlow(), int32(maxGroupOverload)
	if isLinkSlow {
		maxOverload = maxSlowLinkGroupOverload
	}
	if table.shares.recordRequest(index, maxOverload) {
		return nil
	}
	hash := xxh3.HashString(key)
	if p.getNodes().hotKeys.recordRequest(hash) {
		hash = rand.Uint64()
	}
	if !p.usesAllHomes.Load() || isLinkSlow {
		return choosePreferredHome(table.groups[index], hash, tried)
	}
	var unconnected *endpoint
	var bestScore, unconnectedScore uint64
	for _, candidate := range table.groups[index] {
		e := candidate.endpoint
		switch score := cluster.ScoreForKey(hash, e.addressHash, false); {
		case score < bestScore || !e.isHealthy() || e.isSlow.Load() || slices.Contains(tried, e):
		case e.isConnected():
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

// choosePreferredHome returns the first usable node of the shard that has the home of the key with hash, or nil.
func choosePreferredHome(group []home, hash uint64, tried []*endpoint) *endpoint {
	var shard []*endpoint
	var bestScore uint64
	for _, candidate := range group {
		if score := cluster.ScoreForKey(hash, candidate.addressHash, false); score >= bestScore {
			shard, bestScore = candidate.shard, score
		}
	}
	isDialRequested := false
	for _, e := range shard {
		switch {
		case !e.isHealthy() || e.isSlow.Load() || slices.Contains(tried, e):
		case e.isConnected():
			return e
		case !isDialRequested:
			// No read waits for a handshake.
			isDialRequested = true
			setFlag(&e.needsDial)
		}
	}
	return nil
}

// dialHomes connects to some of the homes that reads have missed. The monitor calls it at each
// tick, with the number of requests since the last.
func (p *pool) dialHomes(requestCount int64) {
	credit := &p.monitor.dialCredit
	*credit = min(*credit+requestCount, maxHomeDialCount*requestsPerHomeDial)
	endpoints, allowedCount := p.getNodes().endpoints, *credit/requestsPerHomeDial
	for _, e := range endpoints {
		if e.isProbing.Load() && e.isHealthy() && !e.isConnected() {
			allowedCount--
		}
	}
	allowedCount = min(allowedCount, maxHomeDialsPerTick)
	// Clients that start together must not all dial the same node first.
	offset := rand.N(len(endpoints))
	for step := 0; step < len(endpoints) && allowedCount > 0; step++ {
		e := endpoints[(offset+step)%len(endpoints)]
		if e.needsDial.Load() && !e.isProbing.Load() && !e.isConnected() {
			e.needsDial.Store(false)
			p.startProbe(e)
			*credit -= requestsPerHomeDial
			allowedCount--
		}
	}
}
