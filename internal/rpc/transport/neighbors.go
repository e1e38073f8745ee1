package transport

import (
	"math/rand/v2"
	"time"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/cluster"
)

const (
	// minNeighborCount is the size of a site from which its handshakes would be a burst.
	minNeighborCount = 16
	// A node dials one neighbor in each neighborDialInterval, and looks for new ones in each neighborCheckInterval.
	neighborDialInterval, neighborCheckInterval = time.Second, 10 * time.Second
)

// dialNeighbors slowly connects a node to the others of a large site. Any of them may hold a block that it
// reads, so the first packs would otherwise make all nodes dial each other at once, at the peak of the load.
func (n *Network) dialNeighbors() {
	for interval := neighborDialInterval; clock.Sleep(n.ctx, interval) == nil; {
		interval = neighborCheckInterval
		if unconnected := n.findUnconnectedNeighbors(); len(unconnected) > 0 {
			interval = neighborDialInterval
			if peer := n.getPeer(unconnected[rand.N(len(unconnected))], ClassRequest); peer != nil {
				// A peer that is down is dialled in the background already.
				_, _ = peer.getConnection()
			}
		}
	}
}

func (n *Network) findUnconnectedNeighbors() (unconnected []cluster.NodeID) {
	neighborCount, nodes := 0, (*n.mapSource.Load()).GetMap().Nodes
	for index := range nodes {
		node := &nodes[index]
		if node.Site != n.self.Site || node.ID == n.self.Node || node.State != cluster.NodeUp {
			continue
		}
		neighborCount++
		if peer := n.findPeer(node.ID, ClassRequest); peer == nil || peer.current.Load() == nil {
			unconnected = append(unconnected, node.ID)
		}
	}
	if neighborCount < minNeighborCount {
		return nil
	}
	return unconnected
}
