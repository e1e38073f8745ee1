package cache

import (
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/blockstore"
)

// selectHome returns the home of a segment among the nodes of site that isLive
// accepts, or nil. It is never a reserved voter.
//
// The home of a small object is the node that clients send its key to, and that of
// a bulk segment is the node with the site's replica. Either saves a miss one of its
// two hops. Small objects are not homed at their replica, so that one failure
// usually leaves the site either the cached or the durable copy.
func (c *Cache) selectHome(m *cluster.Map, site int, key segmentKey, isLive func(*cluster.Node) bool) *cluster.Node {
	if key.objectKey != "" {
		return c.homes.GetHomes(m, site).SelectHome(key.objectKey, isLive)
	}
	isEligible := func(node *cluster.Node) bool { return isLive(node) && !m.IsReservedVoter(node) }
	return blockstore.SelectNode(m, site, key.getRankingHash(), isEligible)
}

// getHomeKey returns key if value, its content, is small, and otherwise "".
func getHomeKey(key string, value object.Value) string {
	if value.GetSize() > SegmentSize {
		return ""
	}
	return key
}

// getRankingHash orders the relays of a segment, and its homes if it has no objectKey.
func (k segmentKey) getRankingHash() uint64 {
	if k.isBulk {
		return blockstore.GetGroupHash(k.Block)
	}
	return k.GetHash()
}
