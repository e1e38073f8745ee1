// Package control holds the state that the control group replicates and the
// policy by which its leader changes that state. It performs no I/O.
package control

import (
	"encoding/json"
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

const (
	formatVersion = 1
	// splitFormatVersion marks a cluster that has begun a split of its partitions.
	splitFormatVersion = 2
	// VotersPerSite is the number of voters in each site.
	VotersPerSite = 3
	// minReplicaCount is the number of executors of a partition that two sites each need for I1.
	minReplicaCount = 2
	// MaxPartitionCount is the largest number of partitions.
	MaxPartitionCount = cluster.MaxSlotGroupCount
)

// State is one entry of the control group's log. Each entry is the whole state,
// so any process can adopt a committed one from any other.
type State struct {
	Format int `json:"format"`
	cluster.Map
	// VoterIDs holds the Raft IDs of Voters, which grant the roster leases.
	VoterIDs []uint64 `json:"voter_ids"`
	// Epoch is the version that introduced VoterIDs.
	Epoch uint64 `json:"epoch"`
	// PreviousVoterIDs holds the voters before Epoch while their grants may be live.
	PreviousVoterIDs []uint64 `json:"previous_voter_ids,omitempty"`
	// BootstrapPartitionCount is the partition count before the first split, and zero until then.
	BootstrapPartitionCount int `json:"founding_partition_count,omitempty"`
	// RemovedNodes lists IDs that must not be used again.
	RemovedNodes []cluster.NodeID `json:"removed_nodes,omitempty"`
}

// NewRaftID returns the Raft ID of a newly formatted disk of node. A node that
// loses its disk thereby returns under a new ID (H22).
func NewRaftID(node cluster.NodeID, random uint64) uint64 {
	return (random>>17|1<<46)<<16 | uint64(node)
}

// GetNodeID returns the node that a Raft ID belongs to.
func GetNodeID(raftID uint64) cluster.NodeID { return cluster.NodeID(raftID & 0xffff) }

// NewInitialState returns version zero of a cluster of nodes: the first three
// metadata nodes of each site vote, and the partitions are spread evenly.
func NewInitialState(nodes []cluster.Node, partitionCount int) (*State, error) {
	if partitionCount < 1 || partitionCount > MaxPartitionCount {
		return nil, fmt.Errorf("partition count %d is outside 1 to %d: %w", partitionCount, MaxPartitionCount, object.ErrInvalid)
	}
	state := &State{Format: formatVersion, Map: cluster.Map{Nodes: slices.Clone(nodes), Partitions: make([][]cluster.NodeID, partitionCount)}}
	for site := range cluster.SiteCount {
		candidates := state.getCandidates(site)
		if len(candidates) < VotersPerSite {
			return nil, fmt.Errorf("site %d has %d metadata nodes, minimum %d: %w", site, len(candidates), VotersPerSite, object.ErrInvalid)
		}
		state.Voters = append(state.Voters, candidates[:VotersPerSite]...)
		replicaCount := chooseReplicaCount(len(candidates), protocol.Newest)
		if len(candidates) >= dedicatedVoterNodeCount {
			candidates = candidates[VotersPerSite:]
		}
		for index := range partitionCount * replicaCount {
			replicas := &state.Partitions[index/replicaCount]
			*replicas = append(*replicas, candidates[index%len(candidates)])
		}
	}
	return state, nil
}

func isEligible(node *cluster.Node) bool {
	return node.Metadata && node.State != cluster.NodeOut && !node.Draining
}

// getCandidates returns the nodes of site that may keep metadata roles.
func (s *State) getCandidates(site int) (candidates []cluster.NodeID) {
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.Site == site && isEligible(node) {
			candidates = append(candidates, node.ID)
		}
	}
	return candidates
}

// Encode returns the state as a log entry.
func (s *State) Encode() []byte {
	data, err := json.Marshal(s)
	if err != nil {
		panic(err)
	}
	return compressState(data)
}

// DecodeState parses the result of Encode.
func DecodeState(data []byte) (*State, error) {
	state := new(State)
	text, err := decompressState(data)
	if err == nil {
		err = json.Unmarshal(text, state)
	}
	if err != nil {
		return nil, fmt.Errorf("decode cluster map: %w", err)
	}
	if state.Format != formatVersion && state.Format != splitFormatVersion {
		return nil, fmt.Errorf("cluster map has format version %d, and this release reads versions %d and %d", state.Format, formatVersion, splitFormatVersion)
	}
	if state.ClusterVersion > protocol.Newest {
		return nil, protocol.GetSupported().CheckClusterVersion(state.ClusterVersion)
	}
	return state, nil
}

func (s *State) clone() *State {
	next := *s
	next.Nodes, next.Roster = slices.Clone(s.Nodes), slices.Clone(s.Roster)
	next.Partitions, next.NextPartitions = cloneLayout(s.Partitions), cloneLayout(s.NextPartitions)
	next.Voters, next.VoterIDs, next.RemovedNodes = slices.Clone(s.Voters), slices.Clone(s.VoterIDs), slices.Clone(s.RemovedNodes)
	return &next
}

func cloneLayout(layout [][]cluster.NodeID) [][]cluster.NodeID {
	layout = slices.Clone(layout)
	for index := range layout {
		layout[index] = slices.Clone(layout[index])
	}
	return layout
}

// hasExecutor reports whether node is assigned a current or next partition.
func (s *State) hasExecutor(node cluster.NodeID) bool {
	for _, nodes := range s.IteratePartitions() {
		if slices.Contains(nodes, node) {
			return true
		}
	}
	return false
}
