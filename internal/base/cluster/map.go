// Package cluster defines the cluster map, which the control group replicates,
// and the rules for placing replicas on it.
package cluster

import (
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/protocol"
)

// SiteCount is the number of sites in every cluster.
const SiteCount = 3

// NodeID identifies a node. IDs start at 1 and are never reused.
type NodeID uint16

// NodeState is the control group's view of a node. It steers placement and
// routing, and no safety property depends on it.
type NodeState uint8

// The node states.
const (
	// NodeUp answers.
	NodeUp NodeState = iota
	// NodeDown has been silent for a few seconds and is expected back.
	NodeDown
	// NodeOut has been silent for so long that its replicas are rebuilt elsewhere.
	NodeOut
)

// String returns the name that status reports use.
func (s NodeState) String() string { return [...]string{"up", "down", "out"}[s] }

// Node is one process of the cluster.
type Node struct {
	ID      NodeID `json:"id"`
	Name    string `json:"name"`
	Site    int    `json:"site"`
	Address string `json:"address"`
	// Metadata says that the node may vote and run executors.
	Metadata bool      `json:"metadata,omitempty"`
	State    NodeState `json:"state,omitempty"`
	// Draining says that an operator asked to move every replica off the node.
	Draining bool `json:"draining,omitempty"`
	// Incarnation changes each time the node's process starts.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// The node sets the fields below from cluster version 6. Rack is empty if it is unknown.
	Rack   string `json:"rack,omitempty"`
	Weight Weight `json:"weight,omitempty"`
	// StorageEpoch changes when the process loses a disk.
	StorageEpoch uint64 `json:"storage_epoch,omitempty"`
}

// SharesRack reports whether n and other are different nodes that are known to be in one rack.
func (n *Node) SharesRack(other *Node) bool {
	return n.Rack != "" && n.Rack == other.Rack && n.Site == other.Site && n.ID != other.ID
}

// Map is an immutable version of the cluster's layout.
type Map struct {
	// Version is zero in the initial map that a node builds from its configuration.
	Version uint64 `json:"version"`
	// ClusterVersion is zero in a map from before protocol.First. It never decreases.
	ClusterVersion protocol.Version `json:"cluster_version,omitempty"`
	// Nodes is sorted by ID.
	Nodes []Node `json:"nodes"`
	// Voters lists the nodes that vote in every Raft group, three per site.
	Voters []NodeID `json:"voters"`
	// OutgoingVoters lists the nodes that have left Voters, until every group has followed.
	OutgoingVoters []NodeID `json:"outgoing_voters,omitempty"`
	// Partitions lists the nodes that run an executor for each partition.
	Partitions [][]NodeID `json:"partitions"`
	// NextPartitions is the layout that replaces Partitions once its executors
	// are ready. Its length is zero or a multiple of that of Partitions.
	NextPartitions [][]NodeID `json:"next_partitions,omitempty"`
	// Roster lists the metadata nodes that may answer reads.
	Roster []Member `json:"roster"`
	// BootstrapLogTime is the log time at which the cluster was bootstrapped. Version orders only the maps of one bootstrap.
	BootstrapLogTime time.Duration `json:"founding_log_time,omitempty"`
}

// Member is one process's membership of the roster.
type Member struct {
	Node        NodeID `json:"node"`
	Incarnation uint64 `json:"incarnation"`
	// JoinedAt is the map version that added the member.
	JoinedAt uint64 `json:"joined_at"`
	// RevokedAt is the map version that began its removal, or zero.
	RevokedAt uint64 `json:"revoked_at,omitempty"`
	// IsGated says that the member does not count for stability, and instead needs
	// a short lease from a member that does.
	IsGated bool `json:"gated,omitempty"`
}

// GetClusterVersion returns the version that every node must support, or zero for the initial map.
func (m *Map) GetClusterVersion() protocol.Version {
	if m.Version == 0 {
		return 0
	}
	return max(m.ClusterVersion, protocol.First)
}

// GetNode returns the node with id, or nil.
func (m *Map) GetNode(id NodeID) *Node {
	index, found := slices.BinarySearchFunc(m.Nodes, id, func(node Node, id NodeID) int { return int(node.ID) - int(id) })
	if !found {
		return nil
	}
	return &m.Nodes[index]
}

// GetMember returns the roster entry of node id, or nil.
func (m *Map) GetMember(id NodeID) *Member {
	for index := range m.Roster {
		if m.Roster[index].Node == id {
			return &m.Roster[index]
		}
	}
	return nil
}

// HasActiveMember reports whether IsActive holds for a node of site.
func (m *Map) HasActiveMember(site int) bool {
	return slices.ContainsFunc(m.Roster, func(member Member) bool {
		node := m.GetNode(member.Node)
		return member.RevokedAt == 0 && node != nil && node.Site == site
	})
}

// IsActive reports whether node id is in the roster and not being removed.
func (m *Map) IsActive(id NodeID) bool {
	member := m.GetMember(id)
	return member != nil && member.RevokedAt == 0
}

// IsDurable reports whether copyCounts, indexed by site, keeps two copies after
// the loss of any one site. 1+1+1 and 2+2 do; 2+1 does not.
func IsDurable(copyCounts [SiteCount]int) bool {
	total := 0
	for _, count := range copyCounts {
		total += count
	}
	return total-slices.Max(copyCounts[:]) >= 2
}

// Source gives a node's newest cluster map.
type Source interface {
	// GetMap returns the newest known map, never nil.
	GetMap() *Map
}
