package clientwire

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
)

func TestResolveDropsWhatOnlyANodeMaySet(t *testing.T) {
	forged := Mutation{Mutation: object.Mutation{Kind: object.Put, Key: "key", Value: object.Value{{Length: 9}}, ReusesBlocks: true, Digest: []byte{1}}}
	if actual, expected := forged.Resolve(nil), (object.Mutation{Kind: object.Put, Key: "key"}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("Resolve(nil) = %+v, expected %+v", actual, expected)
	}
}

func TestCommitRequestBoundsItsDecodedMemory(t *testing.T) {
	for count, expected := range map[int]error{object.MaxExtentCount: nil, 4 * object.MaxExtentCount: codec.ErrMalformed} {
		request := CommitRequest{Mutations: make([]Mutation, object.MaxOperationCount)}
		request.Mutations[0].Value = slices.Repeat(Value{{Length: 1}}, count)
		err := codec.Decode(codec.Append(nil, &request), new(CommitRequest))
		if !errors.Is(err, expected) {
			t.Errorf("Decode of %d segments = %v, expected %v", count, err, expected)
		}
	}
}
