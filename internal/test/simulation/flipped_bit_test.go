package simulation

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/executor"
)

// findBytes returns the first occurrence of pattern in the byte slices that the exported fields of value lead to, or nil.
func findBytes(value reflect.Value, pattern []byte) (found []byte) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		return findBytes(value.Elem(), pattern)
	case kind == reflect.Struct:
		for index := 0; index < value.NumField() && found == nil; index++ {
			if value.Type().Field(index).IsExported() {
				found = findBytes(value.Field(index), pattern)
			}
		}
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		if offset := bytes.Index(value.Bytes(), pattern); offset >= 0 {
			return value.Bytes()[offset:]
		}
	case kind == reflect.Slice:
		for index := 0; index < value.Len() && found == nil; index++ {
			found = findBytes(value.Index(index), pattern)
		}
	}
	return found
}

// A bit of one write flips in the memory of its coordinator, its leader, a voter, a relay or an executor.
func TestFlippedBitOnTheWayToTheExecutorsChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for _, isSender := range []bool{true, false} {
		for _, messageNumber := range []int{1, 2, 3, 5, 8} {
			t.Run(fmt.Sprint("isSender=", isSender, ",message=", messageNumber), func(t *testing.T) {
				runScenario(t, 1, 4, nil, func(s scenario) { s.writeWithFlippedBit(isSender, messageNumber) })
			})
		}
	}
}

func (s scenario) writeWithFlippedBit(isSender bool, messageNumber int) {
	pattern, remaining := []byte("price=100"), messageNumber
	flipBit := func(n *node, memory any) {
		if found := findBytes(reflect.ValueOf(memory), pattern); found != nil {
			if remaining--; remaining == 0 {
				found[len(pattern)-1] ^= 1
				n.mayDiverge, n.isRolledBack = true, true
			}
		}
	}
	if isSender {
		s.network.inspectMessage = flipBit
	} else {
		s.network.inspectPayload = flipBit
	}
	writer := s.getExecutorNode(0)
	write := s.newTransaction(writer.process, []int{0}, nil)
	expected := slices.Concat(write.Mutations[0].Value[0].Data[:8], pattern)
	write.Mutations[0].Value = object.NewInlineValue(slices.Clone(expected))
	s.retryTransaction(writer.process, write)
	readCount := 0
	for range 20 {
		s.runFor(200 * time.Millisecond)
		for _, n := range s.nodes {
			if n.process == nil {
				continue
			}
			s.readKey(n.process, 0, executor.Latest, func(record *object.Record) {
				if record != nil {
					readCount++
					s.require(bytes.Equal(record.Value[0].Data, expected), "%s read %q, expected %q", n.Name, record.Value[0].Data, expected)
				}
			})
		}
	}
	s.require(remaining <= 0, "only %d messages held the write", messageNumber-remaining)
	s.require(write.outcome != nil && readCount > 0, "the write has outcome %v and was read %d times", write.outcome, readCount)
	s.waitUntilHealed()
}
