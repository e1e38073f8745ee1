package history

import "slices"

// endOfHistory follows every return. An operation with an unknown outcome that is
// ordered after it did not take effect.
const endOfHistory = instant(never) &^ 1

// chain is the vertices from a blind write to the end of the last version that
// derives from it. No other write of the register lies between them.
type chain struct{ first, last vertexID }

// orderedAccess is an access with the vertex of its operation.
type orderedAccess struct {
	vertex vertexID
	kind   AccessKind
	value  Value
}

// registerOrder is what the edges through a register leave open.
type registerOrder struct {
	example        *Entry
	chains         []chain
	writes         []orderedAccess
	ambiguousReads []ambiguousRead
	isQueued       bool
}

// needsSearch reports whether the sweep's verdict on r is only a necessary condition.
// Other registers need no further check, because linearizability composes.
func (r *register) needsSearch() bool {
	return slices.ContainsFunc(r.entries, func(entry Entry) bool {
		isConditionalDelete := entry.Group != 0 && entry.Kind == Write && entry.Value == Absent
		return entry.IsMultiKey || entry.Kind == Exists || isConditionalDelete
	})
}

// addAccess creates the vertex of entry's operation if it has none. Vertex g is
// the operation of group g.
func (s *search) addAccess(entry *Entry) orderedAccess {
	id := vertexID(entry.Group)
	if id == 0 {
		id = s.addVertex(0, 0)
	}
	v := &s.vertices[id]
	if v.example == nil {
		v.example, v.earliest, v.latest = entry, entry.getCall(), entry.getReturn()
	}
	v.isWriter = v.isWriter || entry.Kind == Write
	return orderedAccess{id, entry.Kind, entry.Value}
}

// addRegister adds the dependencies through a register that the sweep has accepted.
// It is safe for concurrent use.
func (s *search) addRegister(r *register) {
	if !r.needsSearch() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	order := &registerOrder{example: &r.entries[0]}
	chainEnds := map[vertexID]bool{}
	for _, step := range r.order {
		if step.head != nil {
			c := s.addChain(order, step.head)
			s.narrowBounds(c, step)
			chainEnds[c.last] = true
		}
	}
	for _, step := range r.order {
		if step.head != nil || step.lastCall.Outcome == Unknown {
			continue
		}
		access := s.addAccess(step.lastCall)
		s.narrowBounds(chain{access.vertex, access.vertex}, step)
		order.add(access, chainEnds[access.vertex])
	}
	for index := range r.entries {
		if entry := &r.entries[index]; entry.Outcome == Unknown || entry.Kind == Exists {
			order.add(s.addAccess(entry), false)
		}
	}
	s.watchRegister(order)
}

func (o *registerOrder) add(access orderedAccess, isChained bool) {
	if access.kind != Write {
		o.ambiguousReads = append(o.ambiguousReads, ambiguousRead{orderedAccess: access})
		return
	}
	o.writes = append(o.writes, access)
	if !isChained {
		o.chains = append(o.chains, chain{access.vertex, access.vertex})
	}
}

// narrowBounds keeps a point out of the register's spans.
func (s *search) narrowBounds(c chain, step *step) {
	if !step.isSpan() {
		s.lowerLatest(c.first, step.high)
		s.raiseEarliest(c.last, step.low)
	}
}

// addChain gives each version a vertex for its end, which follows its reads and
// precedes the next write. Reads of a single register only narrow the bounds.
func (s *search) addChain(order *registerOrder, head *version) (c chain) {
	if head.previousRead != nil {
		order.add(s.addAccess(head.previousRead), false)
	}
	for version := head; version != nil; version = version.next {
		write := s.addAccess(version.write)
		order.add(write, true)
		s.lowerLatest(write.vertex, version.firstReturn.getReturn())
		if version == head {
			c.first = write.vertex
		} else {
			s.addEdge(precedence{c.last, write.vertex}, 0)
		}
		end := s.addVertex(version.lastCall.getCall(), endOfHistory-1)
		s.addEdge(precedence{write.vertex, end}, 0)
		c.last = end
		for _, read := range version.transactionReads {
			reader := s.addAccess(read).vertex
			if read == version.deletingRead && version.next == nil {
				s.addEdge(precedence{end, reader}, 0)
				c.last = reader
				continue
			}
			s.addEdge(precedence{write.vertex, reader}, 0)
			s.addEdge(precedence{reader, end}, 0)
		}
	}
	order.chains = append(order.chains, c)
	return c
}
