package clientwire

import (
	"github.com/zeebo/xxh3"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
)

// NodeList is the part of a cluster.Map that a client needs to reach the nodes.
type NodeList struct {
	// MapVersion orders lists, and Hash identifies Nodes. Most versions of the map have the same nodes.
	MapVersion, Hash uint64
	Nodes            []ListedNode
}

// NewNodeList returns the nodes of m.
func NewNodeList(m *cluster.Map) *NodeList {
	list := new(NodeList)
	for _, node := range m.Nodes {
		list.Nodes = append(list.Nodes, ListedNode{ID: node.ID, Name: node.Name, Site: node.Site, Address: node.Address})
	}
	list.Hash = xxh3.Hash(codec.Append(nil, list))
	list.MapVersion = m.Version
	return list
}

// Code implements codec.Message.
func (l *NodeList) Code(c *codec.Coder) {
	codec.Uint(c, &l.MapVersion)
	codec.Uint(c, &l.Hash)
	codec.Messages(c, &l.Nodes)
}

// ListedNode is one element of a NodeList.
type ListedNode struct {
	ID      cluster.NodeID
	Name    string
	Site    int
	Address string
}

// Code implements codec.Message.
func (n *ListedNode) Code(c *codec.Coder) {
	codec.Uint(c, &n.ID)
	codec.String(c, &n.Name)
	codec.Int(c, &n.Site)
	codec.String(c, &n.Address)
}
