package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
)

func TestChoosePartitionCount(t *testing.T) {
	for _, test := range []struct{ current, nodeCount, expected int }{
		{3, 3, 3}, {1, 3, 1}, {3, 4, 6}, {3, 5, 12}, {3, 6, 3}, {6, 5, 6}, {6, 8, 12}, {3, 15, 12}, {12, 14, 60}, {60, 200, 60}, {8, 7, 16}, {33, 15, 33},
	} {
		if actual := ChoosePartitionCount(test.current, test.nodeCount); actual != test.expected {
			t.Errorf("ChoosePartitionCount(%d, %d) = %d, expected %d", test.current, test.nodeCount, actual, test.expected)
		}
	}
}

func TestSplitKeepsEachKeyInItsSlotGroup(t *testing.T) {
	for current := 1; current <= MaxPartitionCount; current++ {
		for nodeCount := 3; nodeCount < 70; nodeCount++ {
			count, key := ChoosePartitionCount(current, nodeCount), fmt.Sprint("key", current, nodeCount)
			parent := cluster.Partition{Index: cluster.GetPartition(key, current), Count: current}
			part := cluster.Partition{Index: cluster.GetPartition(key, count), Count: count}
			if slots := cluster.GetKeySlots(key, current); slots != cluster.GetKeySlots(key, count) || !part.GetSlots().Covers(slots) || !parent.GetSlots().Covers(part.GetSlots()) {
				t.Fatalf("key %q has slots %x, partition %v has %x, and its part %v has %x", key, slots, parent, parent.GetSlots(), part, part.GetSlots())
			}
		}
	}
}

// addMetadataNodes adds count nodes to each of sites.
func (f *fixture) addMetadataNodes(count int, sites ...int) {
	for _, site := range sites {
		for range count {
			id := cluster.NodeID(len(f.observations) + 1)
			f.observations[id] = &Observation{Incarnation: 1, RaftID: NewRaftID(id, 0), Health: new(Health)}
			name := fmt.Sprint("node", id)
			f.advanceTime(100*time.Millisecond, Command{Kind: AddNode, Node: cluster.Node{ID: id, Name: name, Address: name, Site: site, Metadata: true}})
		}
	}
}

func TestAddedNodesSplitPartitions(t *testing.T) {
	f := newFixture(t)
	f.addMetadataNodes(11, 0)
	f.advanceTime(replaceAfter)
	f.requireEqual("IsSplitting after one site grew", f.state.IsSplitting(), false)
	f.isRebuilding = true
	f.addMetadataNodes(11, 1, 2)
	f.advanceTime(replaceAfter)
	f.requireEqual("partition counts while the parts are copied", []int{len(f.state.Partitions), len(f.state.NextPartitions)}, []int{4, 12})
	f.isRebuilding = false
	f.advanceTime(time.Second)
	f.requireEqual("partition counts", []int{len(f.state.Partitions), len(f.state.NextPartitions), f.state.BootstrapPartitionCount}, []int{12, 0, 4})
	loads := make(map[cluster.NodeID]int)
	for _, node := range slices.Concat(f.state.Partitions...) {
		loads[node]++
	}
	for _, node := range f.state.Nodes {
		expected := 2
		if slices.Contains(f.state.Voters, node.ID) {
			expected = 0
		}
		f.requireEqual(fmt.Sprint("executors of node ", node.ID), loads[node.ID], expected)
	}
	f.requireQuiescent()
	f.stopped = []cluster.NodeID{13, 24, 35}
	f.advanceTime(2 * replaceAfter)
	f.requireEqual("IsSplitting after failures", f.state.IsSplitting(), false)
}

func TestExecutorsMoveToSeveralNodesAtOnce(t *testing.T) {
	f := newFixture(t)
	f.stopped = []cluster.NodeID{13, 14, 15}
	f.addMetadataNodes(3, 0)
	f.stopped = nil
	executorCount, highestCount := len(slices.Concat(f.state.Partitions...)), 0
	for range 30 {
		f.advanceTime(100 * time.Millisecond)
		highestCount = max(highestCount, len(slices.Concat(f.state.Partitions...)))
	}
	f.requireEqual("most moves at a time", highestCount-executorCount, 3)
	f.requireQuiescent()
}

func TestLargeSitesGetAThirdExecutorFromClusterVersion5(t *testing.T) {
	f := newFixture(t)
	f.addMetadataNodes(thirdReplicaNodeCount-4, 0, 1, 2)
	for offset, version := range []protocol.Version{protocol.V5 - 1, protocol.V5} {
		expected := minReplicaCount + offset
		f.state.ClusterVersion = version
		f.advanceTime(2 * replaceAfter)
		for _, executors := range f.state.Partitions {
			f.requireEqual("executors by site", f.countBySite(executors), [3]int{expected, expected, expected})
		}
		f.requireQuiescent()
	}
}
