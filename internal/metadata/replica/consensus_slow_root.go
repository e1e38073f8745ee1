package replica

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// Every entry and receipt of a site passes its root. A dedicated voter has the same work for its disk as its
// siblings, so far slower syncs mean a starved host or a slow disk, and it hands its stream over. See journal/slow-relays.md.
const (
	minSlowSyncDelay, slowRootFactor = 8 * time.Millisecond, 4
	// maxSyncSample keeps one long sync from causing a handover.
	maxSyncSample = 40 * time.Millisecond
	// Syncs are averaged over syncDelayDivisor heartbeats.
	syncDelayDivisor = 16
	// minRootHeartbeatCount bounds the rate of these handovers.
	minRootHeartbeatCount = 100
)

// siteSyncDelays holds the mean sync delay of each voter of this site, over the heartbeatCount heartbeats for which this one has led a dense log.
type siteSyncDelays struct {
	means          map[cluster.NodeID]time.Duration
	heartbeatCount int
}

// measureSyncDelays runs at each heartbeat.
func (c *consensus) measureSyncDelays() {
	d, site := &c.syncDelays, c.getSite(c.config.Self)
	if site < 0 || !c.groups[site].IsLeader() || c.log.density < minHoldingDensity || !c.state.HasDedicatedVoters(site) {
		*d = siteSyncDelays{}
		return
	}
	means := make(map[cluster.NodeID]time.Duration, len(d.means))
	for _, p := range c.detector.peers {
		if (p == c.detector.self || c.detector.isNeighbor(p)) && slices.Contains(c.state.Voters, p.id) {
			mean, isKnown := d.means[p.id]
			if !isKnown {
				mean = maxSyncSample
			}
			means[p.id] = mean + (min(p.report.Health.SyncDelay, maxSyncSample)-mean)/syncDelayDivisor
		}
	}
	d.means = means
	d.heartbeatCount++
}

// isFasterRoot reports whether p should lead group instead of this process, if their claims are otherwise equal.
func (c *consensus) isFasterRoot(group int, p *peer) bool {
	d := &c.syncDelays
	own := d.means[c.config.Self]
	mean, isKnown := d.means[p.id]
	return group == c.getSite(c.config.Self) && d.heartbeatCount >= minRootHeartbeatCount && isKnown &&
		own >= max(minSlowSyncDelay, slowRootFactor*mean)
}
