package clientcore

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// nodeRefreshInterval is the period of an idle client's probes, whose replies carry the node list.
const nodeRefreshInterval = 5 * time.Second

var errRemoved = fmt.Errorf("removed from the cluster: %w", ErrUnavailable)

// nodeSet is one version of the client's node list. Its slices are immutable. See journal/node-discovery.md.
type nodeSet struct {
	// mapVersion and hash are those of the clientwire.NodeList, or zero for the configured nodes.
	mapVersion, hash uint64
	endpoints        []*endpoint
	// candidates is the endpoints in use, in order of preference.
	candidates []*endpoint
	// grantors is indexed by grantorID-1. It includes removed nodes, which a lease may still name.
	grantors []*endpoint
	hotKeys  hotKeys
	// homes is nil for a site that is small, or has not answered a probe.
	homes [cluster.SiteCount]atomic.Pointer[homeTable]
}

func (p *pool) getNodes() *nodeSet { return p.nodes.Load() }

// GetNodes returns the nodes that the client currently knows, in the form of Config.Nodes.
func (c *Client) GetNodes() (nodes []Node) {
	for _, e := range c.pool.getNodes().endpoints {
		nodes = append(nodes, e.Node)
	}
	return nodes
}

// ExportNodes returns the learned nodes that are in use, for ImportNodes in another process.
func (c *Client) ExportNodes() *clientwire.NodeList {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	// The list is partial, and its earlier version makes the first probe fetch the whole.
	list := &clientwire.NodeList{MapVersion: max(c.pool.getNodes().mapVersion, 1) - 1}
	for _, e := range c.pool.getNodes().candidates {
		if e.listing.ID != 0 {
			list.Nodes = append(list.Nodes, e.listing)
		}
	}
	return list
}

// ImportNodes lets a new client reach a cluster that has none of its configured nodes. list may be nil.
func (c *Client) ImportNodes(list *clientwire.NodeList) {
	if !c.pool.hasStaticNodes {
		c.pool.applyNodeList(list)
	}
}

// addEndpoint adds node to a set that is not yet published.
func (p *pool) addEndpoint(set *nodeSet, node Node) *endpoint {
	e := newEndpoint(node, p.identity, p.site)
	set.endpoints = append(set.endpoints, e)
	set.grantors = append(set.grantors, e)
	e.grantorID = cluster.NodeID(len(set.grantors))
	return e
}

// publishNodes makes set current. The caller holds p.mutex.
func (p *pool) publishNodes(set *nodeSet, pinnedNames []string) {
	set.hotKeys = make(hotKeys, hotSlotsPerNode*max(1, len(set.endpoints)/cluster.SiteCount))
	set.candidates = p.chooseCandidates(set.endpoints, pinnedNames)
	p.nodes.Store(set)
	p.updateRoute()
}

// chooseCandidates orders the nodes: the preferred one, the client's site, then
// the other sites, at random so that clients spread evenly.
func (p *pool) chooseCandidates(endpoints []*endpoint, pinnedNames []string) (candidates []*endpoint) {
	getRank := func(e *endpoint) uint64 {
		if e == p.preferred {
			return 0
		} else if e.Site == p.site {
			return 1
		}
		return 2 + xxh3.HashSeed([]byte{byte(e.Site)}, p.siteSeed)>>1
	}
	sorted := slices.SortedFunc(slices.Values(endpoints), func(a, b *endpoint) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a.preference, b.preference))
	})
	// Stale entries of the configuration must not displace the cluster's nodes.
	type group struct {
		site       int
		isUnlisted bool
	}
	counts := make(map[group]int)
	for _, e := range sorted {
		key := group{e.Site, e.isUnlisted.Load()}
		counts[key]++
		e.isCandidate.Store(slices.Contains(pinnedNames, e.Name) || !p.isPinned && counts[key] <= maxCandidatesPerSite)
		if e.isCandidate.Load() {
			candidates = append(candidates, e)
		}
	}
	return candidates
}

// applyNodeList follows a list that an authenticated node has sent, unless the client has a newer one.
func (p *pool) applyNodeList(list *clientwire.NodeList) {
	if list == nil {
		return
	}
	for _, e := range p.replaceNodes(list) {
		p.setHealth(e, errRemoved)
		// The caller may be the reader of one of e's connections.
		go e.close()
	}
}

func (p *pool) replaceNodes(list *clientwire.NodeList) (removed []*endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.getNodes()
	// A configuration forbids failover to a site by listing none of its nodes.
	unmatched := slices.DeleteFunc(slices.Clone(list.Nodes), func(listing clientwire.ListedNode) bool {
		return !p.isSiteConfigured[listing.Site]
	})
	if list.MapVersion <= previous.mapVersion || len(unmatched) == 0 || p.ctx.Err() != nil {
		return nil
	}
	next := &nodeSet{mapVersion: list.MapVersion, hash: list.Hash, grantors: slices.Clip(previous.grantors)}
	for _, e := range previous.endpoints {
		// This precedes the match so that no second endpoint of one node can take a cache lease meanwhile.
		e.isUnlisted.Store(e.listing.ID == 0)
		index := slices.IndexFunc(unmatched, e.matchesListing)
		if index >= 0 {
			e.listing = unmatched[index]
			e.isUnlisted.Store(false)
			unmatched[index] = unmatched[0]
			unmatched = unmatched[1:]
		} else if !e.isUnlisted.Load() {
			removed = append(removed, e)
			continue
		}
		next.endpoints = append(next.endpoints, e)
	}
	for _, listing := range unmatched {
		p.addEndpoint(next, Node{Name: listing.Name, Site: listing.Site, Address: listing.Address}).listing = listing
	}
	p.publishNodes(next, nil)
	return removed
}

// matchesListing reports whether e leads to the listed node. A configured node keeps its address,
// which may be a proxy's, until the listed address changes.
func (e *endpoint) matchesListing(listing clientwire.ListedNode) bool {
	if e.listing.ID != 0 {
		return listing == e.listing
	}
	if e.hasAnsweredProbe() {
		return uint32(listing.ID) == e.nodeID.Load()
	}
	return listing.Address == e.Address || listing.Name == e.Name
}

// refreshNodes probes one node while the client is idle, always the same so that it needs one connection. After
// each failure it probes twice as many candidates. Thousands of clients that dialled all at once would keep slow nodes slow.
func (p *pool) refreshNodes() {
	// Each answered probe replaces p.clock.
	previous, probeCount := new(logClock), 1
	for clock.Sleep(p.ctx, nodeRefreshInterval) == nil {
		latest, targets := p.clock.Load(), p.route.Load().endpoints
		if latest == previous || len(targets) == 0 {
			targets = slices.Clone(p.getNodes().candidates)
			rand.Shuffle(len(targets), func(a, b int) { targets[a], targets[b] = targets[b], targets[a] })
			probeCount = min(2*probeCount, len(targets))
		} else {
			probeCount = 1
		}
		previous = latest
		for _, e := range targets[:probeCount] {
			p.startProbe(e)
		}
	}
}
