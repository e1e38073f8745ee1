package control

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// CommandKind selects what a Command does.
type CommandKind uint8

// The kinds of command.
const (
	// AddNode adds Node to the map.
	AddNode CommandKind = iota
	// SetDraining copies Node.Draining to the node with Node.ID.
	SetDraining
	// RemoveNode removes the node with Node.ID, which must have no metadata role.
	RemoveNode
	// RaiseClusterVersion finalizes the upgrade to ClusterVersion.
	RaiseClusterVersion
	// DescribeNode copies Node.Rack, Node.Weight and Node.StorageEpoch to the node with Node.ID.
	DescribeNode
)

// Command is an operator's change to the cluster map. It is idempotent.
type Command struct {
	Kind           CommandKind
	Node           cluster.Node
	ClusterVersion protocol.Version
}

// Code implements codec.Message.
func (m *Command) Code(c *codec.Coder) {
	codec.Uint(c, &m.Kind)
	codec.Uint(c, &m.Node.ID)
	codec.String(c, &m.Node.Name)
	codec.Int(c, &m.Node.Site)
	codec.String(c, &m.Node.Address)
	codec.Bool(c, &m.Node.Metadata)
	codec.Bool(c, &m.Node.Draining)
	if m.Kind == RaiseClusterVersion {
		codec.Uint(c, &m.ClusterVersion)
	}
	if m.Kind == DescribeNode {
		codec.String(c, &m.Node.Rack)
		codec.Uint(c, &m.Node.Weight)
		codec.Uint(c, &m.Node.StorageEpoch)
	}
}

// Check reports whether state already reflects the command, or why it cannot apply.
func (m *Command) Check(state *State) (isDone bool, err error) {
	node := state.GetNode(m.Node.ID)
	switch {
	case m.Kind == RaiseClusterVersion && m.ClusterVersion <= state.GetClusterVersion():
		return true, nil
	case m.Kind == RaiseClusterVersion && m.ClusterVersion > protocol.Newest:
		return false, fmt.Errorf("cannot finalize version %d: a metadata node supports only %v: %w",
			m.ClusterVersion, protocol.GetSupported(), object.ErrConflict)
	case m.Kind == RaiseClusterVersion:
		return false, nil
	case m.Kind == AddNode && node != nil && node.Name == m.Node.Name && node.Site == m.Node.Site && node.Address == m.Node.Address:
		return true, nil
	case m.Kind == AddNode:
		isTaken := slices.ContainsFunc(state.Nodes, func(other cluster.Node) bool {
			return other.ID == m.Node.ID || other.Name == m.Node.Name || other.Address == m.Node.Address
		})
		if isTaken || slices.Contains(state.RemovedNodes, m.Node.ID) {
			return false, fmt.Errorf("ID %d, name %q or address %q is already used: %w", m.Node.ID, m.Node.Name, m.Node.Address, object.ErrInvalid)
		}
		if m.Node.ID == 0 || m.Node.Site < 0 || m.Node.Site >= cluster.SiteCount {
			return false, fmt.Errorf("node ID %d or site %d is out of range: %w", m.Node.ID, m.Node.Site, object.ErrInvalid)
		}
		return false, nil
	case node == nil && m.Kind == RemoveNode:
		return true, nil
	case node == nil:
		return false, fmt.Errorf("node %d: %w", m.Node.ID, object.ErrNotFound)
	case m.Kind == DescribeNode && state.GetClusterVersion() < protocol.V6:
		// A node of the previous release would place blocks without these fields, and drop them as the leader.
		return false, fmt.Errorf("racks and weights need cluster version %d; run `tierstore cluster finalize`: %w", protocol.V6, object.ErrConflict)
	case m.Kind == DescribeNode:
		return node.Rack == m.Node.Rack && node.Weight == m.Node.Weight && node.StorageEpoch == m.Node.StorageEpoch, nil
	case m.Kind == SetDraining:
		isSiteUp := slices.ContainsFunc(state.Nodes, func(other cluster.Node) bool { return other.Site == node.Site && other.State == cluster.NodeUp })
		if m.Node.Draining && !node.Draining && isSiteUp && isEligible(node) && len(state.getCandidates(node.Site)) <= VotersPerSite {
			return false, fmt.Errorf("draining %q would leave site %d with fewer than %d metadata nodes; add one first: %w",
				node.Name, node.Site, VotersPerSite, object.ErrInvalid)
		}
		return node.Draining == m.Node.Draining, nil
	}
	// Removal revokes the node's certificate, and with it a vote that a quorum may need.
	hasRole := slices.Contains(slices.Concat(state.Voters, state.OutgoingVoters), node.ID) || state.GetMember(node.ID) != nil || len(state.PreviousVoterIDs) > 0
	if hasRole || state.hasExecutor(node.ID) {
		return false, fmt.Errorf("node %q may still vote or run executors; drain it first: %w", node.Name, object.ErrConflict)
	}
	return false, nil
}

func (m *Command) apply(state *State) {
	isDone, err := m.Check(state)
	if isDone || err != nil {
		return
	}
	switch m.Kind {
	case AddNode:
		node := m.Node
		node.State = cluster.NodeDown
		state.Nodes = append(state.Nodes, node)
		slices.SortFunc(state.Nodes, func(a, b cluster.Node) int { return int(a.ID) - int(b.ID) })
	case RaiseClusterVersion:
		state.ClusterVersion = m.ClusterVersion
	case DescribeNode:
		node := state.GetNode(m.Node.ID)
		node.Rack, node.Weight, node.StorageEpoch = m.Node.Rack, m.Node.Weight, m.Node.StorageEpoch
	case SetDraining:
		state.GetNode(m.Node.ID).Draining = m.Node.Draining
	case RemoveNode:
		state.Nodes = slices.DeleteFunc(state.Nodes, func(node cluster.Node) bool { return node.ID == m.Node.ID })
		state.RemovedNodes = append(state.RemovedNodes, m.Node.ID)
	}
}
