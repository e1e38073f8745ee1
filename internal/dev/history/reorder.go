package history

import "slices"

// closure is the vertices that must move along if one passes a moment.
type closure struct {
	members []vertexID
	// tightest is the member whose bound limits the move most.
	tightest vertexID
	// cost estimates how many reads the move invalidates.
	cost int
}

// collectClosure traverses from start in direction d, up to limit. It returns false
// if it reaches other.
func (g *graph) collectClosure(start, other vertexID, d direction, limit instant) (closure, bool) {
	const writerCost = 8
	g.traversalID++
	g.vertices[start].traversalID, g.vertices[start].reachedBy = g.traversalID, 0
	c := closure{members: []vertexID{start}, tightest: start}
	for index := 0; index < len(c.members); index++ {
		member, tightest := &g.vertices[c.members[index]], &g.vertices[c.tightest]
		if d == forward && member.latest < tightest.latest || d == backward && member.earliest > tightest.earliest {
			c.tightest = c.members[index]
		}
		switch {
		case member.moment > endOfHistory:
		case member.isWriter:
			c.cost += writerCost
		default:
			c.cost++
		}
		for e, id := range g.getNeighbors(c.members[index], d) {
			g.work++
			v := &g.vertices[id]
			if v.traversalID == g.traversalID || d == forward && v.moment > limit || d == backward && v.moment < limit {
				continue
			}
			v.traversalID, v.reachedBy = g.traversalID, e
			if id == other {
				return c, false
			}
			c.members = append(c.members, id)
		}
	}
	return c, true
}

// insertEdge adds an edge and restores the order. If no order has the edge, it
// returns a clause that negates l and the literals that contradict it.
func (g *graph) insertEdge(p precedence, l literal) (conflict clause) {
	if g.compare(p.before, p.after) < 0 {
		g.addEdge(p, l)
		return nil
	}
	low, high := g.vertices[p.after].moment, g.vertices[p.before].moment
	ancestors, isAcyclic := g.collectClosure(p.before, p.after, backward, low)
	if !isAcyclic {
		return g.appendNegatedPath(clause{l.negate()}, p.after, backward)
	}
	earliest := g.vertices[ancestors.tightest].earliest
	if high > endOfHistory {
		// An operation that starts to take effect moves, instead of the rest of the history.
		high = max(earliest, low)
	}
	descendants, _ := g.collectClosure(p.after, p.before, forward, high)
	latest := g.vertices[descendants.tightest].latest
	if earliest > latest {
		conflict = g.appendNegatedPath(clause{l.negate()}, ancestors.tightest, backward)
		return g.appendNegatedPath(conflict, descendants.tightest, forward)
	}
	pivot := min(latest-1, high)
	if ancestors.cost < descendants.cost {
		pivot = max(earliest, low-1)
	}
	g.moveAcross(pivot, ancestors.members, descendants.members)
	g.addEdge(p, l)
	return nil
}

// moveAcross puts ancestors at or before pivot and descendants after it, each in their order.
func (g *graph) moveAcross(pivot instant, ancestors, descendants []vertexID) {
	move := func(id vertexID, moment instant, rankSign int64) {
		g.maxRank++
		g.vertices[id].moment, g.vertices[id].rank = moment, rankSign*g.maxRank
		g.moved = append(g.moved, id)
	}
	slices.SortFunc(ancestors, g.compare)
	slices.SortFunc(descendants, g.compare)
	for _, id := range ancestors {
		if g.vertices[id].moment > pivot {
			move(id, pivot, 1)
		}
	}
	for _, id := range slices.Backward(descendants) {
		if g.vertices[id].moment <= pivot {
			move(id, pivot+1, -1)
		}
	}
}
