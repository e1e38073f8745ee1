package router

import (
	"slices"
	"sync"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/metadata/control"
)

// maxBaseCount bounds the earlier maps against which a delta can be computed.
const maxBaseCount = 16

// mapUpdate is an encoded control.State. In a delta, Nodes holds only the nodes
// that were added or changed since the receiver's map.
type mapUpdate struct {
	state   []byte
	isDelta bool
}

// mapUpdates encodes each version of the cluster map once per base version.
// Encoding the whole map for each node would cost O(n²) per change.
type mapUpdates struct {
	mutex sync.Mutex
	// sent holds the latest states that were sent, in ascending order of version.
	sent []*control.State
	// updates leads to the last of sent, by base version. Key zero is the whole state.
	updates map[uint64]mapUpdate
}

// getUpdate returns the update from knownVersion to state, or to a newer state.
func (u *mapUpdates) getUpdate(state *control.State, knownVersion uint64) mapUpdate {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.sent) == 0 || u.sent[len(u.sent)-1].Version < state.Version {
		u.sent, u.updates = append(slices.Delete(u.sent, 0, max(0, len(u.sent)-maxBaseCount)), state), make(map[uint64]mapUpdate)
	}
	base := &cluster.Map{}
	if index := slices.IndexFunc(u.sent, func(sent *control.State) bool { return sent.Version == knownVersion }); index >= 0 {
		base = &u.sent[index].Map
	}
	if _, isEncoded := u.updates[base.Version]; !isEncoded {
		u.updates[base.Version] = encodeMapUpdate(base, u.sent[len(u.sent)-1])
	}
	return u.updates[base.Version]
}

func encodeMapUpdate(base *cluster.Map, state *control.State) mapUpdate {
	if base.Version == 0 || slices.ContainsFunc(base.Nodes, func(node cluster.Node) bool { return state.GetNode(node.ID) == nil }) {
		return mapUpdate{state: state.Encode()}
	}
	delta := *state
	delta.Nodes = slices.DeleteFunc(slices.Clone(state.Nodes), func(node cluster.Node) bool {
		previous := base.GetNode(node.ID)
		return previous != nil && *previous == node
	})
	return mapUpdate{state: delta.Encode(), isDelta: true}
}

// applyMapUpdate returns the map that update describes. It does not modify base.
func applyMapUpdate(base *cluster.Map, update mapUpdate) (*cluster.Map, error) {
	state, err := control.DecodeState(update.state)
	if err != nil {
		return nil, err
	}
	if update.isDelta {
		unchanged := slices.DeleteFunc(slices.Clone(base.Nodes), func(node cluster.Node) bool { return state.GetNode(node.ID) != nil })
		state.Nodes = append(unchanged, state.Nodes...)
		slices.SortFunc(state.Nodes, func(a, b cluster.Node) int { return int(a.ID) - int(b.ID) })
	}
	return &state.Map, nil
}
