package history

import (
	"encoding/binary"
	"testing"
	"time"
)

const initial Value = 1

// testOptions makes keys 0 to 9 start with the value initial.
var testOptions = Options{InitialKeys: []KeyRange{{0, 9}}, InitialValue: initial}

func newRead(key Key, value Value) Access  { return Access{Key: key, Kind: Read, Value: value} }
func newWrite(key Key, value Value) Access { return Access{Key: key, Kind: Write, Value: value} }

func newOperation(callTime, returnTime time.Duration, accesses ...Access) Operation {
	return Operation{Call: callTime, Return: returnTime, Accesses: accesses}
}

func setOutcome(outcome Outcome, operation Operation) Operation {
	operation.Outcome = outcome
	return operation
}

func newHistory(operations ...Operation) *History {
	history := &History{}
	for _, operation := range operations {
		history.Record(operation)
	}
	return history
}

// assertVerdict checks that the first violation has kind expected, which is
// empty for a correct history.
func assertVerdict(t *testing.T, name string, history *History, expected ViolationKind) {
	t.Helper()
	result := history.Check(testOptions)
	var actual ViolationKind
	if result.ViolationCount > 0 {
		actual = result.Examples[0].Kind
	}
	if actual != expected {
		t.Errorf("%s: violation = %q, expected %q: %v", name, actual, expected, result.Err())
	}
}

func TestCheckVerdicts(t *testing.T) {
	op, read, write := newOperation, newRead, newWrite
	for _, testCase := range []struct {
		name       string
		expected   ViolationKind
		operations []Operation
	}{
		{"concurrent reads see either value", "", []Operation{op(0, 10, write(0, 2)), op(1, 4, read(0, 2)), op(3, 6, read(0, initial))}},
		{"touching operations are concurrent", "", []Operation{op(0, 5, write(0, 2)), op(5, 6, read(0, initial))}},
		{"rename", "", []Operation{op(0, 5, read(0, initial), write(0, Absent), write(20, 2)), op(1, 2, read(0, initial), read(1, initial)), op(6, 7, read(0, Absent))}},
		{"file is renamed twice", DependencyCycle, []Operation{
			op(0, 5, read(0, initial), write(0, Absent), write(20, 2)), op(0, 5, read(0, initial), write(0, Absent), write(21, 3)),
		}},
		{"snapshot sees both names of a rename", DependencyCycle, []Operation{
			op(0, 5, read(0, initial), write(0, Absent), write(20, 2)), op(1, 4, read(0, initial), read(20, 2)),
		}},
		{"stale read", NotLinearizable, []Operation{op(0, 5, write(0, 2)), op(6, 7, read(0, initial))}},
		{"read goes back during a write", NotLinearizable, []Operation{op(0, 10, write(0, 2)), op(1, 2, read(0, 2)), op(3, 4, read(0, initial))}},
		{"lost create", NotLinearizable, []Operation{op(0, 5, write(20, 2)), op(100, 101, read(20, Absent))}},
		{"lost preloaded key", NotLinearizable, []Operation{op(100, 101, read(0, Absent))}},
		{"lost update", NotLinearizable, []Operation{op(0, 5, read(0, initial), write(0, 2)), op(0, 5, read(0, initial), write(0, 3))}},
		{"double apply", NotLinearizable, []Operation{
			setOutcome(Unknown, op(0, 1, write(0, 2))), op(2, 3, read(0, 2)), op(4, 5, write(0, 3)), op(6, 7, read(0, 2))}},
		{"double apply of a delete", NotLinearizable, []Operation{
			setOutcome(Unknown, op(0, 1, write(0, Absent))), op(2, 3, read(0, Absent)), op(4, 5, write(0, 3)), op(6, 7, read(0, Absent))}},
		{"deleted key returns", NotLinearizable, []Operation{op(0, 1, write(0, Absent)), op(2, 3, read(0, initial))}},
		{"unknown write applies late", "", []Operation{setOutcome(Unknown, op(0, 1, write(0, 2))), op(2, 3, read(0, initial)), op(4, 5, read(0, 2))}},
		{"failed write is seen", UncommittedValue, []Operation{setOutcome(Failed, op(0, 1, write(0, 2))), op(2, 3, read(0, 2))}},
		{"value from nowhere", UncommittedValue, []Operation{op(2, 3, read(0, 7))}},
		{"value from the future", UncommittedValue, []Operation{op(2, 3, read(0, 7)), op(4, 5, write(0, 7))}},
		{"repeated value", InvalidHistory, []Operation{op(0, 1, write(0, 7)), op(4, 5, write(0, 7))}},
		{"write skew", DependencyCycle, []Operation{
			op(0, 5, read(0, initial), read(1, initial), write(0, 2)), op(0, 5, read(0, initial), read(1, initial), write(1, 3))}},
		{"write skew on absent keys", DependencyCycle, []Operation{op(0, 5, read(20, Absent), write(21, 2)), op(0, 5, read(21, Absent), write(20, 3))}},
		{"fractured read", DependencyCycle, []Operation{op(0, 9, write(0, 2), write(1, 2)), op(1, 8, read(0, 2), read(1, initial))}},
		{"transaction visible key by key", DependencyCycle, []Operation{op(0, 9, write(0, 2), write(1, 2)), op(1, 2, read(0, 2)), op(3, 4, read(1, initial))}},
		{"long fork", DependencyCycle, []Operation{
			op(0, 9, write(0, 2)), op(0, 9, write(1, 3)), op(0, 9, read(0, 2), read(1, initial)), op(0, 9, read(0, initial), read(1, 3))}},
		{"causal reverse", DependencyCycle, []Operation{op(1, 2, write(0, 2)), op(3, 4, write(1, 3)), op(0, 9, read(0, initial), read(1, 3))}},
		{"blind writes in opposite orders", DependencyCycle, []Operation{
			op(0, 5, write(0, 2), write(1, 2)), op(0, 5, write(0, 3), write(1, 3)), op(6, 7, read(0, 2)), op(6, 7, read(1, 3))}},
		{"unknown transaction applies in part", NotLinearizable, []Operation{
			setOutcome(Unknown, op(0, 1, write(0, 2), write(20, 2))), op(2, 3, read(0, 2)), op(4, 5, read(20, Absent))}},
	} {
		assertVerdict(t, testCase.name, newHistory(testCase.operations...), testCase.expected)
	}
}

func TestListingVerdicts(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		expected ViolationKind
		keys     []Key
	}{
		{"without concurrent creates", "", []Key{7, 9, 10}},
		{"with concurrent creates", "", []Key{7, 9, 10, 11, 12}},
		{"second create without the first", DependencyCycle, []Key{7, 9, 10, 12}},
		{"misses a preloaded key", WrongListing, []Key{9, 10}},
		{"misses a created key", NotLinearizable, []Key{7, 9}},
		{"has a deleted key", NotLinearizable, []Key{7, 8, 9, 10}},
		{"has a future key", UncommittedValue, []Key{7, 9, 10, 13}},
		{"has a recreated and deleted key", NotLinearizable, []Key{7, 9, 10, 14}},
		{"has a key that nobody wrote", WrongListing, []Key{7, 9, 10, 30}},
		{"repeats a key", WrongListing, []Key{7, 9, 9, 10}},
	} {
		history := newHistory(
			newOperation(0, 1, newWrite(8, Absent)), newOperation(0, 1, newWrite(10, 2)),
			newOperation(11, 12, newWrite(11, 2)), newOperation(13, 14, newWrite(12, 2)), newOperation(21, 22, newWrite(13, 2)),
			newOperation(0, 1, newWrite(14, 2)), newOperation(2, 3, newWrite(14, 3)), newOperation(4, 5, newWrite(14, Absent)))
		history.RecordListing(Listing{Call: 10, Return: 20, Covered: KeyRange{7, 99}, IsAtomic: true}, testCase.keys)
		assertVerdict(t, testCase.name, history, testCase.expected)
	}
}

func TestSeatMapVerdicts(t *testing.T) {
	const seat = 70
	newTake := func(token Value) Operation {
		return newOperation(15, 25, Access{Seat: seat, Kind: Read}, Access{Seat: seat, Kind: Write, Value: token})
	}
	for _, testCase := range []struct {
		name     string
		expected ViolationKind
		takes    []Operation
		// tokens holds what the reads at times 0, 10, 20, ... saw in the seat.
		tokens []uint32
	}{
		{"seen in time", "", []Operation{newTake(5)}, []uint32{0, 0, 0, 5, 5}},
		{"seen late", NotLinearizable, []Operation{newTake(5)}, []uint32{0, 0, 0, 0, 5}},
		{"never seen", NotLinearizable, []Operation{newTake(5)}, []uint32{0, 0, 0, 0, 0}},
		{"lost later", NotLinearizable, []Operation{newTake(5)}, []uint32{0, 0, 5, 5, 0}},
		{"seen early", UncommittedValue, []Operation{newTake(5)}, []uint32{0, 5, 5, 5, 5}},
		{"corrupt seat", UncommittedValue, nil, []uint32{0, 9, 0}},
		{"sold twice", NotLinearizable, []Operation{newTake(5), newTake(6)}, nil},
	} {
		history := newHistory(testCase.takes...)
		for index, token := range testCase.tokens {
			tokens := make([]byte, 100*tokenSize)
			binary.LittleEndian.PutUint32(tokens[(seat-1)*tokenSize:], token)
			history.RecordSeatMap(0, 0, time.Duration(10*index), time.Duration(10*index+1), tokens)
		}
		assertVerdict(t, testCase.name, history, testCase.expected)
	}
}

func TestMergeConvertsClocks(t *testing.T) {
	for clockError, expected := range map[time.Duration]ViolationKind{1: NotLinearizable, 5: ""} {
		history := newHistory(newOperation(0, 5, newWrite(0, 2), newWrite(1, 2)))
		history.Merge(newHistory(newOperation(1010, 1011, newRead(0, initial), newRead(1, initial))).Export(), -1000, clockError)
		assertVerdict(t, "clock error "+clockError.String(), history, expected)
	}
}

func TestTimeoutIsAViolation(t *testing.T) {
	result := newHistory(newOperation(0, 1, newWrite(0, 2))).Check(Options{Timeout: time.Nanosecond})
	if result.ViolationCount != 1 || result.Examples[0].Kind != CheckerTimeout {
		t.Errorf("result = %+v, expected one %s", result, CheckerTimeout)
	}
}
