package clienttest

import "tierstore.example/tierstore/internal/base/protocol"

// AnnounceClusterVersion makes every node report version to its clients. The rules of execution stay those of Options.ClusterVersion.
func (c *Cluster) AnnounceClusterVersion(version protocol.Version) {
	for index := range c.nodes {
		c.network.GetNetwork(c.network.Map.Nodes[index].ID).RaiseClusterVersion(version)
	}
}
