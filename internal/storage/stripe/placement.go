package stripe

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// minWideSiteSize leaves a site one node on which to rebuild a shard of a Wide row.
const minWideSiteSize = 15

// countNodes returns the least number of nodes that isCounted accepts in any site, and that site.
func countNodes(m *cluster.Map, isCounted func(*cluster.Node) bool) (count, site int) {
	var counts [cluster.SiteCount]int
	for index := range m.Nodes {
		if node := &m.Nodes[index]; isCounted(node) {
			counts[node.Site]++
		}
	}
	count = slices.Min(counts[:])
	return count, slices.Index(counts[:], count)
}

func isPermanent(node *cluster.Node) bool { return !node.Draining }

// SelectCode returns the code of new stripes under m, or the reason why none can be written.
// Nodes that are absent do not narrow the code, since they are expected back.
func SelectCode(m *cluster.Map) (Code, error) {
	if version := m.GetClusterVersion(); version < protocol.V6 {
		return 0, fmt.Errorf("erasure_coding needs cluster version %d, and the cluster has %d; run `tierstore cluster finalize`", protocol.V6, version)
	}
	code := Narrow
	if count, _ := countNodes(m, isPermanent); count >= minWideSiteSize {
		code = Wide
	}
	count, site := countNodes(m, func(node *cluster.Node) bool { return isPermanent(node) && node.State == cluster.NodeUp })
	if count < code.GetWidth() {
		return 0, fmt.Errorf("the %v code needs %d running nodes in each site, and site %d has %d", code, code.GetWidth(), site, count)
	}
	return code, nil
}

// Fits reports whether each site of m keeps a node for each shard of a row once its drains have finished.
func (c Code) Fits(m *cluster.Map) bool {
	count, _ := countNodes(m, isPermanent)
	return count >= c.GetWidth()
}

// rankNode ranks node as the holder of shard. Each position has its own order, so a change of nodes moves few shards.
func rankNode(shard object.BlockID, node *cluster.Node) cluster.Rank {
	_, index := SplitID(shard)
	return cluster.RankNode(cluster.MixBits(cluster.GetGroupHash(shard.Random)+uint64(index)), node.ID, node.Weight)
}

// Row is the placement of one row of the stripes that share a placement group and a code.
type Row struct {
	stripe ID
	site   int
	// Targets holds a distinct node for each position. An entry is nil only if the site has too few nodes.
	Targets []*cluster.Node
	// spares are the usable nodes that are no targets: first those that hold blocks, then the reserved voters.
	spares [2][]*cluster.Node
}

// PlaceRow returns the placement in site of stripe s under m. Reserved voters get shards only if the other nodes
// are too few. If all usable nodes are too few, the row stays where it would be with every node in service.
func PlaceRow(m *cluster.Map, s ID, site int) *Row {
	row, code := &Row{stripe: s, site: site}, s.GetCode()
	isUsable := func(node *cluster.Node) bool { return node.State != cluster.NodeOut && !node.Draining }
	row.spares = listCandidates(m, site, isUsable)
	if len(row.spares[0])+len(row.spares[1]) < code.GetWidth() {
		row.spares = listCandidates(m, site, func(*cluster.Node) bool { return true })
	}
	rackCounts := make(map[string]int)
	for position := range code.GetWidth() {
		// The loss of a rack then leaves the row decodable within its site.
		target := row.selectSpare(position, func(node *cluster.Node) bool { return node.Rack == "" || rackCounts[node.Rack] < code.getParityCount() })
		row.Targets = append(row.Targets, target)
		if target != nil {
			rackCounts[target.Rack]++
		}
		row.removeSpares(func(node *cluster.Node) bool { return node == target })
	}
	row.removeSpares(func(node *cluster.Node) bool { return !isUsable(node) })
	return row
}

func listCandidates(m *cluster.Map, site int, isEligible func(*cluster.Node) bool) (candidates [2][]*cluster.Node) {
	for index := range m.Nodes {
		switch node := &m.Nodes[index]; {
		case node.Site != site || !isEligible(node):
		case m.IsReservedVoter(node):
			candidates[1] = append(candidates[1], node)
		default:
			candidates[0] = append(candidates[0], node)
		}
	}
	return candidates
}

func (r *Row) removeSpares(isRemoved func(*cluster.Node) bool) {
	for tier := range r.spares {
		r.spares[tier] = slices.DeleteFunc(r.spares[tier], isRemoved)
	}
}

// selectSpare returns the best spare for position, if possible one that isPreferred accepts, or nil.
func (r *Row) selectSpare(position int, isPreferred func(*cluster.Node) bool) (best *cluster.Node) {
	nodes, shard := r.spares[0], r.stripe.GetShard(NewIndex(r.site, position))
	if len(nodes) == 0 {
		nodes = r.spares[1]
	}
	hasPreferred := slices.ContainsFunc(nodes, isPreferred)
	var bestRank cluster.Rank
	for _, node := range nodes {
		if rank := rankNode(shard, node); (best == nil || rank.Compare(bestRank) > 0) && (!hasPreferred || isPreferred(node)) {
			best, bestRank = node, rank
		}
	}
	return best
}

// ListHelpers returns, for each position, the node that stores its shard while the target cannot, or nil.
// Helpers are no targets, and are distinct as long as the spares suffice.
func (r *Row) ListHelpers() (helpers []*cluster.Node) {
	for position := range r.Targets {
		helpers = append(helpers, r.selectSpare(position, func(node *cluster.Node) bool { return !slices.Contains(helpers, node) }))
	}
	return helpers
}

// NearbyCount bounds the nodes that have probably held a shard under another map, or as helpers.
// It covers a site that has just enough nodes for a Wide row, where a change moves shards furthest.
const NearbyCount = 18

// RankSite returns the nodes of the site of shard, the likeliest holder first.
func RankSite(m *cluster.Map, shard object.BlockID) (nodes []*cluster.Node) {
	_, index := SplitID(shard)
	type rankedNode struct {
		node *cluster.Node
		rank cluster.Rank
	}
	var ranking []rankedNode
	for nodeIndex := range m.Nodes {
		if node := &m.Nodes[nodeIndex]; node.Site == index.GetSite() {
			ranking = append(ranking, rankedNode{node, rankNode(shard, node)})
		}
	}
	slices.SortFunc(ranking, func(a, b rankedNode) int { return b.rank.Compare(a.rank) })
	for _, next := range ranking {
		nodes = append(nodes, next.node)
	}
	return nodes
}
