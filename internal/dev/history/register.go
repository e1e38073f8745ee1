package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// instant orders calls and returns. A call sorts before a return with the same
// time, so operations that touch are concurrent.
type instant int64

func (e *Entry) getCall() instant   { return instant(2 * e.Call) }
func (e *Entry) getReturn() instant { return instant(2*e.Return + 1) }

// version is one value of a register, with the accesses that bound its lifetime.
type version struct {
	write *Entry
	// firstReturn and lastCall are among the write and the reads of the value.
	firstReturn, lastCall *Entry
	// previousRead is the read that the writing operation made of the register.
	previousRead *Entry
	// next is the version that a read-modify-write derived from this one.
	next *version
	// isChained says that the version is part of a chain.
	isChained bool
	// transactionReads are the reads by operations that delete the register or access another.
	transactionReads []*Entry
	// deletingRead is one of them whose operation also deletes the register.
	deletingRead *Entry
}

// stepKind is the effect of a step on a register.
type stepKind uint8

const (
	// stepPut is a blind write and the read-modify-writes that follow from it.
	// They are adjacent in every linearization, so they move as one.
	stepPut stepKind = iota
	// stepCreate is a stepPut whose first write requires the key to be absent.
	stepCreate
	stepDelete
	stepAbsentRead
	stepKindCount
)

// step is a unit of linearization. If its firstReturn precedes its lastCall it
// is a span, which occupies all of [low, high]. Otherwise it needs one instant
// in [low, high]. These are the forward and backward zones of Gibbons and Korach.
type step struct {
	kind                  stepKind
	firstReturn, lastCall *Entry
	// head is the first version of a stepPut or stepCreate.
	head      *version
	low, high instant
	isPlaced  bool
}

func (s *step) isSpan() bool { return s.firstReturn.getReturn() < s.lastCall.getCall() }

// register is the reduced history of one key or seat.
type register struct {
	entries []Entry
	// spans are sorted and disjoint. No point lies inside a span.
	spans, points []*step
	// order is the linearization of spans and points.
	order []*step
	// hasDelete says that Absent is not a unique value.
	hasDelete bool
}

// newRegister groups entries into steps, and checks the order within each step.
func newRegister(entries []Entry, initialValue Value) (*register, *Violation) {
	r := &register{entries: entries}
	initial := &Entry{Call: -never, Return: -never, Kind: Write, Value: initialValue, Key: entries[0].Key, Seat: entries[0].Seat}
	versions, violation := r.collectVersions(initial)
	if violation != nil {
		return nil, violation
	}
	byValue := make(map[Value]*version, len(versions))
	for _, version := range versions {
		if byValue[version.write.Value] != nil {
			return nil, newViolation(InvalidHistory, "%v repeats the value of another write", version.write)
		}
		byValue[version.write.Value] = version
	}
	violation = r.attachReads(byValue)
	if violation != nil {
		return nil, violation
	}
	var heads []*version
	for _, version := range versions {
		if version.previousRead == nil || byValue[version.previousRead.Value] == nil {
			heads = append(heads, version)
		} else if previous := byValue[version.previousRead.Value]; previous.next != nil {
			return nil, newViolation(NotLinearizable, "lost update: both the %v and the %v replaced value %d", previous.next.write, version.write, previous.write.Value)
		} else {
			previous.next = version
		}
	}
	for _, head := range heads {
		violation := r.addChain(head)
		if violation != nil {
			return nil, violation
		}
	}
	for _, version := range versions {
		if !version.isChained {
			return nil, newViolation(NotLinearizable, "the %v derives from its own value", version.write)
		}
	}
	return r, r.separateSteps()
}

// collectVersions returns the committed values, and makes a step of each delete.
func (r *register) collectVersions(initial *Entry) (versions []*version, _ *Violation) {
	for index := range r.entries {
		switch entry := &r.entries[index]; {
		case entry.Return < entry.Call:
			return nil, newViolation(InvalidHistory, "the %v returns before its call", entry)
		case entry.Kind != Write || entry.Outcome == Failed:
		case entry.Value == Absent:
			r.hasDelete = true
			r.addStep(&step{kind: stepDelete, firstReturn: entry, lastCall: entry})
		case entry.Outcome == Succeeded:
			version := &version{write: entry, firstReturn: entry, lastCall: entry}
			if r.isModifiedRead(index - 1) {
				version.previousRead = &r.entries[index-1]
			}
			versions = append(versions, version)
		}
	}
	if initial.Value == Absent && r.hasDelete {
		r.addStep(&step{kind: stepDelete, firstReturn: initial, lastCall: initial})
		return versions, nil
	}
	return append(versions, &version{write: initial, firstReturn: initial, lastCall: initial}), nil
}

// isModifiedRead reports whether entry index is the read of a read-modify-write
// that stores a value. The sweep takes a delete as blind, and the search checks its condition.
func (r *register) isModifiedRead(index int) bool {
	return r.isFollowedByWrite(index) && r.entries[index+1].Value != Absent
}

// isFollowedByWrite reports whether entry index is a read whose operation also writes the register.
func (r *register) isFollowedByWrite(index int) bool {
	if index < 0 || index+1 >= len(r.entries) {
		return false
	}
	read, write := &r.entries[index], &r.entries[index+1]
	return read.Group != 0 && read.Group == write.Group && read.Kind == Read && write.Kind == Write
}

func (r *register) attachReads(versions map[Value]*version) *Violation {
	for index := range r.entries {
		read := &r.entries[index]
		if read.Kind != Read || read.Outcome != Succeeded {
			continue
		}
		version := versions[read.Value]
		switch {
		case version == nil && (read.Value != Absent || !r.hasDelete):
			return r.explainUnwrittenValue(read)
		case version != nil && read.Return < version.write.Call:
			return newViolation(UncommittedValue, "the %v returned before the %v", read, version.write)
		case r.isModifiedRead(index):
		case version == nil:
			r.addStep(&step{kind: stepAbsentRead, firstReturn: read, lastCall: read})
		default:
			if read.Return < version.firstReturn.Return {
				version.firstReturn = read
			}
			if read.Call > version.lastCall.Call {
				version.lastCall = read
			}
			if read.Group != 0 {
				version.transactionReads = append(version.transactionReads, read)
				if r.isFollowedByWrite(index) {
					version.deletingRead = read
				}
			}
		}
	}
	return nil
}

func (r *register) explainUnwrittenValue(read *Entry) *Violation {
	if read.Value == Absent {
		return newViolation(NotLinearizable, "lost write: the %v, but the key was never deleted", read)
	}
	for index := range r.entries {
		if write := &r.entries[index]; write.Kind == Write && write.Value == read.Value {
			return newViolation(UncommittedValue, "the %v saw the %v, which failed", read, write)
		}
	}
	return newViolation(UncommittedValue, "the %v saw a value that nobody wrote", read)
}

func (r *register) addChain(head *version) *Violation {
	chain := &step{kind: stepPut, head: head, firstReturn: head.firstReturn, lastCall: head.lastCall}
	if head.previousRead != nil {
		chain.kind = stepCreate
	}
	for version := head; version != nil; version = version.next {
		if version != head && version.firstReturn.Return < chain.lastCall.Call {
			return newViolation(NotLinearizable, "stale read: the %v came after the %v, which derives from it", chain.lastCall, version.firstReturn)
		}
		version.isChained = true
		if version.firstReturn.Return < chain.firstReturn.Return {
			chain.firstReturn = version.firstReturn
		}
		if version.lastCall.Call > chain.lastCall.Call {
			chain.lastCall = version.lastCall
		}
	}
	r.addStep(chain)
	return nil
}

func (r *register) addStep(s *step) {
	s.low, s.high = s.lastCall.getCall(), s.firstReturn.getReturn()
	if s.isSpan() {
		s.low, s.high = s.high, s.low
		r.spans = append(r.spans, s)
	} else {
		r.points = append(r.points, s)
	}
}

// separateSteps checks that spans are disjoint, and moves both ends of each
// point out of the spans.
func (r *register) separateSteps() *Violation {
	explain := func(span, other *step) *Violation {
		return newViolation(NotLinearizable, "stale read or lost write: the %v precedes the %v, and the %v precedes the %v",
			span.firstReturn, other.lastCall, other.firstReturn, span.lastCall)
	}
	slices.SortFunc(r.spans, func(a, b *step) int { return cmp.Compare(a.low, b.low) })
	for index := 1; index < len(r.spans); index++ {
		if r.spans[index].low < r.spans[index-1].high {
			return explain(r.spans[index-1], r.spans[index])
		}
	}
	for _, point := range r.points {
		if span := r.findSpan(point.low); span != nil {
			point.low = span.high
			if point.low > point.high {
				return explain(span, point)
			}
		}
		if span := r.findSpan(point.high); span != nil {
			point.high = span.low
		}
	}
	return nil
}

// findSpan returns the span that has moment strictly inside it, or nil.
func (r *register) findSpan(moment instant) *step {
	index := sort.Search(len(r.spans), func(index int) bool { return r.spans[index].high > moment })
	if index < len(r.spans) && r.spans[index].low < moment {
		return r.spans[index]
	}
	return nil
}

// checkExistence checks that for each Exists some write began before it ended,
// and was not certainly deleted before it began.
func (r *register) checkExistence() *Violation {
	if !slices.ContainsFunc(r.entries, func(entry Entry) bool { return entry.Kind == Exists }) {
		return nil
	}
	var creations, absences prefixMaximum
	for _, s := range r.order {
		if s.head == nil {
			absences.add(s.firstReturn.Return, s.lastCall.Call)
		}
		for version := s.head; version != nil; version = version.next {
			if version.write.Value != Absent {
				creations.add(version.write.Call, version.firstReturn.Return)
			}
		}
	}
	for _, entry := range r.entries {
		if entry.Kind == Write && entry.Outcome == Unknown && entry.Value != Absent {
			creations.add(entry.Call, never)
		}
	}
	creations.build()
	absences.build()
	for index := range r.entries {
		if entry := &r.entries[index]; entry.Kind == Exists && entry.Outcome == Succeeded {
			createdAt, isCreated := creations.getMaximumBelow(entry.Return + 1)
			if absentAt, wasAbsent := absences.getMaximumBelow(entry.Call); !isCreated || wasAbsent && createdAt < absentAt {
				return newViolation(NotLinearizable, "the %v saw a key that did not exist", entry)
			}
		}
	}
	return nil
}

// prefixMaximum finds the largest value among the pairs with a key below a bound.
type prefixMaximum []struct{ key, value time.Duration }

func (p *prefixMaximum) add(key, value time.Duration) {
	*p = append(*p, struct{ key, value time.Duration }{key, value})
}

func (p prefixMaximum) build() {
	sort.Slice(p, func(a, b int) bool { return p[a].key < p[b].key })
	for index := 1; index < len(p); index++ {
		p[index].value = max(p[index].value, p[index-1].value)
	}
}

func (p prefixMaximum) getMaximumBelow(bound time.Duration) (time.Duration, bool) {
	count := sort.Search(len(p), func(index int) bool { return p[index].key >= bound })
	if count == 0 {
		return 0, false
	}
	return p[count-1].value, true
}
