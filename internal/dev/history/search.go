package history

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
)

// Serializability is NP-complete, so the search has a limit. A unit of work takes about 0.1 µs.
const (
	baseWorkLimit      = 20_000_000
	workLimitPerVertex = 5
)

// search finds a serial order of the operations in which every read is right, or
// proves that there is none. It starts with the edges that the values imply. Wherever
// the order makes a read wrong, it gives the solver a clause that forbids that.
type search struct {
	mutex sync.Mutex
	solver
	// registers has the registers that can become wrong when a vertex moves.
	registers map[vertexID][]*registerOrder
	queue     []*registerOrder
}

func newSearch(groupCount uint32) *search {
	s := &search{registers: map[vertexID][]*registerOrder{}, solver: solver{
		graph:          graph{vertices: make([]vertex, groupCount+1), edges: make([]edge, 1)},
		variables:      make([]variable, 1),
		precedences:    map[precedence]literal{},
		vertexLiterals: map[vertexID][]literal{},
	}}
	s.end = s.addVertex(endOfHistory, endOfHistory+1)
	return s
}

func (s *search) watchRegister(r *registerOrder) {
	if len(r.chains) <= 2 && len(r.ambiguousReads) == 0 {
		// The chain of the initial value comes first, so nothing is open.
		slices.SortFunc(r.chains, func(a, b chain) int {
			return cmp.Compare(s.vertices[a.first].earliest, s.vertices[b.first].earliest)
		})
		if len(r.chains) == 2 {
			s.addEdge(precedence{r.chains[0].last, r.chains[1].first}, 0)
		}
		return
	}
	watch := func(id vertexID) {
		if registers := s.registers[id]; len(registers) == 0 || registers[len(registers)-1] != r {
			s.registers[id] = append(registers, r)
		}
	}
	for _, c := range r.chains {
		watch(c.last)
	}
	for _, write := range r.writes {
		watch(write.vertex)
	}
	for _, read := range r.ambiguousReads {
		watch(read.vertex)
	}
	watch(s.end)
	s.enqueueRegister(r)
}

func (s *search) enqueueRegister(r *registerOrder) {
	if !r.isQueued {
		r.isQueued = true
		s.queue = append(s.queue, r)
	}
}

// findViolation returns nil if there is a serial order, or if the search reaches a limit.
func (s *search) findViolation(c *checker) *Violation {
	cycle := s.sortVertices()
	if cycle != nil {
		return newViolation(DependencyCycle,
			"these operations, each shown by one access, must each follow the next, and the last the first: %s",
			s.formatOperations(c, cycle))
	}
	maxWork := baseWorkLimit + workLimitPerVertex*len(s.vertices)
	mayContinue := func() bool { return s.work < maxWork && !c.isExpired() }
	// A hot key must not use up the limit before the others have had their turn.
	slices.SortFunc(s.queue, func(a, b *registerOrder) int { return cmp.Compare(len(a.writes), len(b.writes)) })
	for ; len(s.queue) > 0; s.queue = s.queue[1:] {
		r := s.queue[0]
		r.isQueued = false
		s.work += len(r.writes) + len(r.ambiguousReads)
		for involved := range s.addViolatedClauses(r) {
			if !s.satisfyClauses(mayContinue) {
				return newViolation(DependencyCycle,
					"%s: each order of these operations, each shown by one access, contradicts a read or real time: %s",
					c.formatRegister(r.example), s.formatOperations(c, involved[:]))
			}
			if !mayContinue() {
				c.result.IsUndecided = true
				return nil
			}
			s.enqueueRegister(r)
			for _, id := range s.moved {
				for _, affected := range s.registers[id] {
					s.enqueueRegister(affected)
				}
			}
			s.moved = s.moved[:0]
		}
	}
	return nil
}

// addViolatedClauses adds a clause for each fault that it finds in the order of r,
// and yields two operations that are involved. The caller may then change the order.
// It yields nothing only if every read of r is right.
func (s *search) addViolatedClauses(r *registerOrder) iter.Seq[[2]vertexID] {
	return func(yield func([2]vertexID) bool) {
		slices.SortFunc(r.chains, func(a, b chain) int { return s.compare(a.first, b.first) })
		longest, hasOverlap := r.chains[0], false
		for _, next := range r.chains[1:] {
			if s.compare(next.first, longest.last) < 0 && s.compare(longest.first, next.last) < 0 {
				hasOverlap = true
				s.addClause(s.getLiteral(longest.last, next.first), s.getLiteral(next.last, longest.first))
				if !yield([2]vertexID{longest.first, next.first}) {
					return
				}
			}
			if s.compare(next.last, longest.last) > 0 {
				longest = next
			}
		}
		if hasOverlap || len(r.ambiguousReads) == 0 {
			return
		}
		slices.SortFunc(r.writes, s.compareAccesses)
		for index := range r.ambiguousReads {
			read := &r.ambiguousReads[index]
			if s.compare(read.vertex, s.end) > 0 {
				continue
			}
			// The initial value precedes every read, so count is positive.
			count, _ := slices.BinarySearchFunc(r.writes, read.orderedAccess, s.compareAccesses)
			seen := r.writes[count-1]
			if read.accepts(seen) {
				continue
			}
			s.addReadClauses(r, read, count-1)
			if !yield([2]vertexID{seen.vertex, read.vertex}) {
				return
			}
		}
	}
}

func (s *search) compareAccesses(a, b orderedAccess) int { return s.compare(a.vertex, b.vertex) }

func (s *search) formatOperations(c *checker, ids []vertexID) string {
	var operations []string
	for _, id := range ids {
		if example := s.vertices[id].example; example != nil && len(operations) < maxExampleCount {
			operations = append(operations, fmt.Sprintf("(%s: %v)", c.formatRegister(example), example))
		}
	}
	return strings.Join(operations, ", ")
}
