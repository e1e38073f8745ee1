package transport

import (
	"sync/atomic"
)

type trafficCounters struct {
	byteCount, writeCount atomic.Uint64
}

func (t *trafficCounters) recordWrite(byteCount int) {
	t.byteCount.Add(uint64(byteCount))
	t.writeCount.Add(1)
}

// GetSentCounts returns the frame bytes and the socket writes sent to site so far.
// The site cluster.SiteCount stands for all clients.
func (n *Network) GetSentCounts(site int) (byteCount, writeCount uint64) {
	return n.sentCounters[site].byteCount.Load(), n.sentCounters[site].writeCount.Load()
}

// GetAcceptedCount returns the number of open connections that nodes and clients have dialled.
func (n *Network) GetAcceptedCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.accepted)
}
