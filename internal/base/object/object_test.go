package object_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
)

// readValue returns the content of value. Byte i of every block is byte(i).
func readValue(t *testing.T, value object.Value) (data []byte) {
	t.Helper()
	for _, extent := range value {
		if extent.Length <= 0 || extent.IsInline() && int64(len(extent.Data)) != extent.Length {
			t.Fatalf("extent %+v has an invalid length", extent)
		}
		part := make([]byte, extent.Length)
		copy(part, extent.Data)
		for index := 0; extent.IsStored() && index < len(part); index++ {
			part[index] = byte(int(extent.Offset) + index)
		}
		data = append(data, part...)
	}
	return data
}

func resizeBytes(data []byte, size int64) []byte {
	resized := make([]byte, size)
	copy(resized, data)
	return resized
}

func TestValueOperationsMatchByteSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var value object.Value
	var expected []byte
	for step := range 5000 {
		previous, previousBytes := value, expected
		offset, length := random.Int64N(int64(len(expected))+8), 1+random.Int64N(8)
		replacement := object.NewInlineValue(bytes.Repeat([]byte{byte(step)}, int(length)))
		switch random.IntN(100) {
		case 0, 1:
			replacement = object.Value{{Length: length, Block: object.BlockID{Deadline: 1}, Offset: random.Int64N(99)}}
		case 2:
			size := random.Int64N(300)
			value, expected = value.Resize(size), resizeBytes(expected, size)
		}
		value, expected = value.Splice(offset, replacement), resizeBytes(expected, max(int64(len(expected)), offset+length))
		copy(expected[offset:], readValue(t, replacement))
		var decoded object.Value
		if err := codec.Decode(codec.Append(nil, &value), &decoded); err != nil {
			t.Fatal(err)
		}
		start := random.IntN(len(expected))
		for name, pair := range map[string][2][]byte{
			"content":         {readValue(t, value), expected},
			"decoded content": {readValue(t, decoded), expected},
			"input of Splice": {readValue(t, previous), previousBytes},
			"slice":           {readValue(t, value.Slice(int64(start), 20)), expected[start:min(start+20, len(expected))]},
		} {
			if !bytes.Equal(pair[0], pair[1]) {
				t.Fatalf("step %d: %s = %x, expected %x", step, name, pair[0], pair[1])
			}
		}
	}
}

func TestSpliceMergesSmallInlineExtents(t *testing.T) {
	var value object.Value
	for offset := range int64(1000) {
		value = value.Splice(offset, object.NewInlineValue([]byte{1}))
	}
	if len(value) > 16 {
		t.Fatalf("extent count = %d, expected at most 16", len(value))
	}
}

func TestDigestDependsOnContentAndNotOnInlineBoundaries(t *testing.T) {
	whole := object.NewInlineValue([]byte("abcd"))
	if split := slices.Concat(whole.Slice(0, 1), whole.Slice(1, 3)); !bytes.Equal(split.GetDigest(), whole.GetDigest()) {
		t.Fatalf("digest of %+v differs from that of %+v", split, whole)
	}
	block, otherBlock := object.BlockID{Deadline: 1}, object.BlockID{Deadline: 1, Random: 1}
	seen := make(map[string]object.Value)
	for _, value := range []object.Value{
		nil, whole, whole.Slice(0, 3), {{Length: 4}}, {{Length: 4, Block: block}}, {{Length: 4, Block: block, Offset: 1}}, {{Length: 4, Block: otherBlock}},
	} {
		if other, found := seen[string(value.GetDigest())]; found {
			t.Fatalf("values %+v and %+v have the same digest", value, other)
		}
		seen[string(value.GetDigest())] = value
	}
}

// uniformState gives every key the same record.
type uniformState struct{ record *object.Record }

func (uniformState) OwnsKey(string) bool                           { return true }
func (s uniformState) GetRecord(string) *object.Record             { return s.record }
func (uniformState) IsPrefixChanged(string, object.Timestamp) bool { return false }

var (
	storedValue  = object.Value{{Length: 2, Block: object.BlockID{Deadline: 9}}}
	storedRecord = object.Record{Info: object.Info{Version: 1, Size: 2}, Revision: 1, Value: storedValue}
)

func newHintedAdd(digest []byte) object.Transaction {
	return object.Transaction{
		Conditions: []object.Condition{{Kind: object.IfBytes, Key: "key", Number: 1, Data: []byte("1")}},
		Mutations:  []object.Mutation{{Kind: object.Add, Key: "key", Number: 1}},
		Hints:      []object.Hint{{Key: "key", Digest: digest, Data: []byte("41")}},
	}
}

func TestHintAppliesOnlyWithMatchingDigest(t *testing.T) {
	outcome, _ := object.Evaluate(new(newHintedAdd(storedValue.GetDigest())), 2, uniformState{&storedRecord})
	if !slices.Equal(outcome.Results, []object.Result{{Number: 42}}) {
		t.Fatalf("outcome with a valid hint = %+v, expected the count 42", outcome)
	}
	outcome, _ = object.Evaluate(new(newHintedAdd(nil)), 2, uniformState{&storedRecord})
	if outcome.Status != object.StatusStale {
		t.Fatalf("outcome with an outdated hint = %+v, expected StatusStale", outcome)
	}
}

func TestH23RelayoutKeepsVersionAndFailsRevisionCondition(t *testing.T) {
	relayout := object.Mutation{Kind: object.Relayout, Key: "key", Digest: storedValue.GetDigest(), Value: object.Value{{Length: 2, Block: object.BlockID{Deadline: 8}}}}
	_, writes := object.Evaluate(&object.Transaction{Mutations: []object.Mutation{relayout}}, 2, uniformState{&storedRecord})
	conditions := []object.Condition{{Kind: object.IfVersion, Key: "key", Version: 1}, {Kind: object.IfRevision, Key: "key", Version: 1}}
	if outcome, _ := object.Evaluate(&object.Transaction{Conditions: conditions}, 3, uniformState{writes[0].Record}); outcome.Status != object.StatusStale {
		t.Fatalf("outcome after a relayout = %+v, expected StatusStale", outcome)
	}
}

func FuzzTransaction(f *testing.F) { codectest.FuzzMessage(f, newHintedAdd([]byte{1})) }
func FuzzRecord(f *testing.F)      { codectest.FuzzMessage(f, storedRecord) }

// FuzzEvaluate checks that a valid transaction writes only records that decode again.
func FuzzEvaluate(f *testing.F) {
	f.Add(codec.Append(nil, new(newHintedAdd(storedValue.GetDigest()))))
	for kind := range object.Relayout + 1 {
		f.Add(codec.Append(nil, &object.Transaction{Mutations: []object.Mutation{{Kind: kind, Key: "a/b", Number: 1, Value: storedValue}, {Kind: object.Truncate, Key: "a/b", Number: 1}}}))
	}
	f.Add(codec.Append(nil, &object.Transaction{Mutations: []object.Mutation{
		{Key: "a", Value: object.Value{{Length: 4, Block: object.BlockID{Deadline: 9}, Offset: object.MaxObjectSize}}},
		{Kind: object.Patch, Key: "a", Value: storedValue},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var transaction object.Transaction
		if codec.Decode(data, &transaction) != nil || transaction.Validate() != nil {
			return
		}
		for _, record := range []*object.Record{nil, &storedRecord} {
			_, writes := object.Evaluate(&transaction, 2, uniformState{record})
			for _, write := range writes {
				if err := codec.Decode(codec.Append(nil, &write), new(object.KeyedRecord)); err != nil {
					t.Fatalf("Decode(%+v) = %v", write.Record, err)
				}
			}
		}
	})
}
