package config

import (
	"fmt"
	"slices"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/yamlfile"
)

// MembersVersion is the format version of Members.
const MembersVersion = 1

// Members lists every node that has been given an ID. A node uses it to find
// the cluster; from then on the replicated cluster map is authoritative.
type Members struct {
	Version int `yaml:"version"`
	// ClusterID is random, and ties a data directory to its cluster.
	ClusterID string `yaml:"cluster_id"`
	// Nodes[i] has ID i+1.
	Nodes []Member `yaml:"nodes"`
}

// Member is one entry of Members.
type Member struct {
	ID       cluster.NodeID `yaml:"id"`
	Name     string         `yaml:"name"`
	Site     int            `yaml:"site"`
	Address  string         `yaml:"address"`
	Metadata bool           `yaml:"metadata,omitempty"`
	// Joined says that the node was added after the cluster was bootstrapped.
	Joined bool `yaml:"joined,omitempty"`
	// Removed says that the topology no longer lists the node. Its ID stays reserved.
	Removed bool `yaml:"removed,omitempty"`
}

// GetNode returns the member as an entry of the cluster map.
func (m *Member) GetNode() cluster.Node {
	return cluster.Node{ID: m.ID, Name: m.Name, Site: m.Site, Address: m.Address, Metadata: m.Metadata}
}

// LoadMembers reads and validates the file at path.
func LoadMembers(path string) (*Members, error) {
	members := new(Members)
	if err := yamlfile.Load(path, members); err != nil {
		return nil, fmt.Errorf("load member list: %w", err)
	}
	if members.Version != MembersVersion {
		return nil, fmt.Errorf("member list %s has version %d, expected %d: %w", path, members.Version, MembersVersion, object.ErrInvalid)
	}
	for index, member := range members.Nodes {
		if int(member.ID) != index+1 || member.Site < 0 || member.Site >= cluster.SiteCount {
			return nil, fmt.Errorf("member list %s: nodes[%d] has id %d and site %d, expected id %d and site 0, 1 or 2: %w",
				path, index, member.ID, member.Site, index+1, object.ErrInvalid)
		}
	}
	return members, nil
}

// BuildMap returns an initial cluster map of the members for which include is true.
func (m *Members) BuildMap(include func(*Member) bool) *cluster.Map {
	initial := new(cluster.Map)
	for index := range m.Nodes {
		if member := &m.Nodes[index]; include(member) {
			initial.Nodes = append(initial.Nodes, member.GetNode())
		}
	}
	return initial
}

// BuildInitialMap returns the members with which a bootstrap creates the cluster. Those are the
// members of the first bootstrap, or all current ones once one of those has been removed.
func (m *Members) BuildInitialMap() *cluster.Map {
	if slices.ContainsFunc(m.Nodes, func(member Member) bool { return member.Removed && !member.Joined }) {
		return m.BuildMap(func(member *Member) bool { return !member.Removed })
	}
	return m.BuildMap(func(member *Member) bool { return !member.Joined })
}

// GetMetadataNodes returns the metadata nodes that have not been removed.
func (m *Members) GetMetadataNodes() (ids []cluster.NodeID) {
	for _, member := range m.Nodes {
		if member.Metadata && !member.Removed {
			ids = append(ids, member.ID)
		}
	}
	return ids
}
