package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
)

const (
	// maxDrainDuration is how long the pending calls of a relayed connection may outlast its replacement.
	maxDrainDuration  = time.Minute
	drainPollInterval = 100 * time.Millisecond
)

var errRouteChanged = errors.New("the route to the node's site has changed")

// route is the path of new connections to one site.
type route struct {
	isRelayed bool
	// ctx ends when the route is replaced.
	ctx    context.Context
	cancel context.CancelFunc
}

func (n *Network) setRoute(site int, isRelayed bool) {
	next := &route{isRelayed: isRelayed}
	next.ctx, next.cancel = context.WithCancel(n.ctx)
	if previous := n.routes[site].Swap(next); previous != nil {
		previous.cancel()
	}
}

func (n *Network) isRelayed(site int) bool { return n.routes[site].Load().isRelayed }

// GetRelayedSites returns the sites that this node reaches through the third site.
func (n *Network) GetRelayedSites() (sites []int) {
	for site := range cluster.SiteCount {
		if n.isRelayed(site) {
			sites = append(sites, site)
		}
	}
	return sites
}

// dialRoute dials on the current route, and starts again if that changes meanwhile.
func (p *Peer) dialRoute(ctx context.Context) (established *session, err error) {
	if p.network == nil {
		return p.dialDirectly(ctx)
	}
	for {
		current := p.network.routes[p.site].Load()
		attempt, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(current.ctx, cancel)
		if current.isRelayed {
			established, err = p.dialThroughRelay(attempt)
		} else {
			established, err = p.dialDirectly(attempt)
		}
		stop()
		cancel()
		if err == nil || ctx.Err() != nil || current == p.network.routes[p.site].Load() {
			return established, err
		}
	}
}

func (p *Peer) dialDirectly(ctx context.Context) (*session, error) {
	serverName := p.serverName
	if p.identity.GetCredential().Node != 0 {
		serverName = serverNameOfNode
	}
	return dialSession(ctx, p.getAddress(), p.newNamedConfig(p.id, serverName))
}

// applyRoute moves the connections to m's site onto its route. If isOldPathDown, it closes
// the others. Otherwise it replaces them without the loss or reordering of a message.
func (m *linkMonitor) applyRoute(isOldPathDown bool) {
	n, site := m.network, m.site
	n.mutex.Lock()
	peers := n.dialled
	n.mutex.Unlock()
	isRelayed := n.isRelayed(site)
	for _, peer := range peers {
		if peer.site != site {
			continue
		}
		c := peer.current.Load()
		switch {
		case c == nil || !c.usesOtherRoute(isRelayed):
		case isOldPathDown:
			c.close(errRouteChanged)
			// A peer that is down is being dialled already.
			_, _ = peer.getConnection()
		case !c.isBeingReplaced.Swap(true):
			go peer.replaceConnection(c, m.thirdSite.isSilent.Load)
		}
	}
}

// usesOtherRoute is false while c is being dialled.
func (c *connection) usesOtherRoute(isRelayed bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.socket != nil && (c.relay != nil) != isRelayed
}

// replaceConnection dials a successor of previous, and reads its frames until it fails.
func (p *Peer) replaceConnection(previous *connection, isRelaySilent func() bool) {
	established, err := p.dial(p.ctx, dialBackground)
	if err != nil {
		previous.isBeingReplaced.Store(false)
		return
	}
	next := p.createConnection()
	if !p.current.CompareAndSwap(previous, next) {
		established.socket.Close()
		return
	}
	// The direct path is shorter, so next only queues until all that previous carries has been dispatched.
	if pingDetour(p.ctx, isRelaySilent, func(ctx context.Context) error {
		return callAndWait(ctx, previous, methodProbeLink, new(linkProbe), nil)
	}) != nil {
		previous.close(errRouteChanged)
	}
	go previous.closeWhenDrained()
	if next.attach(established) {
		next.readFrames()
	}
}

// pingDetour calls ping on a relayed connection, and cancels it if the relay's site falls silent. The link monitor has
// left the detour, so it no longer ends that wait. One missed ping may be a late one, so the silence must last several polls.
func pingDetour(ctx context.Context, isRelaySilent func() bool, ping func(context.Context) error) error {
	const minSilentPollCount = 3
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for silentCount := 0; silentCount < minSilentPollCount && clock.Sleep(ctx, drainPollInterval) == nil; {
			silentCount++
			if !isRelaySilent() {
				silentCount = 0
			}
		}
	}()
	return ping(ctx)
}

func (c *connection) closeWhenDrained() {
	deadline := clock.GetUptime() + maxDrainDuration
	// The first wait covers a request that chose c just before its replacement.
	for clock.Sleep(c.peer.ctx, drainPollInterval) == nil {
		if c.calls.count.Load() == 0 || clock.GetUptime() >= deadline {
			break
		}
	}
	c.close(errRouteChanged)
}

// listNodes returns the nodes of site, rotated by offset, and those that are up first.
func (n *Network) listNodes(site, offset int) []*cluster.Node {
	var nodes []*cluster.Node
	members := n.getMap().Nodes
	for index := range members {
		if members[index].Site == site {
			nodes = append(nodes, &members[index])
		}
	}
	offset %= max(len(nodes), 1)
	nodes = slices.Concat(nodes[offset:], nodes[:offset])
	slices.SortStableFunc(nodes, func(first, second *cluster.Node) int {
		return compareFalseFirst(first.State != cluster.NodeUp, second.State != cluster.NodeUp)
	})
	return nodes
}

func compareFalseFirst(first, second bool) int {
	switch {
	case first == second:
		return 0
	case first:
		return 1
	}
	return -1
}
