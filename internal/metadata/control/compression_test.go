package control

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
)

func newStateOfSize(t testing.TB, nodesPerSite int) *State {
	random := rand.New(rand.NewPCG(1, 1))
	var nodes []cluster.Node
	for index := range cluster.SiteCount * nodesPerSite {
		host := fmt.Sprintf("10.%d.0.%d", index/nodesPerSite, index%nodesPerSite)
		nodes = append(nodes, cluster.Node{
			ID: cluster.NodeID(index + 1), Name: host, Site: index / nodesPerSite, Address: host + ":7400",
			Metadata: index%nodesPerSite < VotersPerSite, Incarnation: random.Uint64(),
		})
	}
	state, err := NewInitialState(nodes, 3)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func TestOnlyALargeStateIsCompressed(t *testing.T) {
	if encoded := newStateOfSize(t, 3).Encode(); !json.Valid(encoded) {
		t.Errorf("the state of nine nodes is %q, expected JSON", encoded)
	}
	state := newStateOfSize(t, 250)
	encoded := state.Encode()
	text, _ := json.Marshal(state)
	if len(encoded) > len(text)/3 {
		t.Errorf("the state has %d bytes, expected at most a third of its %d bytes of JSON", len(encoded), len(text))
	}
	for _, data := range [][]byte{encoded, text} {
		if decoded, err := DecodeState(data); err != nil || !reflect.DeepEqual(decoded, state) {
			t.Errorf("DecodeState of %d bytes: error %v, or another state", len(data), err)
		}
	}
	if _, err := DecodeState(encoded[:len(encoded)/2]); err == nil {
		t.Error("DecodeState accepted a truncated state")
	}
}

func FuzzDecodeState(f *testing.F) {
	f.Add(newStateOfSize(f, 3).Encode())
	f.Add(newStateOfSize(f, 60).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := DecodeState(data); err == nil {
			if again, err := DecodeState(state.Encode()); err != nil || !reflect.DeepEqual(again.Encode(), state.Encode()) {
				t.Fatalf("state %+v does not survive encoding: %v", state, err)
			}
		}
	})
}
