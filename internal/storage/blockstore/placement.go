package blockstore

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/storage/stripe"
)

// Shard is one of Count equal sets of placement groups. Work that holds a table of
// blocks in memory takes one shard at a time.
type Shard struct{ Index, Count uint32 }

// Contains reports whether block id belongs to the shard.
func (s Shard) Contains(id object.BlockID) bool {
	return s.Count <= 1 || uint32(getGroup(id))%s.Count == s.Index
}

// SelectNode returns the first node of site in the rendezvous order of hash that
// isEligible accepts, or nil. Adding or removing a node does not change the
// relative order of the others, so only that node's share moves.
func SelectNode(m *cluster.Map, site int, hash uint64, isEligible func(*cluster.Node) bool) *cluster.Node {
	var best *cluster.Node
	var bestRank cluster.Rank
	for index := range m.Nodes {
		node := &m.Nodes[index]
		if node.Site != site {
			continue
		}
		if rank := cluster.RankNode(hash, node.ID, node.Weight); (best == nil || rank.Compare(bestRank) > 0) && isEligible(node) {
			best, bestRank = node, rank
		}
	}
	return best
}

// RankNodes returns the nodes of site that isEligible accepts, in the order that
// SelectNode uses.
func RankNodes(m *cluster.Map, site int, hash uint64, isEligible func(*cluster.Node) bool) []*cluster.Node {
	var nodes []*cluster.Node
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.Site == site && isEligible(node) {
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, func(a, b *cluster.Node) int {
		return cluster.RankNode(hash, b.ID, b.Weight).Compare(cluster.RankNode(hash, a.ID, a.Weight))
	})
	return nodes
}

func getGroup(id object.BlockID) uint64 { return id.Random % cluster.GroupCount }

// GetGroupHash returns the hash by which nodes are ranked for block id.
func GetGroupHash(id object.BlockID) uint64 { return cluster.GetGroupHash(id.Random) }

func isPlaceable(node *cluster.Node) bool { return node.State != cluster.NodeOut && !node.Draining }

// getTargetFilter returns a function that accepts the nodes that should hold blocks under m.
func getTargetFilter(m *cluster.Map) func(*cluster.Node) bool {
	return func(node *cluster.Node) bool { return isPlaceable(node) && !m.IsReservedVoter(node) }
}

// GetTargets returns the nodes that should hold block id under m: one in each
// site, or two in each remaining site while a site has no node to offer. Those two are in different racks if possible.
// A shard of a stripe has one target.
func GetTargets(m *cluster.Map, id object.BlockID) []*cluster.Node {
	if stripe.IsShard(id) {
		return newLayout(m).getShardTargets(id)
	}
	return selectTargets(m, id, getTargetFilter(m))
}

func selectTargets(m *cluster.Map, id object.BlockID, isTarget func(*cluster.Node) bool) []*cluster.Node {
	hash := GetGroupHash(id)
	targets := make([]*cluster.Node, 0, cluster.SiteCount+1)
	for site := range cluster.SiteCount {
		if node := SelectNode(m, site, hash, isTarget); node != nil {
			targets = append(targets, node)
		}
	}
	if len(targets) == cluster.SiteCount {
		return targets
	}
	for _, first := range targets {
		isSecond := func(node *cluster.Node) bool { return node != first && isTarget(node) }
		node := SelectNode(m, first.Site, hash, func(node *cluster.Node) bool { return isSecond(node) && !node.SharesRack(first) })
		if node == nil {
			node = SelectNode(m, first.Site, hash, isSecond)
		}
		if node != nil {
			targets = append(targets, node)
		}
	}
	return targets
}

// IsDurable reports whether copies on the distinct nodes holders satisfy I1.
func IsDurable(holders []*cluster.Node) bool {
	var copyCounts [cluster.SiteCount]int
	for _, node := range holders {
		copyCounts[node.Site]++
	}
	return cluster.IsDurable(copyCounts)
}

// OwnerTable assigns each block to one of a list of nodes: its target in one site,
// if the list has that node. It is not safe for concurrent use.
type OwnerTable struct {
	m      cluster.Map
	owners [cluster.GroupCount]cluster.NodeID
}

// NewOwnerTable returns the table for nodes, which are indexed by site.
func NewOwnerTable(nodes [cluster.SiteCount][]cluster.NodeID) *OwnerTable {
	table := new(OwnerTable)
	for site, ids := range nodes {
		for _, id := range ids {
			table.m.Nodes = append(table.m.Nodes, cluster.Node{ID: id, Site: site})
		}
	}
	return table
}

// GetOwner returns the owner of block id, or zero if the list is empty.
func (t *OwnerTable) GetOwner(id object.BlockID) cluster.NodeID {
	owner, hash := &t.owners[getGroup(id)], GetGroupHash(id)
	for step := uint64(0); *owner == 0 && step < cluster.SiteCount; step++ {
		if node := SelectNode(&t.m, int((hash%cluster.SiteCount+step)%cluster.SiteCount), hash, isPlaceable); node != nil {
			*owner = node.ID
		}
	}
	return *owner
}

func containsNode(nodes []*cluster.Node, id cluster.NodeID) bool {
	return slices.ContainsFunc(nodes, func(node *cluster.Node) bool { return node.ID == id })
}

func mixNode(hash uint64, node *cluster.Node) uint64 {
	fields := uint64(node.ID)<<16 | uint64(node.State)<<8
	if node.Draining {
		fields |= 1
	}
	return cluster.MixBits(cluster.MixBits(hash^fields)^node.Incarnation^node.StorageEpoch) | 1
}

// computeLayoutHash changes whenever the targets of a block may have changed or
// a node may have lost copies.
func computeLayoutHash(m *cluster.Map) (hash uint64) {
	for index := range m.Nodes {
		if m.IsReservedVoter(&m.Nodes[index]) {
			hash++
		}
		node := &m.Nodes[index]
		hash = mixNode(xxh3.HashStringSeed(node.Rack, hash+uint64(node.Weight)<<1), node)
	}
	return hash
}
