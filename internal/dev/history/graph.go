package history

import (
	"cmp"
	"iter"
	"slices"
)

// vertexID and edgeID are indexes in a graph. Zero is neither a vertex nor an edge.
type (
	vertexID int32
	edgeID   int32
)

// direction selects the successors or the predecessors of a vertex.
type direction int

const (
	forward direction = iota
	backward
)

// vertex is an operation, or the end of a version's lifetime.
type vertex struct {
	// Invariant: earliest <= moment <= latest. earliest is a call and latest a return.
	earliest, latest instant
	// moment and then rank give the position in the graph's total order.
	moment instant
	rank   int64
	// example is an access of the operation, for messages. It is nil for an end.
	example *Entry
	// firstEdges starts the list of edges in each direction.
	firstEdges [2]edgeID
	// reachedBy is the edge over which traversal number traversalID came.
	reachedBy   edgeID
	traversalID uint32
	isWriter    bool
}

// precedence says that one vertex comes before another.
type precedence struct{ before, after vertexID }

type edge struct {
	// targets and nextEdges are indexed by direction.
	targets   [2]vertexID
	nextEdges [2]edgeID
	// literal is the assignment that added the edge, or zero if the values imply it.
	literal literal
}

// graph keeps its vertices in a total order that agrees with its edges and with
// real time. Real time needs no edges, because each vertex stays within its bounds.
type graph struct {
	vertices []vertex
	edges    []edge
	// end is the vertex at endOfHistory.
	end vertexID
	// maxRank bounds the absolute value of every rank.
	maxRank     int64
	traversalID uint32
	// work counts the vertices, accesses and literals that the search has visited.
	work int
	// moved has the vertices that insertEdge has moved. The caller empties it.
	moved []vertexID
}

func (g *graph) compare(a, b vertexID) int {
	first, second := &g.vertices[a], &g.vertices[b]
	if first.moment != second.moment {
		return cmp.Compare(first.moment, second.moment)
	}
	return cmp.Compare(first.rank, second.rank)
}

func (g *graph) addVertex(earliest, latest instant) vertexID {
	g.vertices = append(g.vertices, vertex{earliest: earliest, latest: latest})
	return vertexID(len(g.vertices) - 1)
}

func (g *graph) raiseEarliest(id vertexID, earliest instant) {
	g.vertices[id].earliest = max(g.vertices[id].earliest, earliest)
}

func (g *graph) lowerLatest(id vertexID, latest instant) {
	g.vertices[id].latest = min(g.vertices[id].latest, latest)
}

// addEdge leaves the order unchanged.
func (g *graph) addEdge(p precedence, l literal) {
	successors, predecessors := &g.vertices[p.before].firstEdges[forward], &g.vertices[p.after].firstEdges[backward]
	id := edgeID(len(g.edges))
	g.edges = append(g.edges, edge{[2]vertexID{p.after, p.before}, [2]edgeID{*successors, *predecessors}, l})
	*successors, *predecessors = id, id
}

func (g *graph) removeLastEdge() {
	last := g.edges[len(g.edges)-1]
	g.edges = g.edges[:len(g.edges)-1]
	g.vertices[last.targets[backward]].firstEdges[forward] = last.nextEdges[forward]
	g.vertices[last.targets[forward]].firstEdges[backward] = last.nextEdges[backward]
}

// getDistance estimates how far vertices must move to satisfy p. An operation with an
// unknown outcome is free to drop, and if it took effect, it did so soon after its call.
func (g *graph) getDistance(p precedence) instant {
	before, after := &g.vertices[p.before], &g.vertices[p.after]
	switch {
	case p.before == g.end:
		return 0
	case before.moment >= endOfHistory:
		return max(after.latest-before.earliest, 0)
	}
	return max(before.moment-after.moment, after.moment-before.moment)
}

// getNeighbors iterates over the edges of a vertex, and the vertices that they lead to.
func (g *graph) getNeighbors(id vertexID, d direction) iter.Seq2[edgeID, vertexID] {
	return func(yield func(edgeID, vertexID) bool) {
		for next := g.vertices[id].firstEdges[d]; next != 0; next = g.edges[next].nextEdges[d] {
			if !yield(next, g.edges[next].targets[d]) {
				return
			}
		}
	}
}

// sortVertices establishes the order. If there is none, it returns vertices that
// must each follow the next, and the last the first.
func (g *graph) sortVertices() (cycle []vertexID) {
	inDegrees := make([]int32, len(g.vertices))
	for _, e := range g.edges[1:] {
		inDegrees[e.targets[forward]]++
	}
	order := make([]vertexID, 0, len(g.vertices))
	for id, inDegree := range inDegrees {
		if inDegree == 0 {
			order = append(order, vertexID(id))
		}
	}
	for index := 0; index < len(order); index++ {
		v := &g.vertices[order[index]]
		if v.earliest > v.latest {
			return g.getPath(order[index], forward)
		}
		for e, id := range g.getNeighbors(order[index], forward) {
			if successor := &g.vertices[id]; v.earliest > successor.earliest {
				successor.earliest, successor.reachedBy = v.earliest, e
			}
			inDegrees[id]--
			if inDegrees[id] == 0 {
				order = append(order, id)
			}
		}
	}
	if len(order) < len(g.vertices) {
		return g.findCycle(inDegrees)
	}
	g.assignMoments(order)
	return nil
}

// assignMoments guesses that a write took effect in the middle of its bounds, and
// that an operation with an unknown outcome did not. order is topological.
func (g *graph) assignMoments(order []vertexID) {
	for _, id := range slices.Backward(order) {
		for _, predecessor := range g.getNeighbors(id, backward) {
			g.lowerLatest(predecessor, g.vertices[id].latest)
		}
	}
	for _, id := range order {
		v := &g.vertices[id]
		g.maxRank++
		v.moment, v.rank = v.earliest, g.maxRank
		if v.example != nil && v.example.Outcome == Unknown {
			v.moment = v.latest
		} else if v.isWriter {
			v.moment += (v.latest - v.earliest) / 2
		}
		for _, predecessor := range g.getNeighbors(id, backward) {
			v.moment = max(v.moment, g.vertices[predecessor].moment)
		}
	}
}

// findCycle walks backwards among the vertices that a topological sort left, until it repeats one.
func (g *graph) findCycle(inDegrees []int32) (path []vertexID) {
	current := vertexID(slices.IndexFunc(inDegrees, func(inDegree int32) bool { return inDegree > 0 }))
	for isVisited := map[vertexID]bool{}; !isVisited[current]; {
		isVisited[current] = true
		path = append(path, current)
		for _, predecessor := range g.getNeighbors(current, backward) {
			if inDegrees[predecessor] > 0 {
				current = predecessor
			}
		}
	}
	return path[slices.Index(path, current):]
}

// getPath retraces the latest traversal in direction d, from id to its start.
func (g *graph) getPath(id vertexID, d direction) (path []vertexID) {
	for ; id != 0; id = g.edges[g.vertices[id].reachedBy].targets[1-d] {
		path = append(path, id)
	}
	return path
}

// appendNegatedPath appends the negations of the literals along getPath.
func (g *graph) appendNegatedPath(c clause, id vertexID, d direction) clause {
	for _, member := range g.getPath(id, d) {
		if l := g.edges[g.vertices[member].reachedBy].literal; l != 0 {
			c = append(c, l.negate())
		}
	}
	return c
}
