package clientcore

import (
	"context"

	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// observeCluster records the log time and the cluster version of hello.
func (p *pool) observeCluster(hello *clientwire.HelloReply) {
	p.setLogTime(hello.LogTime)
	for known := p.clusterVersion.Load(); known < uint32(hello.ClusterVersion); known = p.clusterVersion.Load() {
		p.clusterVersion.CompareAndSwap(known, uint32(hello.ClusterVersion))
	}
}

// GetClusterVersion returns a version that the cluster has reached. It may lag a few seconds behind
// the finalization of an upgrade. It asks a node only if the client has not heard from one for that long.
func (c *Client) GetClusterVersion(ctx context.Context) (protocol.Version, error) {
	if protocol.Version(c.pool.clusterVersion.Load()) < protocol.Newest {
		if _, err := c.pool.getLogTime(ctx); err != nil {
			return 0, err
		}
	}
	return max(protocol.First, protocol.Version(c.pool.clusterVersion.Load())), nil
}

// dropWriteClocks gives mutations the form that the executors record before protocol.V6.
func (c *Client) dropWriteClocks(mutations []clientwire.Mutation) {
	if protocol.Version(c.pool.clusterVersion.Load()) < protocol.V6 {
		for index := range mutations {
			mutations[index].DropWriteClock()
		}
	}
}
