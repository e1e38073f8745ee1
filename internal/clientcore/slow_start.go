package clientcore

import (
	"errors"
	"slices"
	"time"
)

// A light client whose first handshake takes seconds in every site has started among thousands. Its replies will be
// late too, and each suspicion would add dials to the overload. So it suspects and dials more slowly for a
// time. Later silence is not measured, so no outage delays the next failover. See journal/bug-handshakes-stop-cluster.md.
const (
	// normalStartTicks allows for a start during the loss of a site plus a node.
	normalStartTicks = 40
	// The ticks beyond that are added to each silence limit, up to maxSlowStartTicks.
	maxSlowStartTicks = 80
	// They count slowStartDialFactor times in the interval of the deferred dials, and fall to zero in slowStartDuration.
	slowStartDialFactor = 4
	slowStartDuration   = 30 * time.Second
)

// startMeter measures the wait for the first answer. The monitor owns it.
type startMeter struct {
	waitedTicks int
	// answeredAt is zero until a node has answered a probe.
	answeredAt time.Time
	// slowStartTicks is the current addition to the silence limits.
	slowStartTicks int
}

// measureStart runs one tick.
func (p *pool) measureStart() {
	m, candidates := &p.monitor.startMeter, p.getNodes().candidates
	switch {
	case !m.answeredAt.IsZero():
	case slices.ContainsFunc(candidates, (*endpoint).hasAnsweredProbe):
		m.answeredAt = time.Now()
	case !slices.ContainsFunc(candidates, (*endpoint).hasFailed):
		m.waitedTicks++
	}
	m.slowStartTicks = 0
	if excessTicks := min(m.waitedTicks-normalStartTicks, maxSlowStartTicks); excessTicks > 0 && !m.answeredAt.IsZero() && p.isLight() {
		m.slowStartTicks = int(time.Duration(excessTicks) * max(0, slowStartDuration-time.Since(m.answeredAt)) / slowStartDuration)
	}
}

// hasFailed reports whether the node is unusable for another cause than its silence.
func (h *health) hasFailed() bool {
	cause := h.status.GetCause()
	return cause != nil && !errors.Is(cause, errSilent)
}
