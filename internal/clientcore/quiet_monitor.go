package clientcore

import (
	"slices"
	"time"
)

// Most clients send a few requests a second, and the ticks between those would cost more than the requests. So the
// monitor stops as soon as a tick can only advance counters, and its next run advances them by the skipped ticks.

// isQuiet reports whether the monitor has no work before the next request. No request may be in flight.
func (p *pool) isQuiet() bool {
	return len(p.route.Load().endpoints) > 0 && !slices.ContainsFunc(p.getNodes().endpoints, (*endpoint).needsTicks)
}

func (e *endpoint) needsTicks() bool {
	if e.isDeferred.Load() && e.isCandidate.Load() {
		return false
	}
	return !e.isHealthy() || e.isProbing.Load() || e.isCandidate.Load() && e.wasUsed.Load() && (e.hintTicks == 0 || !e.isConnected())
}

// countSkippedTicks accounts for the time since the monitor stopped, in which no request was in flight.
func (p *pool) countSkippedTicks() {
	if p.monitor.quietSince.IsZero() {
		return
	}
	skippedTicks := int(min(time.Since(p.monitor.quietSince)/monitorInterval, idleTicks))
	p.monitor.quietSince = time.Time{}
	for _, e := range p.getNodes().endpoints {
		e.ticksSinceProbe += skippedTicks
	}
	if remainingTicks := &p.monitor.remainingDialTicks; *remainingTicks > 0 {
		*remainingTicks = max(1, *remainingTicks-skippedTicks)
	}
	for range skippedTicks {
		p.queue.recordTick(0, 0)
	}
}
