package transport

import (
	"context"

	"tierstore.example/tierstore/internal/base/cluster"
)

// maxDialCounts bounds, per site, a node's concurrent dials. Hundreds of nodes that all
// dial each other at once would finish no handshake within its timeout, and then
// repeat them all (journal/node-count.md).
var maxDialCounts = [dialKindCount]int{dialFirstAttempt: 4, dialBackground: 2}

// See Peer.getTimeoutFactor.
const nodesPerTimeoutFactor, maxTimeoutFactor = 100, 6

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

// acquireDialSlot waits for a slot, or until ctx ends. A node's control
// connections and those to metadata nodes are few and need none.
func (p *Peer) acquireDialSlot(ctx context.Context, kind dialKind) (release func()) {
	switch {
	case p.network == nil:
		return processDialSlots.acquire(ctx, clientDialKey{p.getAddress(), p.serverName})
	case p.isOneOfMany():
		return acquireSlot(ctx, p.network.dialSlots[kind][p.site])
	}
	return func() {}
}

// acquireSlot waits for room in slots, or until ctx ends.
func acquireSlot(ctx context.Context, slots chan struct{}) (release func()) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }
	case <-ctx.Done():
		return func() {}
	}
}

// isOneOfMany reports whether p is among the connections whose number grows with the cluster.
func (p *Peer) isOneOfMany() bool {
	return p.network != nil && p.class != ClassControl && !p.network.IsMetadataNode(p.id)
}

// isBetweenMetadataNodes holds for the few connections that recovery waits for. p.network must not be nil.
func (p *Peer) isBetweenMetadataNodes() bool {
	return p.network.IsMetadataNode(p.network.self.Node) && p.network.IsMetadataNode(p.id)
}

// getTimeoutFactor returns how many times longer than usual p may be silent before
// its connection or handshake is abandoned. In a large cluster under overload, the
// handshakes that replace slow connections would sustain the overload.
func (p *Peer) getTimeoutFactor() int {
	if p.network == nil || p.isBetweenMetadataNodes() {
		return 1
	}
	return min(1+len(p.network.config.Initial.Nodes)/nodesPerTimeoutFactor, maxTimeoutFactor)
}

// IsDialing reports whether requests to node id wait for a dial slot or a handshake. Their
// delay then says nothing about that node.
func (n *Network) IsDialing(id cluster.NodeID, class TrafficClass) bool {
	peer := n.findPeer(id, class)
	return peer != nil && peer.isDialing.Load()
}

// IsMetadataNode reports whether node id is known and has the metadata role.
func (n *Network) IsMetadataNode(id cluster.NodeID) bool {
	node := n.findNode(id)
	return node != nil && node.Metadata
}
