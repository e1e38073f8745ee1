package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/metadata/control"
	"tierstore.example/tierstore/internal/metadata/executor"
)

func TestOnlyCreationOfParentSubscribesToVerdictsWithoutVote(t *testing.T) {
	const self, subscriber = 1, 2
	state := &control.State{Map: cluster.Map{
		Nodes:      []cluster.Node{{ID: self, Site: 0}, {ID: subscriber, Site: 1}},
		Partitions: [][]cluster.NodeID{{self}, {subscriber}},
	}}
	source, recipient := state.GetPartition(0), state.GetPartition(1).GetSlots()
	verdicts := []executor.Verdict{
		{Version: 1, Recipients: source.GetSlots() | recipient, DecidingSlots: recipient},
		{Version: 2, Recipients: source.GetSlots() | recipient},
	}
	router := verdictRouter{self: self}
	getRoutedVersions := func() (versions []object.Timestamp) {
		messages, _ := router.routeVerdicts(state, 0, source, verdicts)
		require.Len(t, messages, 1)
		var batch verdictBatch
		require.NoError(t, codec.Decode(messages[0].message.Verdicts[0].Batch, &batch))
		for _, verdict := range batch.Verdicts {
			versions = append(versions, verdict.Version)
		}
		return versions
	}

	latePull := &verdictPull{Source: source.GetSlots(), Recipient: recipient}
	router.addSubscription(subscriber, latePull, 0)
	require.Equal(t, []object.Timestamp{1}, getRoutedVersions())

	router.addSubscription(subscriber, &verdictPull{Source: cluster.AllSlots, Recipient: recipient}, 0)
	router.addSubscription(subscriber, latePull, 0)
	require.Equal(t, []object.Timestamp{1, 2}, getRoutedVersions())
}
