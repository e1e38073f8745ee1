// Package transporttest connects several Networks in one process, over loopback.
package transporttest

import (
	"fmt"
	"net"
	"testing"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/dev/faulttable"
	"tierstore.example/tierstore/internal/rpc/security"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// Cluster is a set of Networks that the test's cleanup closes.
type Cluster struct {
	// Map has only Nodes. Node IDs count from 1, site by site, and the first three
	// nodes of each site are metadata nodes.
	Map *cluster.Map
	// Networks is parallel to Map.Nodes: node id is at index id-1.
	Networks  []*transport.Network
	Faults    *faulttable.Table
	Authority *security.Authority

	t testing.TB
}

// Start starts nodesPerSite Networks in each of the three sites, with no delay.
func Start(t testing.TB, nodesPerSite int) *Cluster {
	t.Helper()
	authority, err := security.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Map: new(cluster.Map), Faults: new(faulttable.Table), Authority: authority, t: t}
	var listeners []net.Listener
	for index := range cluster.SiteCount * nodesPerSite {
		site, indexInSite := index/nodesPerSite, index%nodesPerSite
		listeners = append(listeners, c.listen(reserveAddress(t)))
		c.Map.Nodes = append(c.Map.Nodes, cluster.Node{
			ID: cluster.NodeID(index + 1), Name: fmt.Sprintf("s%dn%d", site, indexInSite), Site: site,
			Address: listeners[index].Addr().String(), Metadata: indexInSite < 3,
		})
	}
	for index, node := range c.Map.Nodes {
		c.Networks = append(c.Networks, c.startNetwork(node, listeners[index]))
	}
	return c
}

func (c *Cluster) listen(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		c.t.Fatal(err)
	}
	return listener
}

func (c *Cluster) startNetwork(node cluster.Node, listener net.Listener) *transport.Network {
	identity := c.IssueIdentity(security.Credential{Name: node.Name, Node: node.ID, Site: node.Site})
	network, err := transport.New(transport.Config{Identity: identity, Listener: listener, Initial: c.Map, Faults: c.Faults})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(network.Close)
	return network
}

// GetMap implements cluster.Source.
func (c *Cluster) GetMap() *cluster.Map { return c.Map }

// GetNetwork returns the Network of node id.
func (c *Cluster) GetNetwork(id cluster.NodeID) *transport.Network { return c.Networks[id-1] }

// Restart replaces the Network of node id with one that has no handlers.
func (c *Cluster) Restart(id cluster.NodeID) *transport.Network {
	c.Networks[id-1].Close()
	node := c.Map.Nodes[id-1]
	c.Networks[id-1] = c.startNetwork(node, c.listen(node.Address))
	return c.Networks[id-1]
}

// IssueIdentity returns an identity that the cluster trusts.
func (c *Cluster) IssueIdentity(credential security.Credential) *security.Identity {
	identity, err := c.Authority.IssueIdentity(credential)
	if err != nil {
		c.t.Fatal(err)
	}
	return identity
}

// SetSiteCut cuts or restores every link between site and the other sites.
func (c *Cluster) SetSiteCut(site int, isCut bool) {
	for _, from := range c.Map.Nodes {
		for _, to := range c.Map.Nodes {
			if (from.Site == site) != (to.Site == site) {
				c.Faults.SetCut(from.ID, to.ID, isCut)
			}
		}
	}
}
