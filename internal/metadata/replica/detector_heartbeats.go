package replica

import (
	"maps"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/control"
)

func (d *failureDetector) observe(node cluster.NodeID) control.Observation {
	index, found := d.findPeer(node)
	if !found {
		seen := d.heartbeats[node]
		seen.HeardAt = d.now - d.getSilence(seen.HeardAt)
		return seen
	}
	p := d.peers[index]
	observation := control.Observation{HeardAt: d.now - d.getSilence(p.heardAt), Incarnation: p.disk.Incarnation, RaftID: p.disk.ID}
	if p.report != nil {
		observation.Health = &p.report.Health
	}
	return observation
}

func (d *failureDetector) recordHeartbeats(heartbeats []relayedHeartbeat) {
	for _, seen := range heartbeats {
		if heardAt := d.now - seen.Duration; heardAt > d.heartbeats[seen.Node].HeardAt {
			d.heartbeats[seen.Node] = control.Observation{HeardAt: heardAt, Incarnation: seen.Incarnation}
		}
	}
}

// addRelayedHeartbeats returns heartbeat with the recent heartbeats if p leads the control group.
func (d *failureDetector) addRelayedHeartbeats(p *peer, heartbeat *report) *report {
	if p.report == nil || !p.report.Groups[controlGroup].IsLeader {
		return heartbeat
	}
	extended := *heartbeat
	for _, node := range slices.Sorted(maps.Keys(d.heartbeats)) {
		if seen := d.heartbeats[node]; d.now-seen.HeardAt < time.Second/4 {
			extended.RelayedHeartbeats = append(extended.RelayedHeartbeats, relayedHeartbeat{control.Silence{Node: node, Duration: d.now - seen.HeardAt}, seen.Incarnation})
		}
	}
	return &extended
}
