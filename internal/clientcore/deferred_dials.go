package clientcore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Thousands of light clients suspect a node together, and a node that is busy with their handshakes looks silent too. So
// such a client dials only one node in each site, which outlasts the loss of a site plus a node. Its other candidates
// get no request until they have been dialled, one at a time. See journal/bug-handshakes-stop-cluster.md.
const (
	// A client below maxLightRequestsPerTick is light.
	maxLightRequestsPerTick = 10
	// A late handshake in the client's own site is hedged there too.
	maxOwnSiteDials, maxOtherSiteDials = 2, 1
	// The next deferred node is dialled after one to three times deferredDialTicks.
	deferredDialTicks = 40
	// While no node is usable, each site gets another dial after emptyRouteDialTicks. That tries all candidates within DefaultTimeout.
	emptyRouteDialTicks = 40
)

var errDialDeferred = fmt.Errorf("not dialled while other nodes fail: %w", errSilent)

func (p *pool) isLight() bool { return p.queue.requestsPerTick.Load() < maxLightRequestsPerTick }

// probeCandidates follows the suspicion of e. Its whole site may be gone, and probing the
// others now avoids finding out one by one. The caller holds p.mutex.
func (p *pool) probeCandidates(e *endpoint) (hasDeferred bool) {
	candidates, isLight := p.getNodes().candidates, p.isLight()
	// usedDials is indexed by site. A healthy connection leaves no need for a dial.
	usedDials := make(map[int]int)
	for _, other := range candidates {
		switch cause := other.status.GetCause(); {
		case other.isConnected() && cause == nil:
			usedDials[other.Site] = maxOwnSiteDials
		case !other.isConnected() && !other.isUndialled() && (cause == nil || errors.Is(cause, errSilent)):
			usedDials[other.Site]++
		}
	}
	for _, other := range candidates {
		maxDials := maxOtherSiteDials
		if other.Site == p.site {
			maxDials = maxOwnSiteDials
		}
		switch {
		case !e.isCandidate.Load() && other.Site != e.Site:
		case !isLight || !other.isUndialled():
			p.startProbe(other)
		case usedDials[other.Site] < maxDials:
			usedDials[other.Site]++
			p.startProbe(other)
		case !other.isDeferred.Swap(true):
			hasDeferred = other.status.Suspect(fmt.Errorf("node %s: %w", other.Name, errDialDeferred)) || hasDeferred
		}
	}
	return hasDeferred
}

// isUndialled reports whether a probe of e would start a handshake.
func (e *endpoint) isUndialled() bool {
	return e.isDeferred.Load() || e.isHealthy() && !e.isConnected() && !e.isProbing.Load() && !e.wasUsed.Load()
}

// cancelSpareDials runs one tick. It defers each node whose handshake is late once a node of the same or the client's
// site serves. A client that starts among thousands thus finishes about one handshake, and not four.
func (p *pool) cancelSpareDials() {
	if p.isPinned || !p.isLight() {
		return
	}
	candidates := p.getNodes().candidates
	for _, e := range candidates {
		e.hasPacedDial = e.hasPacedDial && !e.isConnected()
		if e.isHealthy() || e.isConnected() || e.isDeferred.Load() || e.hasPacedDial || e == p.preferred || !p.isDialLate(e) {
			continue
		}
		if slices.ContainsFunc(candidates, func(other *endpoint) bool {
			return other.isHealthy() && other.isConnected() && (other.Site == p.site || other.Site == e.Site)
		}) {
			e.isDeferred.Store(true)
			e.requests.CancelDial()
		}
	}
}

// isDialLate does not rely on the suspicion of e, which is from before the dial if e was deferred.
func (p *pool) isDialLate(e *endpoint) bool {
	if e.hasFailed() {
		// After a slow start, a failure is most likely a handshake that the node has shed.
		return p.monitor.slowStartTicks > 0
	}
	return e.silentTicks >= p.getSilenceLimit(e)
}

// dialDeferredNode runs one tick. It skips the sites that the route does not lead to, except the client's own.
func (p *pool) dialDeferredNode() {
	current := p.route.Load().endpoints
	if len(current) == 0 {
		p.dialEachSite()
		return
	}
	p.monitor.emptyRouteTicks = 0
	for _, e := range p.getNodes().candidates {
		if !e.isDeferred.Load() || e.Site != p.site && e.Site != current[0].Site {
			continue
		}
		remainingTicks := &p.monitor.remainingDialTicks
		if *remainingTicks == 0 {
			minTicks := deferredDialTicks + slowStartDialFactor*p.monitor.slowStartTicks
			*remainingTicks = minTicks + rand.N(2*minTicks)
		}
		*remainingTicks--
		if *remainingTicks == 0 {
			e.hasPacedDial = true
			p.startProbe(e)
		}
		return
	}
}

// dialEachSite runs one tick without a usable node.
func (p *pool) dialEachSite() {
	p.monitor.emptyRouteTicks++
	if p.monitor.emptyRouteTicks%emptyRouteDialTicks != 0 {
		return
	}
	isDialled := make(map[int]bool)
	for _, e := range p.getNodes().candidates {
		if e.isDeferred.Load() && !isDialled[e.Site] {
			isDialled[e.Site] = true
			p.startProbe(e)
		}
	}
}
