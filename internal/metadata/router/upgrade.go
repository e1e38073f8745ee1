package router

import (
	"context"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/control"
)

// RaiseClusterVersion commits version, which every node must support, as the cluster version.
func (r *Router) RaiseClusterVersion(ctx context.Context, version protocol.Version) error {
	return r.proposeCommand(ctx, control.Command{Kind: control.RaiseClusterVersion, ClusterVersion: version})
}

// DescribeNode puts the rack, the weight and the storage epoch of node into the cluster map.
func (r *Router) DescribeNode(ctx context.Context, node cluster.Node) error {
	return r.proposeCommand(ctx, control.Command{Kind: control.DescribeNode, Node: node})
}
