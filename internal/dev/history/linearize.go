package history

import (
	"cmp"
	"container/heap"
	"slices"
)

// stepHeap has the step with the earliest deadline on top.
type stepHeap []*step

func (h stepHeap) Len() int           { return len(h) }
func (h stepHeap) Less(a, b int) bool { return h[a].high < h[b].high }
func (h stepHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *stepHeap) Push(element any)  { *h = append(*h, element.(*step)) }
func (h *stepHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// sweep orders the steps of a register in one pass over time. Only Absent is
// not unique, so the only choice is which delete serves which step that needs
// an absent key. The sweep places a step no earlier than its deadline forces,
// unless placing it is free, and spends the delete that expires first.
type sweep struct {
	order    []*step
	isAbsent bool
	// available holds the points whose low has passed, by kind.
	available [stepKindCount]stepHeap
}

// linearize sets r.order, or explains why there is no linearization.
func (r *register) linearize() *Violation {
	getDeadline := func(s *step) instant {
		if s.isSpan() {
			// Points that end where the span starts come before it.
			return 2*s.low + 1
		}
		return 2 * s.high
	}
	unavailable := slices.Clone(r.points)
	slices.SortFunc(unavailable, func(a, b *step) int { return cmp.Compare(a.low, b.low) })
	byDeadline := slices.Concat(r.points, r.spans)
	slices.SortFunc(byDeadline, func(a, b *step) int { return cmp.Compare(getDeadline(a), getDeadline(b)) })
	s := sweep{order: make([]*step, 0, len(byDeadline))}
	for _, due := range byDeadline {
		for ; len(unavailable) > 0 && 2*unavailable[0].low <= getDeadline(due); unavailable = unavailable[1:] {
			heap.Push(&s.available[unavailable[0].kind], unavailable[0])
		}
		if s.isAbsent {
			s.placeAll(stepAbsentRead)
		}
		if !due.isPlaced && !s.placeDue(due) {
			return newViolation(NotLinearizable, "stale read or lost write: the %v needs an absent key, but no delete can follow the %v",
				due.firstReturn, s.order[len(s.order)-1].lastCall)
		}
	}
	r.order = s.order
	return nil
}

func (s *sweep) place(next *step) {
	next.isPlaced = true
	s.order = append(s.order, next)
	s.isAbsent = next.kind == stepDelete || next.kind == stepAbsentRead
}

// takeEarliest returns the unplaced available step of kind that expires first.
func (s *sweep) takeEarliest(kind stepKind) *step {
	for len(s.available[kind]) > 0 {
		earliest := heap.Pop(&s.available[kind]).(*step)
		if !earliest.isPlaced {
			return earliest
		}
	}
	return nil
}

func (s *sweep) placeAll(kind stepKind) {
	for next := s.takeEarliest(kind); next != nil; next = s.takeEarliest(kind) {
		s.place(next)
	}
}

// placeWrite places a put or a delete. An absence that it would waste serves a
// waiting create first, and the puts that a delete hides cost nothing.
func (s *sweep) placeWrite(write *step) {
	if s.isAbsent {
		create := s.takeEarliest(stepCreate)
		if create != nil {
			s.place(create)
		}
	}
	if write.kind == stepDelete {
		s.placeAll(stepPut)
	}
	s.place(write)
	if s.isAbsent {
		s.placeAll(stepAbsentRead)
	}
}

func (s *sweep) placeDue(due *step) bool {
	if due.kind == stepPut || due.kind == stepDelete {
		s.placeWrite(due)
		return true
	}
	if !s.isAbsent {
		deletion := s.takeEarliest(stepDelete)
		if deletion == nil {
			return false
		}
		s.placeWrite(deletion)
	}
	if !due.isPlaced {
		s.place(due)
	}
	return true
}
