package router

import (
	"cmp"
	"sync/atomic"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

// initialRemoteLookupTime is assumed until a lookup has gone to another site.
const initialRemoteLookupTime = object.MaxRemoteValidity / 3

// remoteLookupTimes estimates the round trip of a lookup in each other site. It is zero before the first.
type remoteLookupTimes [cluster.SiteCount]atomic.Int64

// recordSample falls at once and rises slowly, because a lookup may also have waited for a write.
func (t *remoteLookupTimes) recordSample(site int, sample time.Duration) {
	const riseDivisor = 16
	if estimate := time.Duration(t[site].Load()); estimate != 0 {
		sample = min(sample, estimate+estimate/riseDivisor)
	}
	t[site].Store(int64(min(sample, object.MaxRemoteValidity)))
}

// recordRemoteLookup notes that node has answered a lookup after duration.
func (r *Router) recordRemoteLookup(node cluster.NodeID, duration time.Duration) {
	clusterMap := r.GetMap()
	if source := clusterMap.GetNode(node); source != nil && source.Site != r.getSite(clusterMap) {
		r.remoteLookupTimes.recordSample(source.Site, duration)
	}
}

// GetRemoteLookupTime returns zero unless this site has no member in the roster, as until it has caught up
// after an outage. Every lookup then goes to another site, and the result is the longer round trip.
func (r *Router) GetRemoteLookupTime() (longest time.Duration) {
	clusterMap := r.GetMap()
	site := r.getSite(clusterMap)
	if len(clusterMap.Roster) == 0 || clusterMap.HasActiveMember(site) {
		return 0
	}
	for other := range r.remoteLookupTimes {
		longest = max(longest, time.Duration(r.remoteLookupTimes[other].Load()))
	}
	return cmp.Or(longest, initialRemoteLookupTime)
}
