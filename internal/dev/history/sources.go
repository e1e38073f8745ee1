package history

import (
	"cmp"
	"slices"
)

// ambiguousRead does not identify a write: it saw Absent on a key that is deleted,
// it saw only that the key existed, or its operation has an unknown outcome.
type ambiguousRead struct {
	orderedAccess
	// sources are the writes that the solver may choose for it so far.
	sources []source
	// hasOtherSource, unless zero, says that it saw none of sources.
	hasOtherSource literal
}

type source struct {
	vertex   vertexID
	isChosen literal
}

func (read *ambiguousRead) accepts(write orderedAccess) bool {
	if read.kind == Exists {
		return write.vertex != read.vertex && write.value != Absent
	}
	return write.vertex != read.vertex && write.value == read.value
}

// addReadClauses adds clauses that the order violates, in which read sees r.writes[seenIndex].
func (s *search) addReadClauses(r *registerOrder, read *ambiguousRead, seenIndex int) {
	chosenIndex := slices.IndexFunc(read.sources, func(candidate source) bool { return s.isTrue(candidate.isChosen) })
	if chosenIndex < 0 {
		s.addSources(r, read, seenIndex)
		return
	}
	chosen, overwriter := read.sources[chosenIndex], vertexID(0)
	for _, write := range slices.Backward(r.writes[:seenIndex+1]) {
		if s.compare(write.vertex, chosen.vertex) <= 0 {
			break
		}
		if !read.accepts(write) && write.vertex != read.vertex {
			overwriter = write.vertex
		}
	}
	if overwriter != 0 {
		s.addClause(chosen.isChosen.negate(),
			s.getLiteral(read.vertex, overwriter), s.getLiteral(overwriter, chosen.vertex))
	}
}

// addSources offers the solver further writes for read. A hot key has thousands, and
// a near one usually serves, so each call adds the nearest and doubles their number.
func (s *search) addSources(r *registerOrder, read *ambiguousRead, seenIndex int) {
	var alternatives clause
	var candidates []vertexID
	hasMore := true
	if read.hasOtherSource == 0 {
		candidates = s.findNearestSources(r, read, seenIndex)
		if s.vertices[read.vertex].example.Outcome == Unknown {
			alternatives = clause{s.getLiteral(s.end, read.vertex)}
		}
	} else {
		alternatives = clause{read.hasOtherSource.negate()}
		remaining := s.findRemainingSources(r, read)
		candidates = remaining[:min(len(remaining), len(read.sources)+2)]
		hasMore = len(candidates) < len(remaining)
	}
	for _, writer := range candidates {
		isChosen := s.addChoice(precedence{writer, read.vertex})
		s.addClause(isChosen.negate(), s.getLiteral(writer, read.vertex))
		read.sources = append(read.sources, source{writer, isChosen})
		alternatives = append(alternatives, isChosen)
	}
	if hasMore {
		read.hasOtherSource = s.addChoice(precedence{})
		alternatives = append(alternatives, read.hasOtherSource)
	}
	s.addClause(alternatives...)
}

func (s *search) canPrecede(before, after vertexID) bool {
	return s.vertices[before].earliest < s.vertices[after].latest
}

// findNearestSources returns up to one write on each side of r.writes[seenIndex].
func (s *search) findNearestSources(r *registerOrder, read *ambiguousRead, seenIndex int) (writers []vertexID) {
	seen := r.writes[seenIndex].vertex
	for _, write := range slices.Backward(r.writes[:seenIndex]) {
		if read.accepts(write) {
			if s.canPrecede(seen, write.vertex) || s.canPrecede(read.vertex, seen) {
				writers = append(writers, write.vertex)
			}
			break
		}
	}
	if offset := slices.IndexFunc(r.writes[seenIndex:], read.accepts); offset >= 0 {
		writer := r.writes[seenIndex+offset].vertex
		if s.canPrecede(writer, read.vertex) && s.compare(writer, s.end) < 0 {
			writers = append(writers, writer)
		}
	}
	return writers
}

// findRemainingSources returns every write outside read.sources that real time allows, nearest first.
func (s *search) findRemainingSources(r *registerOrder, read *ambiguousRead) (writers []vertexID) {
	s.work += len(r.writes)
	// overwriter certainly precedes read, and so hides what certainly precedes it.
	overwriter := r.writes[0].vertex
	for _, write := range r.writes {
		isLater := s.vertices[write.vertex].earliest > s.vertices[overwriter].earliest
		if isLater && !s.canPrecede(read.vertex, write.vertex) {
			overwriter = write.vertex
		}
	}
	for _, write := range r.writes {
		if read.accepts(write) && s.canPrecede(write.vertex, read.vertex) && s.canPrecede(overwriter, write.vertex) &&
			!slices.ContainsFunc(read.sources, func(known source) bool { return known.vertex == write.vertex }) {
			writers = append(writers, write.vertex)
		}
	}
	slices.SortFunc(writers, func(a, b vertexID) int {
		return cmp.Compare(s.getDistance(precedence{a, read.vertex}), s.getDistance(precedence{b, read.vertex}))
	})
	return writers
}
