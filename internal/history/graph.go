package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
)

// dependencyGraph orders the operations on registers that transactions touch.
// An edge says that one vertex precedes another in every strictly serializable
// execution, so a cycle is a violation. Vertex g is the operation of group g.
// Reads of a single register have no vertex: they narrow the time bounds of the
// version that they read. Where nothing shows the order of two blind writes,
// there is no edge.
type dependencyGraph struct {
	mutex       sync.Mutex
	vertexCount int32
	edges       []edge
	realTime    timeline
	// examples has an access of each transaction, for messages.
	examples []*Entry
}

type edge struct{ from, to int32 }

type timedVertex struct {
	moment instant
	vertex int32
}

// timeline orders every exit before every entry at the same moment or later.
type timeline struct{ entries, exits []timedVertex }

func newDependencyGraph(groupCount uint32) *dependencyGraph {
	return &dependencyGraph{vertexCount: int32(groupCount) + 1, examples: make([]*Entry, groupCount+1)}
}

func (g *dependencyGraph) addVertex() int32 {
	g.vertexCount++
	return g.vertexCount - 1
}

func (g *dependencyGraph) addEdge(from, to int32) {
	if from != to {
		g.edges = append(g.edges, edge{from, to})
	}
}

// getVertex returns the vertex of the transaction of entry, or a new one for an
// operation on a single register.
func (g *dependencyGraph) getVertex(entry *Entry) int32 {
	if !entry.IsMultiKey {
		return g.addVertex()
	}
	vertex := int32(entry.Group)
	if g.examples[vertex] == nil {
		g.examples[vertex] = entry
		g.addBounds(vertex, entry.getCall(), entry.getReturn())
	}
	return vertex
}

func (g *dependencyGraph) addBounds(vertex int32, earliest, latest instant) {
	g.realTime.entries = append(g.realTime.entries, timedVertex{earliest, vertex})
	g.realTime.exits = append(g.realTime.exits, timedVertex{latest, vertex})
}

// addRegister adds the dependencies through a linearizable register. Registers
// that no transaction touches add nothing, as linearizability composes.
func (g *dependencyGraph) addRegister(r *register) {
	if !slices.ContainsFunc(r.entries, func(entry Entry) bool { return entry.IsMultiKey }) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var stepOrder timeline
	for _, s := range r.order {
		var first, last int32
		switch {
		case s.head != nil:
			first, last = g.addChain(s.head)
		case s.lastCall.Outcome == Unknown:
			continue
		default:
			if first = g.getVertex(s.lastCall); !s.lastCall.IsMultiKey {
				g.addBounds(first, s.low, s.high)
			}
			last = first
		}
		stepOrder.entries = append(stepOrder.entries, timedVertex{s.low, first})
		stepOrder.exits = append(stepOrder.exits, timedVertex{s.high, last})
	}
	g.addTimeline(stepOrder)
}

// addChain returns the vertices of the first write and of the end of the last
// version. The end of a version follows its reads and precedes the next write.
func (g *dependencyGraph) addChain(head *version) (first, last int32) {
	for version := head; version != nil; version = version.next {
		writer, end := g.getVertex(version.write), g.addVertex()
		if version == head {
			first = writer
		} else {
			g.addEdge(last, writer)
		}
		g.addEdge(writer, end)
		if !version.write.IsMultiKey {
			g.realTime.entries = append(g.realTime.entries, timedVertex{version.write.getCall(), writer})
		}
		g.realTime.exits = append(g.realTime.exits, timedVertex{version.firstReturn.getReturn(), writer})
		g.realTime.entries = append(g.realTime.entries, timedVertex{version.lastCall.getCall(), end})
		for _, read := range version.transactionReads {
			reader := g.getVertex(read)
			if read == version.deletingRead && version.next == nil {
				// The reader is the write that ends the version.
				g.addEdge(end, reader)
				continue
			}
			g.addEdge(writer, reader)
			g.addEdge(reader, end)
		}
		last = end
	}
	return first, last
}

// addTimeline adds the order of t with a linear number of edges, through a path
// of helper vertices.
func (g *dependencyGraph) addTimeline(t timeline) {
	slices.SortFunc(t.exits, func(a, b timedVertex) int { return cmp.Compare(a.moment, b.moment) })
	firstHelper := g.vertexCount
	for index, exit := range t.exits {
		helper := g.addVertex()
		if g.addEdge(exit.vertex, helper); index > 0 {
			g.addEdge(helper-1, helper)
		}
	}
	for _, entry := range t.entries {
		if count := sort.Search(len(t.exits), func(index int) bool { return t.exits[index].moment > entry.moment }); count > 0 {
			g.addEdge(firstHelper+int32(count-1), entry.vertex)
		}
	}
}

// findCycle returns a violation if the graph has a cycle.
func (g *dependencyGraph) findCycle(formatRegister func(*Entry) string) *Violation {
	g.addTimeline(g.realTime)
	g.realTime = timeline{}
	// The successors of vertex v are successors[offsets[v]:offsets[v+1]].
	offsets, inDegrees := make([]int32, g.vertexCount+1), make([]int32, g.vertexCount)
	for _, edge := range g.edges {
		offsets[edge.from]++
		inDegrees[edge.to]++
	}
	for vertex := range g.vertexCount {
		offsets[vertex+1] += offsets[vertex]
	}
	successors := make([]int32, len(g.edges))
	for _, edge := range g.edges {
		offsets[edge.from]--
		successors[offsets[edge.from]] = edge.to
	}
	var ready []int32
	for vertex, inDegree := range inDegrees {
		if inDegree == 0 {
			ready = append(ready, int32(vertex))
		}
	}
	for len(ready) > 0 {
		vertex := ready[len(ready)-1]
		ready = ready[:len(ready)-1]
		for _, successor := range successors[offsets[vertex]:offsets[vertex+1]] {
			if inDegrees[successor]--; inDegrees[successor] == 0 {
				ready = append(ready, successor)
			}
		}
	}
	start := slices.IndexFunc(inDegrees, func(inDegree int32) bool { return inDegree > 0 })
	if start < 0 {
		return nil
	}
	return g.describeCycle(int32(start), inDegrees, formatRegister)
}

// describeCycle walks backwards from start, among the vertices that the
// topological sort left, until it repeats one.
func (g *dependencyGraph) describeCycle(start int32, inDegrees []int32, formatRegister func(*Entry) string) *Violation {
	predecessors, isVisited := make([]int32, g.vertexCount), make([]bool, g.vertexCount)
	for _, edge := range g.edges {
		if inDegrees[edge.from] > 0 {
			predecessors[edge.to] = edge.from
		}
	}
	for ; !isVisited[start]; start = predecessors[start] {
		isVisited[start] = true
	}
	var transactions []string
	for vertex := start; isVisited[vertex]; vertex = predecessors[vertex] {
		if isVisited[vertex] = false; int(vertex) < len(g.examples) && len(transactions) < maxExampleCount {
			transactions = append(transactions, fmt.Sprintf("(%s: %v)", formatRegister(g.examples[vertex]), g.examples[vertex]))
		}
	}
	return newViolation(DependencyCycle, "these transactions, each shown by one access, must each follow the next, and the last the first: %s",
		strings.Join(transactions, ", "))
}
