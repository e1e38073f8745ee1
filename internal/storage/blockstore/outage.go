package blockstore

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
)

// siteOutages tracks the sites that are down.
type siteOutages struct {
	// startedAt holds the time at which this node saw the outage of each site begin, or zero.
	startedAt  [cluster.SiteCount]time.Time
	hasSeenMap bool
}

// update returns the sites whose outage is younger than delay.
//
// An outage begins when no node of a site is up. It ends when half of them are, or the first node to
// return would get the blocks of the whole site. It also ends when an operator drains an absent node.
// A process that starts while most of a site is absent assumes that it has missed the beginning.
func (o *siteOutages) update(m *cluster.Map, now time.Time, delay time.Duration) (isAwaited [cluster.SiteCount]bool) {
	var upCounts, absentCounts [cluster.SiteCount]int
	var isAbandoned [cluster.SiteCount]bool
	for _, node := range m.Nodes {
		if node.State == cluster.NodeUp {
			upCounts[node.Site]++
		} else {
			absentCounts[node.Site]++
			isAbandoned[node.Site] = isAbandoned[node.Site] || node.Draining
		}
	}
	for site := range o.startedAt {
		switch {
		case upCounts[site] >= absentCounts[site] || isAbandoned[site]:
			o.startedAt[site] = time.Time{}
		case !o.hasSeenMap || upCounts[site] == 0 && o.startedAt[site].IsZero():
			o.startedAt[site] = now
		}
		isAwaited[site] = !o.startedAt[site].IsZero() && now.Sub(o.startedAt[site]) < delay
	}
	o.hasSeenMap = true
	return isAwaited
}
