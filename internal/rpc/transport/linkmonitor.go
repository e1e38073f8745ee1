package transport

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/base/timeouts"
)

const (
	// probedNodeCount is the number of nodes that represent a site.
	probedNodeCount = 3
	// storagePingInterval replaces timeouts.Heartbeat without the metadata role, where no lease depends on the link.
	storagePingInterval = 3 * timeouts.Heartbeat
	// maxLinkCheckInterval limits the checks of a site that stays silent.
	maxLinkCheckInterval = time.Second
	// minDirectTimeout is the least time in which a direct connection must succeed where a relay's has.
	minDirectTimeout = 100 * time.Millisecond
	// maxRunningLinkProbes bounds the connection attempts that a node makes for others.
	maxRunningLinkProbes = 256
	// The direct path must work for a probation before it is used again. The probation
	// doubles if the path fails again within maxLinkProbation.
	minLinkProbation, maxLinkProbation = 2 * time.Second, time.Minute
)

// linkProbe asks the receiver to open a TCP connection to Target. If that is zero, it is a ping.
type linkProbe struct{ Target cluster.NodeID }

// Code implements codec.Message.
func (p *linkProbe) Code(c *codec.Coder) { codec.Uint(c, &p.Target) }

func (n *Network) handleLinkProbe(request *Request) {
	var probe linkProbe
	if err := codec.Decode(request.Payload, &probe); err != nil {
		request.Fail(err)
		return
	}
	if probe.Target == 0 {
		request.Reply(nil)
		return
	}
	target, err := n.findRelayTarget(request.Credential, probe.Target)
	if err != nil {
		request.Fail(err)
		return
	}
	if !n.linkProbeSlots.TryAcquire(1) {
		request.Fail(fmt.Errorf("%d link probes are running: %w", maxRunningLinkProbes, object.ErrOverloaded))
		return
	}
	go func() {
		defer n.linkProbeSlots.Release(1)
		ctx, cancel := context.WithTimeout(n.ctx, connectTimeout)
		defer cancel()
		if err := n.checkConnect(ctx, target); err != nil {
			request.Fail(err)
		} else {
			request.Reply(nil)
		}
	}()
}

// checkConnect tests the direct path to node until ctx ends. Its kernel answers, however slow its process is.
func (n *Network) checkConnect(ctx context.Context, node *cluster.Node) error {
	tcp, err := n.openTCPConnection(ctx, node)
	if err != nil {
		return err
	}
	return tcp.Close()
}

// linkProbation decides when a relayed link returns to its direct path.
type linkProbation struct {
	duration time.Duration
	// failedAt is when the direct path last failed, and passedAt when it last passed its probation.
	failedAt, passedAt time.Duration
}

func (p *linkProbation) start(now time.Duration) {
	if now-p.passedAt > maxLinkProbation {
		p.duration = 0
	}
	p.duration, p.failedAt = min(max(2*p.duration, minLinkProbation), maxLinkProbation), now
}

// recordCheck reports whether the probation has been passed.
func (p *linkProbation) recordCheck(now time.Duration, isDirectPathUp bool) bool {
	if !isDirectPathUp {
		p.failedAt = now
	}
	if now-p.failedAt < p.duration {
		return false
	}
	p.passedAt = now
	return true
}

// linkMonitor chooses the route to one other site.
type linkMonitor struct {
	network *Network
	site    int
	// responder is the node that has answered a ping since the last step, or zero.
	responder atomic.Uint32
	// isSilent says that site has missed its last ping. thirdSite is the monitor of the site that relays.
	isSilent  atomic.Bool
	thirdSite *linkMonitor

	// targets and relays represent site and the third site in members.
	members         *cluster.Map
	targets, relays []*cluster.Node
	// silentCount is the consecutive steps without a responder.
	silentCount int
	nextCheck   time.Duration
	probation   linkProbation
}

func (n *Network) newLinkMonitors() (first, second *linkMonitor) {
	first = &linkMonitor{network: n, site: (n.self.Site + 1) % cluster.SiteCount}
	second = &linkMonitor{network: n, site: (n.self.Site + 2) % cluster.SiteCount, thirdSite: first}
	first.thirdSite = second
	return first, second
}

func (n *Network) startLinkMonitors() {
	first, second := n.newLinkMonitors()
	go first.run()
	go second.run()
}

func (m *linkMonitor) run() {
	for n, interval := m.network, storagePingInterval; ; {
		// Multiples of the interval let the monitors share a wakeup.
		now := clock.GetUptime()
		if clock.Sleep(n.ctx, (now+interval).Round(interval)-now) != nil {
			return
		}
		// Nodes of earlier versions neither relay nor answer a linkProbe.
		if n.GetClusterVersion() < protocol.V6 {
			continue
		}
		if n.IsMetadataNode(n.self.Node) {
			interval = timeouts.Heartbeat
		}
		m.runStep(interval)
	}
}

func (m *linkMonitor) runStep(interval time.Duration) {
	n := m.network
	m.selectNodes()
	m.sendPings()
	switch {
	case n.isRelayed(m.site):
		m.checkReturn()
	case m.silentCount > 0 && clock.GetUptime() >= m.nextCheck:
		m.nextCheck = clock.GetUptime() + min(time.Duration(m.silentCount/4)*interval, maxLinkCheckInterval)
		if m.isOnlyDirectPathDown() {
			m.probation.start(clock.GetUptime())
			m.changeRoute(true, true)
		}
	case m.probation.duration > 0:
		// This repeats the replacements that have failed.
		m.applyRoute(false)
	}
}

func (m *linkMonitor) selectNodes() {
	n := m.network
	if members := n.getMap(); members != m.members {
		m.members, m.targets, m.relays = members, n.listProbedNodes(m.site), n.listProbedNodes(cluster.GetThirdSite(n.self.Site, m.site))
	}
}

// listProbedNodes returns the nodes that represent site to this node.
func (n *Network) listProbedNodes(site int) []*cluster.Node {
	offset := max(slices.IndexFunc(n.listNodes(n.self.Site, 0), func(node *cluster.Node) bool { return node.ID == n.self.Node }), 0)
	nodes := n.listNodes(site, offset)
	return nodes[:min(len(nodes), probedNodeCount)]
}

// sendPings pings the last responder, or all targets if there was none.
func (m *linkMonitor) sendPings() {
	if responder := m.responder.Swap(0); responder != 0 {
		m.silentCount, m.nextCheck = 0, 0
		m.sendPing(cluster.NodeID(responder))
		return
	}
	m.silentCount++
	m.isSilent.Store(true)
	for _, target := range m.targets {
		m.sendPing(target.ID)
	}
}

func (m *linkMonitor) sendPing(id cluster.NodeID) {
	m.network.Go(id, ClassControl, methodProbeLink, new(linkProbe), connectTimeout, func(_ []byte, err error) {
		if err == nil {
			m.responder.Store(uint32(id))
			m.isSilent.Store(false)
		}
	})
}

// isOnlyDirectPathDown reports whether this node connects to no target, and the third site connects to one
// both before and after. A site that starts or stops between two of these checks is thus not taken for a cut link.
func (m *linkMonitor) isOnlyDirectPathDown() bool {
	isStillSilent := func() bool { return m.isDetourUp() && m.responder.Load() == 0 }
	return checkDirectPathFails(isStillSilent, m.startDirectAttempts)
}

// checkDirectPathFails runs the direct attempts between two calls of isDetourUp. They continue during the second,
// which needs more of this process's time than they do. A starved process thus does not take its own delay for a cut.
func checkDirectPathFails(isDetourUp func() bool, startDirectAttempts func() *linkAttempts) bool {
	start := clock.GetUptime()
	if !isDetourUp() {
		return false
	}
	direct := startDirectAttempts()
	defer direct.cancel()
	return !direct.awaitSuccess(max(clock.GetUptime()-start, minDirectTimeout)) && isDetourUp() && !direct.hasSucceeded.Load()
}

func (m *linkMonitor) isDetourUp() bool {
	// An attempt may outlast this step, after which the fields change.
	targets, relays, offset := m.targets, m.relays, m.silentCount
	if len(targets) == 0 {
		return false
	}
	attempts := startLinkAttempts(m.network.ctx, len(relays), func(ctx context.Context, index int) error {
		probe := linkProbe{Target: targets[(index+offset)%len(targets)].ID}
		return m.network.Call(ctx, relays[index].ID, ClassControl, methodProbeLink, &probe, nil)
	})
	defer attempts.cancel()
	return attempts.awaitSuccess(connectTimeout)
}

func (m *linkMonitor) startDirectAttempts() *linkAttempts {
	targets := m.targets
	return startLinkAttempts(m.network.ctx, len(targets), func(ctx context.Context, index int) error {
		return m.network.checkConnect(ctx, targets[index])
	})
}

func (m *linkMonitor) isDirectPathUp(timeout time.Duration) bool {
	attempts := m.startDirectAttempts()
	defer attempts.cancel()
	return attempts.awaitSuccess(timeout)
}

// checkReturn selects the direct path once it has passed its probation, or as soon as the detour is of no use.
// A dial through a relay costs a handshake, which a site that is down must not cause.
func (m *linkMonitor) checkReturn() {
	const silentCountOfCheck = 3
	isUp := m.isDirectPathUp(connectTimeout / 2)
	isUseless := isUp && m.isDetourSilent() || m.silentCount >= silentCountOfCheck && !m.isDetourUp()
	switch {
	case m.probation.recordCheck(clock.GetUptime(), isUp):
		m.changeRoute(false, false)
	case isUseless && m.responder.Load() == 0:
		m.probation.passedAt = clock.GetUptime()
		m.changeRoute(false, true)
	default:
		// A direct dial may have finished just as the route changed.
		m.applyRoute(true)
	}
}

// isDetourSilent reports whether a working direct path is better than the detour, even in its probation.
func (m *linkMonitor) isDetourSilent() bool {
	// At minSilentCount every target has missed a ping. The first pings on a detour wait
	// for its handshakes, so that suffices only if the third site itself is silent too.
	const minSilentCount, maxSilentCount = 2, 8
	return m.silentCount >= maxSilentCount || m.silentCount >= minSilentCount && m.thirdSite.isSilent.Load()
}

func (m *linkMonitor) changeRoute(isRelayed, isOldPathDown bool) {
	n := m.network
	if isRelayed {
		n.config.Logger.Warn("the link to a site is down; relaying through the third site", "site", m.site, "probation", m.probation.duration)
	} else {
		n.config.Logger.Info("no longer relaying to a site", "site", m.site)
	}
	n.setRoute(m.site, isRelayed)
	m.applyRoute(isOldPathDown)
	for _, node := range n.listNodes(m.site, 0) {
		n.redialPeers(node.ID)
	}
	m.silentCount = 0
}
