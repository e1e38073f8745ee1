package blockstore

import (
	"context"
	"sync"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/transport"
)

const (
	// The faster of two peers counts, so that one slow node does not look like a full link.
	measuredPeersPerSite = 2
	// maxMeasuredDelay is the timeout of a measuring ping.
	maxMeasuredDelay = 500 * time.Millisecond
	// A site's base round trip is the lowest of the last one or two baseWindows,
	// so that it follows a change of route. It is at most maxBaseRoundTrip.
	baseWindow       = 5 * time.Minute
	maxBaseRoundTrip = 200 * time.Millisecond
)

// baseRoundTrips tracks the round trip to each site without queueing.
type baseRoundTrips struct {
	mutex sync.Mutex
	// Zero is no sample.
	current, previous [cluster.SiteCount]time.Duration
	windowEnd         time.Time
}

// getQueueDelay records roundTrip and returns its excess over the site's base.
func (b *baseRoundTrips) getQueueDelay(now time.Time, site int, roundTrip time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.After(b.windowEnd) {
		b.previous, b.current, b.windowEnd = b.current, [cluster.SiteCount]time.Duration{}, now.Add(baseWindow)
	}
	if b.current[site] == 0 || roundTrip < b.current[site] {
		b.current[site] = roundTrip
	}
	base := min(b.current[site], maxBaseRoundTrip)
	if b.previous[site] != 0 {
		base = min(base, b.previous[site])
	}
	return roundTrip - base
}

// MeasureQueueDelay pings every site and returns the longest time that a ping
// spent in queues: those of the links and of the schedulers at both ends, where
// heartbeats and lease renewals wait too. It returns false if no peer is live.
func (s *Store) MeasureQueueDelay(ctx context.Context) (longest time.Duration, isMeasured bool) {
	p, m, start := s.peers, s.config.Cluster.GetMap(), time.Now()
	type sample struct {
		site      int
		roundTrip time.Duration
		err       error
	}
	samples := make(chan sample, cluster.SiteCount*measuredPeersPerSite)
	var pendingCounts [cluster.SiteCount]int
	for site := range cluster.SiteCount {
		// The same peers are chosen every time, so their connections are open.
		peers := RankNodes(m, site, cluster.GetGroupHash(uint64(p.self)), func(node *cluster.Node) bool { return node.ID != p.self && p.IsLive(node) })
		for _, peer := range peers[:min(len(peers), measuredPeersPerSite)] {
			pendingCounts[site]++
			p.network.Go(peer.ID, transport.ClassRequest, transport.MethodBlockPing, nil, maxMeasuredDelay,
				func(_ []byte, err error) {
					p.observeError(peer.ID, err)
					samples <- sample{site, time.Since(start), err}
				})
		}
	}
	for pendingCounts != [cluster.SiteCount]int{} {
		select {
		case next := <-samples:
			switch {
			case pendingCounts[next.site] == 0:
			case next.err != nil && next.roundTrip < maxMeasuredDelay:
				pendingCounts[next.site]--
			default:
				pendingCounts[next.site] = 0
				longest, isMeasured = max(longest, p.baseRoundTrips.getQueueDelay(start, next.site, next.roundTrip)), true
			}
		case <-ctx.Done():
			return 0, false
		}
	}
	return longest, isMeasured
}
