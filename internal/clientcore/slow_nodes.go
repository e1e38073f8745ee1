package clientcore

import (
	"slices"
	"sync/atomic"
	"time"
)

// A node on a starved host answers everything, but late, so it is never silent for long. In a large site the
// client sends its keys to their next homes while its probes take far longer than those of the other nodes.
// That repeats no request. Probes are compared because a request also waits for executors, disks and
// commits. See journal/slow-homes.md.
const (
	// A node is slow above slowFactor times the site's median and localProbeTarget, so most nodes never are.
	// Over a slow link its requests go to another home of the shard, which serves the same keys, so a smaller factor applies.
	slowFactor, slowLinkSlowFactor = 4, 2
	// A probe has a weight of 1/probeWeightDivisor, and counts as at most maxProbeFactor times
	// the threshold. One pause thus makes no node slow, and two late probes do.
	probeWeightDivisor, maxProbeFactor = 4, 3
	// slowReviewTicks is the interval at which the monitor compares the nodes.
	slowReviewTicks = 4
	// slowProbeTicks is the interval of the probes of a slow node, which has no requests.
	slowProbeTicks = 40
)

// slowness is the part of an endpoint that tells whether its node is slow.
type slowness struct {
	isSlow atomic.Bool
	// needsConfirmation says that the last probe was late, and that the node is not slow yet.
	needsConfirmation atomic.Bool
	// probeTime is a moving average of the probes' round trips.
	probeTime atomic.Int64
}

func (p *pool) getSlowThreshold() time.Duration {
	factor := time.Duration(slowFactor)
	if p.getNodes().getHomes(p.site).isLinkSlow() {
		factor = slowLinkSlowFactor
	}
	return max(localProbeTarget, factor*time.Duration(p.medianProbeTime.Load()))
}

// recordProbeTime has one caller at a time for each endpoint.
func (p *pool) recordProbeTime(e *endpoint, roundTrip time.Duration) {
	if e.Site != p.site || p.getNodes().getHomes(p.site) == nil {
		return
	}
	threshold, average := p.getSlowThreshold(), time.Duration(e.probeTime.Load())
	e.probeTime.Store(int64(average + (min(roundTrip, maxProbeFactor*threshold)-average)/probeWeightDivisor))
	e.needsConfirmation.Store(roundTrip > threshold && !e.isSlow.Load())
}

// isSlownessProbeDue reports whether e needs a probe to become slow, or to stop being so.
func (e *endpoint) isSlownessProbeDue() bool {
	return e.needsConfirmation.Load() && e.needsConfirmation.Swap(false) || e.isSlow.Load() && e.ticksSinceProbe >= slowProbeTicks
}

// reviewSlowNodes sets isSlow of the nodes of the client's site. The monitor calls it at each tick.
func (p *pool) reviewSlowNodes() {
	if p.monitor.tickCount.Load()%slowReviewTicks != 0 {
		return
	}
	nodes, probeTimes := p.getNodes(), p.monitor.probeTimes[:0]
	hasHomes := nodes.getHomes(p.site) != nil
	for _, e := range nodes.endpoints {
		if hasHomes && e.Site == p.site && e.isConnected() {
			probeTimes = append(probeTimes, e.probeTime.Load())
		}
	}
	p.monitor.probeTimes = probeTimes
	if len(probeTimes) > 0 {
		slices.Sort(probeTimes)
		p.medianProbeTime.Store(probeTimes[len(probeTimes)/2])
	}
	threshold, mustUpdateRoute := p.getSlowThreshold(), false
	for _, e := range nodes.endpoints {
		if isSlow := hasHomes && time.Duration(e.probeTime.Load()) > threshold; isSlow != e.isSlow.Load() {
			e.isSlow.Store(isSlow)
			mustUpdateRoute = mustUpdateRoute || e.isCandidate.Load()
		}
	}
	if mustUpdateRoute {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.updateRoute()
	}
}
