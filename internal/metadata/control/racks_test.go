package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// describeRacks gives the nodes from ID 1 on the racks that the letters name.
func (f *fixture) describeRacks(letters string) {
	f.state.ClusterVersion = protocol.V6
	var commands []Command
	for index, letter := range letters {
		var decoded Command
		require.NoError(f, codec.Decode(codec.Append(nil, &Command{Kind: DescribeNode, Node: cluster.Node{ID: cluster.NodeID(index + 1), Rack: string(letter)}}), &decoded))
		commands = append(commands, decoded)
	}
	f.advanceTime(100*time.Millisecond, commands...)
}

// requireSeparateRacks checks the executors of every partition, except those in sharingSite.
func (f *fixture) requireSeparateRacks(sharingSite int) {
	f.Helper()
	for _, executors := range f.state.Partitions {
		require.Equal(f, [cluster.SiteCount]int{2, 2, 2}, f.countBySite(executors))
		require.False(f, slices.ContainsFunc(executors, func(id cluster.NodeID) bool {
			return f.state.GetNode(id).Site != sharingSite && f.state.sharesRack(id, executors)
		}), "executors %v", executors)
	}
}

func TestVotersAndExecutorsLeaveSharedRacks(t *testing.T) {
	f := newFixture(t)
	f.describeRacks("aabc" + "abba" + "aaaa")
	f.advanceTime(5 * time.Second)
	require.ElementsMatch(t, []cluster.NodeID{2, 3, 4, 5, 6, 7, 9, 10, 11}, f.state.Voters)
	f.requireSeparateRacks(2)
	f.requireQuiescent()
}

func TestVoterKeepsItsRackWhileAnotherIsAbsent(t *testing.T) {
	f := newFixture(t)
	f.stopped = []cluster.NodeID{9}
	f.advanceTime(time.Second)
	f.describeRacks("aabc")
	f.advanceTime(replaceAfter / 2)
	require.Contains(t, f.state.Voters, cluster.NodeID(1))
	f.stopped = nil
	f.advanceTime(replaceAfter)
	require.Contains(t, f.state.Voters, cluster.NodeID(4))
}

func TestSpareOfAFreeRackIsPreferred(t *testing.T) {
	f := newFixture(t)
	f.addMetadataNodes(1, 0)
	f.advanceTime(time.Second)
	f.describeRacks("abca" + "abcd" + "abcd" + "d")
	f.stopped = []cluster.NodeID{3}
	f.advanceTime(replaceAfter + 200*time.Millisecond)
	require.Equal(t, []cluster.NodeID{1, 2, 13}, f.state.Voters[:VotersPerSite])
	f.advanceTime(5 * time.Second)
	f.requireSeparateRacks(-1)
	f.requireQuiescent()
}

func TestNodeIsNotDescribedBeforeTheUpgradeIsFinalized(t *testing.T) {
	f := newFixture(t)
	command := Command{Kind: DescribeNode, Node: cluster.Node{ID: 1, Rack: "a", Weight: 200, StorageEpoch: 1}}
	_, err := command.Check(f.state)
	require.ErrorIs(t, err, object.ErrConflict)
	require.Nil(t, f.planner.Plan(f.now, f.state, []Command{command}))
}
