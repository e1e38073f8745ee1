package transport

import "tierstore.example/tierstore/internal/cluster"

// maxDialCounts bounds, per site, a node's concurrent dials. Hundreds of nodes that all
// dial each other at once would finish no handshake within its timeout, and then
// repeat them all (journal/node-count.md).
var maxDialCounts = [dialKindCount]int{dialFirstAttempt: 4, dialBackground: 2}

// dialKind selects a pool, so that attempts to reach lost nodes delay no new connection.
type dialKind uint8

const (
	dialFirstAttempt dialKind = iota
	dialBackground
	dialKindCount
)

// dialSlots holds a semaphore for each kind and site, because all of a site can be silent.
type dialSlots [dialKindCount][cluster.SiteCount]chan struct{}

func newDialSlots() (slots dialSlots) {
	for kind := range slots {
		for site := range slots[kind] {
			slots[kind][site] = make(chan struct{}, maxDialCounts[kind])
		}
	}
	return slots
}

// acquireDialSlot waits for a slot, or until p is closed. Clients and connections
// to metadata nodes are few and need none.
func (p *Peer) acquireDialSlot(kind dialKind) (release func()) {
	if p.network != nil && !p.network.isMetadataNode(p.id) {
		slots := p.network.dialSlots[kind][p.site]
		select {
		case slots <- struct{}{}:
			return func() { <-slots }
		case <-p.ctx.Done():
		}
	}
	return func() {}
}

func (n *Network) isMetadataNode(id cluster.NodeID) bool {
	node := n.findNode(id)
	return node != nil && node.Metadata
}
