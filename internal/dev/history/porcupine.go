package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// maxSearchLength is the longest reduced history that Porcupine searches
	// without help. Its time is exponential in the concurrent writes.
	maxSearchLength = 10
	// maxPieceLength bounds one call of Porcupine, whose memory is quadratic.
	maxPieceLength = 256
)

// registerCall is the input of one operation in Porcupine's model.
type registerCall struct {
	reads, writes     bool
	expected, written Value
}

func newRegisterModel(initialValue Value) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initialValue },
		Step: func(state, input, _ any) (bool, any) {
			call := input.(registerCall)
			if call.reads && state.(Value) != call.expected {
				return false, state
			}
			if call.writes {
				return true, call.written
			}
			return true, state
		},
	}
}

// getReducedHistory returns the operations that bound each value's lifetime, in
// the order of the linearization. The other reads lie between those bounds.
func (r *register) getReducedHistory() []porcupine.Operation {
	operations := make([]porcupine.Operation, 0, 2*len(r.order))
	add := func(entry, previousRead *Entry) {
		call := registerCall{reads: entry.Kind == Read, writes: entry.Kind == Write, expected: entry.Value, written: entry.Value}
		if previousRead != nil {
			call.reads, call.expected = true, previousRead.Value
		}
		operations = append(operations, porcupine.Operation{Input: call, Call: int64(entry.getCall()), Return: int64(entry.getReturn())})
	}
	for _, s := range r.order {
		if s.head == nil {
			add(s.lastCall, nil)
		}
		for version := s.head; version != nil; version = version.next {
			add(version.write, version.previousRead)
			if version.firstReturn != version.write {
				add(version.firstReturn, nil)
			}
			if version.lastCall != version.write && version.lastCall != version.firstReturn {
				add(version.lastCall, nil)
			}
		}
	}
	return operations
}

// verifyWithPorcupine has Porcupine confirm that the register is linearizable,
// so that a defect in the sweep cannot accept a wrong history. A long history
// is first narrowed to the sweep's order and cut into pieces. That is sound: a
// linearization within narrower intervals is one within the real intervals.
func (r *register) verifyWithPorcupine(timeout time.Duration) *Violation {
	operations := r.getReducedHistory()
	if len(operations) > maxSearchLength {
		moment := operations[0].Call
		for index := range operations {
			moment = max(moment, operations[index].Call)
			if moment > operations[index].Return {
				return newViolation(NotLinearizable, "operation %d of the proposed order contradicts real time", index)
			}
			operations[index].Call, operations[index].Return = int64(2*index), int64(2*index+1)
		}
	}
	state := Absent
	for piece := range slices.Chunk(operations, maxPieceLength) {
		switch porcupine.CheckOperationsTimeout(newRegisterModel(state), piece, max(timeout, time.Nanosecond)) {
		case porcupine.Illegal:
			return newViolation(NotLinearizable, "Porcupine found no linearization")
		case porcupine.Unknown:
			return newViolation(CheckerTimeout, "Porcupine did not finish within timeout=%v", timeout)
		}
		state = piece[len(piece)-1].Input.(registerCall).written
	}
	return nil
}
