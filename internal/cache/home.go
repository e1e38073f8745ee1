package cache

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/blockstore"
	"tierstore.example/tierstore/internal/cluster"
	"tierstore.example/tierstore/internal/object"
)

// keyRanking holds what ranking the nodes for an object's key needs of one map.
type keyRanking struct {
	m                *cluster.Map
	addressHashes    []uint64
	prefersExecutors [cluster.SiteCount]bool
}

func (c *Cache) getKeyRanking(m *cluster.Map) *keyRanking {
	if ranking := c.keyRanking.Load(); ranking != nil && ranking.m == m {
		return ranking
	}
	ranking := &keyRanking{m: m, addressHashes: make([]uint64, len(m.Nodes))}
	for index := range m.Nodes {
		ranking.addressHashes[index] = xxh3.HashString(m.Nodes[index].Address)
	}
	for site := range ranking.prefersExecutors {
		ranking.prefersExecutors[site] = m.PrefersExecutors(site)
	}
	c.keyRanking.Store(ranking)
	return ranking
}

// selectHome returns the home of a segment among the nodes of site that isEligible
// accepts, or nil.
//
// The home of a small object is the node that clients send its key to, and that of
// a bulk segment is the node with the site's replica. Either saves a miss one of its
// two hops. Small objects are not homed at their replica, so that one failure
// usually leaves the site either the cached or the durable copy.
func (c *Cache) selectHome(m *cluster.Map, site int, key segmentKey, isEligible func(*cluster.Node) bool) (home *cluster.Node) {
	if key.objectKey == "" {
		return blockstore.SelectNode(m, site, key.getRankingHash(), isEligible)
	}
	ranking, keyHash := c.getKeyRanking(m), xxh3.HashString(key.objectKey)
	var executors []cluster.NodeID
	if ranking.prefersExecutors[site] && len(m.Partitions) > 0 {
		executors = m.Partitions[cluster.GetPartition(key.objectKey, len(m.Partitions))]
	}
	var bestScore uint64
	for index := range m.Nodes {
		node := &m.Nodes[index]
		if node.Site != site {
			continue
		}
		if score := cluster.ScoreForKey(keyHash, ranking.addressHashes[index], slices.Contains(executors, node.ID)); score >= bestScore && isEligible(node) {
			home, bestScore = node, score
		}
	}
	return home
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
