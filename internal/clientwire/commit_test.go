package clientwire

import (
	"reflect"
	"testing"

	"tierstore.example/tierstore/internal/object"
)

func TestResolveDropsWhatOnlyANodeMaySet(t *testing.T) {
	forged := Mutation{Mutation: object.Mutation{Kind: object.Put, Key: "key", Value: object.Value{{Length: 9}}, ReusesBlocks: true, Digest: []byte{1}}}
	if actual, expected := forged.Resolve(nil), (object.Mutation{Kind: object.Put, Key: "key"}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("Resolve(nil) = %+v, expected %+v", actual, expected)
	}
}
