package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func TestEveryNodeOfLostSiteCanBeDrained(t *testing.T) {
	state := &State{}
	for index := range VotersPerSite {
		state.Nodes = append(state.Nodes, cluster.Node{ID: cluster.NodeID(index + 1), Site: 2, Metadata: true, State: cluster.NodeDown})
	}
	drain := Command{Kind: SetDraining, Node: cluster.Node{ID: 1, Draining: true}}
	_, err := drain.Check(state)
	require.NoError(t, err)
	state.GetNode(2).State = cluster.NodeUp
	_, err = drain.Check(state)
	require.ErrorIs(t, err, object.ErrInvalid)
}
