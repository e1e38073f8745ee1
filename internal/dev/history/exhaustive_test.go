package history

import (
	"math/rand/v2"
	"testing"
	"time"
)

// smallKeys has keys that start with a value, and keys that start as Absent.
var smallKeys = KeyRange{8, 11}

type smallState [4]Value

func newSmallState() (state smallState) {
	for index := range state {
		state[index] = testOptions.GetInitialValue(smallKeys.First + Key(index))
	}
	return state
}

// apply returns the state after operation, and false if one of its reads is wrong.
func (s smallState) apply(operation Operation) (smallState, bool) {
	for _, access := range operation.Accesses {
		value := &s[access.Key-smallKeys.First]
		switch {
		case access.Kind == Write:
			*value = access.Value
		case access.Kind == Read && *value != access.Value, access.Kind == Exists && *value == Absent:
			return s, false
		}
	}
	return s, true
}

// hasSerialOrder tries every order of operations that real time allows.
func hasSerialOrder(operations []Operation) bool {
	type configuration struct {
		appliedBits int
		state       smallState
	}
	isVisited := map[configuration]bool{}
	var extend func(configuration) bool
	extend = func(c configuration) bool {
		if isVisited[c] {
			return false
		}
		isVisited[c] = true
		deadline := never
		for index, operation := range operations {
			if c.appliedBits>>index&1 == 0 && operation.Outcome == Succeeded {
				deadline = min(deadline, operation.Return)
			}
		}
		for index, operation := range operations {
			if c.appliedBits>>index&1 == 1 || operation.Outcome == Failed || operation.Call > deadline {
				continue
			}
			state, isRight := c.state.apply(operation)
			if isRight && extend(configuration{c.appliedBits | 1<<index, state}) {
				return true
			}
		}
		return deadline == never
	}
	return extend(configuration{state: newSmallState()})
}

// historyShape describes small random histories.
type historyShape struct {
	maxKeyCount int
	// patterns are the accesses that an operation can make to one key: r reads, e
	// checks for existence, w writes and d deletes.
	patterns    []string
	hasListings bool
}

func newExistenceCheck(key Key, value Value) Access {
	if value == Absent {
		return newRead(key, Absent)
	}
	return Access{Key: key, Kind: Exists}
}

// drawHistory returns a serial execution with a few defects: reads of an earlier
// state, writes that are dropped, and intervals that miss the operation's instant.
func (s historyShape) drawHistory(random *rand.Rand) (*History, []Operation) {
	history, states := &History{}, []smallState{newSmallState()}
	keyIndexes, maxMargin := random.Perm(len(smallState{}))[:1+random.IntN(s.maxKeyCount)], 1+random.IntN(10)
	operations := make([]Operation, 3+random.IntN(11))
	for index := range operations {
		hasDefect := func() bool { return random.IntN(len(operations)) == 0 }
		moment := index
		if hasDefect() {
			moment += random.IntN(13) - 6
		}
		operation := &operations[index]
		operation.Call = time.Duration(moment - random.IntN(maxMargin))
		operation.Return = time.Duration(moment + random.IntN(maxMargin))
		readValue := func(keyIndex int) Value {
			if random.IntN(len(operations)) < 2 {
				return states[random.IntN(len(states))][keyIndex]
			}
			return states[index][keyIndex]
		}
		states = append(states, states[index])
		if s.hasListings && random.IntN(4) == 0 {
			recordSmallListing(history, operation, readValue)
			continue
		}
		operation.Outcome = []Outcome{Unknown, Unknown, Unknown, Failed, 15: Succeeded}[random.IntN(16)]
		isApplied := operation.Outcome == Succeeded || operation.Outcome == Unknown && random.IntN(3) > 0
		for _, position := range random.Perm(len(keyIndexes))[:1+random.IntN(len(keyIndexes))] {
			keyIndex := keyIndexes[position]
			key, value := smallKeys.First+Key(keyIndex), readValue(keyIndex)
			for _, letter := range s.patterns[random.IntN(len(s.patterns))] {
				access := map[rune]Access{
					'r': newRead(key, value), 'e': newExistenceCheck(key, value),
					'w': newWrite(key, Value(index+2)), 'd': newWrite(key, Absent),
				}[letter]
				operation.Accesses = append(operation.Accesses, access)
				if access.Kind == Write && isApplied && !hasDefect() {
					states[index+1][keyIndex] = access.Value
				}
			}
		}
		history.Record(*operation)
	}
	return history, operations
}

// recordSmallListing records an atomic listing, and gives operation the equivalent accesses.
func recordSmallListing(history *History, operation *Operation, readValue func(keyIndex int) Value) {
	var present []Key
	for keyIndex := range len(smallState{}) {
		access := newExistenceCheck(smallKeys.First+Key(keyIndex), readValue(keyIndex))
		operation.Accesses = append(operation.Accesses, access)
		if access.Kind == Exists {
			present = append(present, access.Key)
		}
	}
	listing := Listing{Call: operation.Call, Return: operation.Return, Covered: smallKeys, IsAtomic: true}
	history.RecordListing(listing, present)
}

func TestTransactionVerdictEqualsExhaustiveSearch(t *testing.T) {
	for name, shape := range map[string]historyShape{
		"conditional deletes": {1, []string{"r", "w", "rw", "rd", "rd"}, false},
		"existence checks":    {1, []string{"r", "e", "w", "d", "rw"}, false},
		"blind writes":        {4, []string{"r", "w"}, false},
		"listings":            {3, []string{"r", "w", "d"}, true},
		"everything":          {4, []string{"r", "r", "e", "w", "d", "rw", "rd", "ew", "ed"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			verdictCounts, errorCounts := map[bool]int{}, map[bool]int{}
			for seed := range uint64(*caseCount) {
				history, operations := shape.drawHistory(rand.New(rand.NewPCG(seed, 4)))
				expected, result := hasSerialOrder(operations), history.Check(testOptions)
				verdictCounts[expected]++
				if (result.Err() == nil) == expected && !result.IsUndecided {
					continue
				}
				errorCounts[expected]++
				if !t.Failed() {
					t.Errorf("seed %d: Check returned %+v, expected correct=%t for %+v",
						seed, result, expected, operations)
				}
			}
			t.Logf("accepted %d of %d wrong histories, rejected %d of %d correct ones",
				errorCounts[false], verdictCounts[false], errorCounts[true], verdictCounts[true])
			if min(verdictCounts[true], verdictCounts[false]) < *caseCount/10 {
				t.Errorf("verdict counts = %v, expected each verdict in a tenth of the cases", verdictCounts)
			}
		})
	}
}
