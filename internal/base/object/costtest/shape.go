// Package costtest describes expensive transactions and the states that they meet, for
// the search in the executor's tests and for tools/costbench.
package costtest

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
)

// Types lists the types of request.
var Types = []string{
	"put", "delete", "patch", "append", "truncate", "add", "attributes", "copy", "relayout", "version", "bytes", "prefix",
}

// Content describes an object or a value. Its extents alternate between bytes and holes.
type Content struct {
	ExtentCount, ExtentLength, AttributeCount int
}

// Shape is a transaction of Count operations of Type on KeyCount keys.
type Shape struct {
	Type             string
	Count, KeyCount  int
	KeyLength, Depth int
	// Value is what each operation carries, and State what each key holds before.
	Value, State Content
	// IsStateInline says that State has not been destaged.
	IsStateInline bool
}

//go:embed worst.json
var worstShapes []byte

// LoadWorstShapes returns the shape of each type with the most work per cost that the search has found.
func LoadWorstShapes() (shapes []Shape, err error) {
	err = json.Unmarshal(worstShapes, &shapes)
	return shapes, err
}

var (
	tinyContent      = Content{ExtentCount: 1, ExtentLength: 8}
	blockContent     = Content{ExtentCount: 1, ExtentLength: 4 << 20}
	attributeContent = Content{ExtentCount: 1, ExtentLength: 8, AttributeCount: 2}
	fullContent      = Content{ExtentCount: 1 << 17, ExtentLength: 8, AttributeCount: object.MaxAttributeCount}
	// LargestShapes are near the limits of admission, whereas the search maximizes work per cost.
	LargestShapes = []Shape{
		{Type: "put", Count: 1, KeyCount: 1, KeyLength: 4096, Depth: 256, Value: tinyContent, State: tinyContent},
		{Type: "put", Count: 12, KeyCount: 12, KeyLength: 4096, Depth: 256, Value: tinyContent, State: tinyContent},
		{Type: "put", Count: 32768, KeyCount: 32768, KeyLength: 128, Depth: 2, Value: tinyContent, State: tinyContent},
		// These two are the largest that run concurrently, and that are not paced by their lag.
		{Type: "put", Count: 900, KeyCount: 900, KeyLength: 250, Depth: 1, Value: tinyContent, State: tinyContent},
		{Type: "put", Count: 3500, KeyCount: 3500, KeyLength: 250, Depth: 1, Value: tinyContent, State: tinyContent},
		{Type: "patch", Count: 32768, KeyCount: 1, KeyLength: 16, Depth: 1, Value: tinyContent, State: blockContent},
		{Type: "bytes", Count: 32768, KeyCount: 1, KeyLength: 16, Depth: 1, Value: tinyContent, State: blockContent},
		{Type: "attributes", Count: 8192, KeyCount: 1, KeyLength: 16, Depth: 1, Value: attributeContent, State: fullContent},
		{Type: "copy", Count: 2, KeyCount: 1, KeyLength: 16, Depth: 1, Value: tinyContent, State: fullContent},
	}
)

// These bound the state of one shape, so that it is quick to build.
const maxStateExtentCount, maxStateSize, maxStateAttributeCount = object.MaxExtentCount * 3 / 4, 8 << 20, 1 << 15

// Mutate returns the shape with some parameters redrawn, and with at most maxCount operations.
func (s Shape) Mutate(random *rand.Rand, maxCount int) Shape {
	parameters := []struct {
		value       *int
		maxExponent int
	}{
		{&s.Count, 15}, {&s.KeyCount, 15}, {&s.KeyLength, 12}, {&s.Depth, 8},
		{&s.Value.ExtentCount, 16}, {&s.Value.ExtentLength, 16}, {&s.Value.AttributeCount, 10},
		{&s.State.ExtentCount, 18}, {&s.State.ExtentLength, 16}, {&s.State.AttributeCount, 10},
	}
	for _, parameter := range parameters {
		if *parameter.value == 0 || random.IntN(3) == 0 {
			*parameter.value = 1 << min(max(random.IntN(parameter.maxExponent+7)-3, 0), parameter.maxExponent)
		}
	}
	s.Count = min(s.Count, maxCount)
	s.KeyCount = min(s.KeyCount, s.Count)
	s.Value.limitSize(s.Count, 1<<16, 2<<20)
	s.State.limitSize(s.KeyCount, maxStateExtentCount, maxStateSize)
	s.IsStateInline = s.IsStateInline != (random.IntN(3) == 0)
	return s
}

func (c *Content) limitSize(copyCount, maxExtentCount, maxSize int) {
	c.ExtentCount = max(1, min(c.ExtentCount, maxExtentCount/copyCount))
	c.ExtentLength = max(1, min(c.ExtentLength, maxSize/copyCount/c.ExtentCount))
	c.AttributeCount = max(1, min(c.AttributeCount, maxStateAttributeCount/copyCount))
}

// GetSize returns the length of the content in bytes.
func (c *Content) GetSize() int64 { return int64(c.ExtentCount * c.ExtentLength) }

var block = object.BlockID{Deadline: 1 << 62, Random: 1}

// newValue returns zeros, so that byte conditions hold.
func (c *Content) newValue(isInline bool) object.Value {
	value, data := make(object.Value, c.ExtentCount), make([]byte, c.ExtentLength)
	for index := range value {
		value[index].Length = int64(c.ExtentLength)
		if index%2 == 0 && isInline {
			value[index].Data = data
		} else if index%2 == 0 {
			value[index].Block = block
		}
	}
	return value
}

// newAttributes returns one attribute less than AttributeCount, in descending order.
func (c *Content) newAttributes() (attributes object.Attributes) {
	for index := c.AttributeCount - 1; index > 0; index-- {
		attributes.Extended = append(attributes.Extended, object.ExtendedAttribute{Name: fmt.Sprintf("%03x", index)})
	}
	return attributes
}

// getKey returns a key under prefix that shares no other directory with the rest.
func (s Shape) getKey(prefix string, index int) string {
	key, depth := fmt.Sprint(prefix, index%s.KeyCount), min(s.Depth, object.MaxKeyDepth-8)
	name := strings.Repeat("k", max(0, (s.KeyLength-len(key)-1)/depth-1))
	return key + name + strings.Repeat("/"+name, depth-1) + "k"
}

// NewState returns the puts that create the state under prefix.
func (s Shape) NewState(prefix string) (puts []object.Mutation) {
	put := object.Mutation{Value: s.State.newValue(s.IsStateInline), Attributes: s.State.newAttributes()}
	if s.Type == "add" {
		put.Value = nil
	}
	for index := 0; index < s.KeyCount && s.Type != "put"; index++ {
		put.Key = s.getKey(prefix, index)
		puts = append(puts, put)
	}
	return puts
}

// NewTransaction returns the transaction as a node submits it, on a state that has not
// changed since version. The source of a copy is its key without the last byte.
func (s Shape) NewTransaction(prefix string, version object.Timestamp) (t object.Transaction) {
	state, value, attributes := s.State.newValue(s.IsStateInline), s.Value.newValue(true), s.Value.newAttributes()
	countPerKey, stateSize := (s.Count+s.KeyCount-1)/s.KeyCount, s.State.GetSize()
	for index := range s.Count {
		key, offset := s.getKey(prefix, index), stateSize*int64(index/s.KeyCount)/int64(countPerKey)
		length := max(1, min(s.Value.GetSize(), stateSize/int64(countPerKey)))
		covered := state[offset/int64(s.State.ExtentLength):].Slice(offset%int64(s.State.ExtentLength), length)
		addMutation := func(kind object.MutationKind, number int64, value object.Value) *object.Mutation {
			t.Mutations = append(t.Mutations, object.Mutation{Kind: kind, Key: key, Number: number, Value: value})
			return &t.Mutations[len(t.Mutations)-1]
		}
		switch s.Type {
		case "put":
			addMutation(object.Put, 0, value).Attributes = attributes
		case "delete":
			addMutation(object.Delete, 0, nil)
		case "patch":
			addMutation(object.Patch, offset, value)
		case "append":
			addMutation(object.Append, 0, value)
		case "truncate":
			addMutation(object.Truncate, stateSize-offset-1, nil)
		case "add":
			addMutation(object.Add, 1, nil)
		case "attributes":
			addMutation(object.SetAttributes, 0, nil).Attributes = attributes
		case "copy":
			addMutation(object.Put, 0, state).Key += "c"
			t.Conditions = append(t.Conditions, object.Condition{Kind: object.IfExists, Key: key})
		case "relayout":
			addMutation(object.Relayout, offset, object.Value{{Length: length, Block: block}}).Digest = covered.GetDigest()
		case "version":
			t.Conditions = append(t.Conditions, object.Condition{Kind: object.IfExists, Key: key})
		case "prefix":
			t.Conditions = append(t.Conditions, object.Condition{Kind: object.IfPrefixUnchanged, Key: key, Version: version})
		case "bytes":
			addByteCondition(&t, key, offset, covered)
		}
	}
	return t
}

func addByteCondition(t *object.Transaction, key string, offset int64, covered object.Value) {
	data := make([]byte, covered.GetSize())
	t.Conditions = append(t.Conditions, object.Condition{Kind: object.IfBytes, Key: key, Number: offset, Data: data})
	for index, extent := range covered {
		if extent.IsStored() {
			digest := covered[index : index+1].GetDigest()
			t.Hints = append(t.Hints, object.Hint{Key: key, Offset: offset, Digest: digest, Data: data[:extent.Length]})
		}
		offset += extent.Length
	}
}
