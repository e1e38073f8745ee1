package history

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

var caseCount = flag.Int("cases", 5000, "number of random histories to compare with Porcupine")

// simulation describes a serial execution whose operations get random intervals.
type simulation struct {
	operationCount, maxKeysPerOperation int
	// maxMargin bounds how far, in operations, an interval extends each way.
	maxMargin, writePercent int
	drawKey                 func() Key
}

func (s simulation) run(random *rand.Rand, emit func(Operation)) {
	state := map[Key]Value{}
	for index := range s.operationCount {
		operation := newOperation(time.Duration(index-random.IntN(s.maxMargin)), time.Duration(index+random.IntN(s.maxMargin)))
		isWrite := random.IntN(100) < s.writePercent
		if isWrite && random.IntN(8) == 0 {
			operation.Outcome = Unknown
		}
		isApplied := operation.Outcome == Succeeded || random.IntN(2) == 0
		for range 1 + random.IntN(s.maxKeysPerOperation) {
			key := s.drawKey()
			if slices.ContainsFunc(operation.Accesses, func(access Access) bool { return access.Key == key }) {
				continue
			}
			value, isWritten := state[key]
			if !isWritten {
				value = testOptions.GetInitialValue(key)
			}
			choice, written := random.IntN(3), Value(index+2)
			if !isWrite || choice == 0 {
				operation.Accesses = append(operation.Accesses, newRead(key, value))
			} else if choice == 1 {
				written = Absent
			}
			if isWrite && (len(operation.Accesses) < 2 || random.IntN(4) > 0) {
				operation.Accesses = append(operation.Accesses, newWrite(key, written))
				if isApplied {
					state[key] = written
				}
			}
		}
		emit(operation)
	}
}

// isLinearizableBySearch has Porcupine search the unreduced history of one key.
// An operation with an unknown outcome does nothing where its read fails.
func isLinearizableBySearch(key Key, operations []Operation) bool {
	var history []porcupine.Operation
	for _, operation := range operations {
		if operation.Outcome == Unknown {
			operation.Return = never
		}
		history = append(history, porcupine.Operation{Input: operation, Call: int64(2 * operation.Call), Return: int64(2*operation.Return + 1)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return testOptions.GetInitialValue(key) },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(Operation)
			for _, access := range operation.Accesses {
				if access.Kind == Write {
					state = access.Value
				} else if state != access.Value {
					return operation.Outcome == Unknown, state
				}
			}
			return true, state
		},
	}, history)
}

func TestVerdictEqualsExhaustiveSearch(t *testing.T) {
	verdictCounts := map[bool]int{}
	for seed := range uint64(*caseCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		key := Key(20 * (seed % 2))
		var operations []Operation
		simulation{4 + random.IntN(14), 1, 1 + random.IntN(5), 60, func() Key { return key }}.run(random, func(operation Operation) {
			// Only applied operations may report a read of an unknown write's value.
			if operation.Outcome == Succeeded || len(operation.Accesses) == 1 {
				operations = append(operations, operation)
			}
		})
		for count := random.IntN(3); count > 0 && len(operations) > 0; count-- {
			operation, shift := &operations[random.IntN(len(operations))], time.Duration(random.IntN(13)-6)
			operation.Call, operation.Return = operation.Call+shift, operation.Return+shift
		}
		expected := isLinearizableBySearch(key, operations)
		if err := newHistory(operations...).Check(testOptions).Err(); (err == nil) != expected {
			t.Fatalf("seed %d: Check returned %v, expected linearizable=%t for %+v", seed, err, expected, operations)
		}
		verdictCounts[expected]++
	}
	if min(verdictCounts[true], verdictCounts[false]) < *caseCount/5 {
		t.Errorf("verdict counts = %v, expected each verdict in a fifth of the cases", verdictCounts)
	}
}

func TestSerialExecutionsPass(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		history, keyCount := &History{}, 1+random.IntN(40)
		simulation{2000, 1 + random.IntN(4), 1 + random.IntN(1<<random.IntN(10)), random.IntN(100), func() Key {
			return Key(8 + random.IntN(keyCount))
		}}.run(random, history.Record)
		if err := history.Check(testOptions).Err(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// BenchmarkCheck checks b.N operations on Zipf keys, about 20,000 of them
// concurrent, with deletes, transactions and unknown outcomes.
func BenchmarkCheck(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 3))
	history, zipf := &History{}, rand.NewZipf(random, 1.01, 1, 500_000)
	simulation{b.N, 2, 20_000, 8, func() Key { return Key(zipf.Uint64()) }}.run(random, history.Record)
	b.ResetTimer()
	if err := history.Check(testOptions).Err(); err != nil {
		b.Fatal(err)
	}
}
