package history

import (
	"cmp"
	"slices"
)

// literal is twice the index of a variable, plus one if it is negated. Zero is none.
type literal int32

func (l literal) negate() literal { return l ^ 1 }

// clause is a disjunction that holds in every correct serial order.
type clause []literal

// variable says that one vertex precedes another, or is a choice without an edge.
type variable struct {
	// precedence only estimates the cost of a choice.
	precedence
	isChoice bool
	// current is the literal that is true now, even if the variable is not assigned.
	// For a precedence it follows the graph's order.
	current literal
	// watchers are the clauses that rely on current.
	watchers []clause
	// assigned, unless zero, was implied by reason or decided, at level.
	assigned literal
	level    int32
	reason   clause
	isMarked bool
}

// solver changes the order of a graph until it satisfies a growing set of clauses.
// It uses conflict-driven clause learning, but assigns only variables of clauses that
// the order violates. So its work follows the changes, and not the size of the graph.
type solver struct {
	graph
	variables   []variable
	precedences map[precedence]literal
	// vertexLiterals has a literal of each precedence of a vertex.
	vertexLiterals map[vertexID][]literal
	// unwatched has every clause that may be false now.
	unwatched []clause
	trail     []literal
	level     int32
}

func (s *solver) getVariable(l literal) *variable { return &s.variables[l/2] }

// addChoice returns a new literal that is false now.
func (s *solver) addChoice(cost precedence) literal {
	l := literal(2 * len(s.variables))
	s.variables = append(s.variables, variable{precedence: cost, isChoice: true, current: l.negate()})
	return l
}

// getLiteral returns the literal that says that before precedes after.
func (s *solver) getLiteral(before, after vertexID) literal {
	if before > after {
		return s.getLiteral(after, before).negate()
	}
	p := precedence{before, after}
	if s.precedences[p] == 0 {
		l := literal(2 * len(s.variables))
		s.variables = append(s.variables, variable{precedence: p})
		s.precedences[p] = l
		s.vertexLiterals[before] = append(s.vertexLiterals[before], l)
		s.vertexLiterals[after] = append(s.vertexLiterals[after], l)
		s.followOrder(l)
	}
	return s.precedences[p]
}

func (s *solver) getPrecedence(l literal) precedence {
	p := s.getVariable(l).precedence
	if l&1 == 1 {
		return precedence{p.after, p.before}
	}
	return p
}

func (s *solver) isTrue(l literal) bool { return s.getVariable(l).current == l }

func (s *solver) setCurrent(l literal) {
	if v := s.getVariable(l); v.current != l {
		s.unwatched = append(s.unwatched, v.watchers...)
		v.current, v.watchers = l, v.watchers[:0]
	}
}

func (s *solver) followOrder(l literal) {
	if p := s.getPrecedence(l); s.compare(p.before, p.after) > 0 {
		l = l.negate()
	}
	s.setCurrent(l)
}

// assignLiteral returns a clause whose literals are all assigned false if the graph contradicts l.
func (s *solver) assignLiteral(l literal, reason clause) (conflict clause) {
	v := s.getVariable(l)
	v.assigned, v.level, v.reason = l, s.level, reason
	s.trail = append(s.trail, l)
	if v.isChoice {
		s.setCurrent(l)
		return nil
	}
	movedCount := len(s.moved)
	conflict = s.insertEdge(s.getPrecedence(l), l)
	for _, id := range s.moved[movedCount:] {
		s.work += len(s.vertexLiterals[id])
		for _, affected := range s.vertexLiterals[id] {
			s.followOrder(affected)
		}
	}
	return conflict
}

// backtrackTo removes the assignments above level and their edges. The order stays.
func (s *solver) backtrackTo(level int32) {
	s.level = level
	for len(s.trail) > 0 {
		l := s.trail[len(s.trail)-1]
		if s.getVariable(l).level <= level {
			return
		}
		s.trail = s.trail[:len(s.trail)-1]
		s.getVariable(l).assigned = 0
		if s.edges[len(s.edges)-1].literal == l {
			s.removeLastEdge()
		}
	}
}

// getCost estimates how far vertices must move to make l true.
func (s *solver) getCost(l literal) instant {
	if v := s.getVariable(l); v.isChoice && (l&1 == 1 || v.before == 0) {
		return 2 * instant(never)
	}
	return s.getDistance(s.getPrecedence(l))
}

// findViolatedClause returns the false clause with the fewest unassigned literals, or nil.
func (s *solver) findViolatedClause() (violated clause, unassigned []literal) {
	remaining := s.unwatched[:0]
	for _, c := range s.unwatched {
		s.work += len(c)
		if index := slices.IndexFunc(c, s.isTrue); index >= 0 {
			v := s.getVariable(c[index])
			v.watchers = append(v.watchers, c)
			continue
		}
		remaining = append(remaining, c)
		var candidates []literal
		for _, l := range c {
			if s.getVariable(l).assigned == 0 {
				candidates = append(candidates, l)
			}
		}
		if violated == nil || len(candidates) <= len(unassigned) {
			violated, unassigned = c, candidates
		}
	}
	s.unwatched = remaining
	return violated, unassigned
}

func (s *solver) getMaxLevel(c clause) (level int32) {
	for _, l := range c {
		level = max(level, s.getVariable(l).level)
	}
	return level
}

// learnClause resolves conflict until only its first literal is of the current level.
func (s *solver) learnClause(conflict clause) clause {
	learned, openCount := clause{0}, 0
	var marked []*variable
	for index, reason := len(s.trail), conflict; learned[0] == 0; {
		for _, l := range reason {
			v := s.getVariable(l)
			if v.isMarked || v.level == 0 {
				continue
			}
			v.isMarked, marked = true, append(marked, v)
			if v.level == s.level {
				openCount++
			} else {
				learned = append(learned, l)
			}
		}
		index--
		for !s.getVariable(s.trail[index]).isMarked {
			index--
		}
		reason = s.getVariable(s.trail[index]).reason
		openCount--
		if openCount == 0 {
			learned[0] = s.trail[index].negate()
		}
	}
	for _, v := range marked {
		v.isMarked = false
	}
	return learned
}

func (s *solver) addClause(literals ...literal) {
	s.unwatched = append(s.unwatched, append(clause{}, literals...))
}

// satisfyClauses returns false if no order satisfies the clauses. It calls mayContinue
// at each conflict, and leaves clauses unsatisfied if that returns false.
func (s *solver) satisfyClauses(mayContinue func() bool) bool {
	defer s.backtrackTo(0)
	for {
		conflict, unassigned := s.findViolatedClause()
		switch {
		case conflict == nil:
			return true
		case len(unassigned) == 1:
			conflict = s.assignLiteral(unassigned[0], conflict)
		case len(unassigned) > 1:
			s.level++
			cheapest := slices.MinFunc(unassigned, func(a, b literal) int {
				return cmp.Compare(s.getCost(a), s.getCost(b))
			})
			conflict = s.assignLiteral(cheapest, nil)
		}
		for conflict != nil {
			s.backtrackTo(s.getMaxLevel(conflict))
			if s.level == 0 {
				return false
			}
			if !mayContinue() {
				return true
			}
			learned := s.learnClause(conflict)
			s.backtrackTo(s.getMaxLevel(learned[1:]))
			s.unwatched = append(s.unwatched, learned)
			conflict = s.assignLiteral(learned[0], learned)
		}
	}
}
