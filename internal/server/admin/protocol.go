// Package admin is the administration protocol: its methods, its client, and
// the assessment of a cluster's status. Messages are JSON, since none is hot.
package admin

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// None is an empty request or response.
type None struct{}

// StatusRequest selects the detail of a status.
type StatusRequest struct {
	// SamplePrefixes selects the Prometheus samples to include, by name.
	SamplePrefixes []string `json:"sample_prefixes,omitempty"`
	// NeedsDiagnosis asks for the Diagnosis of a status.
	NeedsDiagnosis bool `json:"needs_diagnosis,omitempty"`
	// ReloadsSecrets makes a node read its secret file first, instead of within 2 s.
	ReloadsSecrets bool `json:"reloads_secrets,omitempty"`
	// SkipsDiskProbe makes a node answer from what it knows of its blocks, without listing or reading any.
	SkipsDiskProbe bool `json:"skips_disk_probe,omitempty"`
}

// DrainRequest starts or cancels moving all replicas off a node.
type DrainRequest struct {
	Node       cluster.NodeID `json:"node"`
	IsDraining bool           `json:"draining"`
}

// BootstrapStatus answers Bootstrap.
type BootstrapStatus struct {
	// Existing says how the node knows that a cluster exists. It is empty if the node is creating one.
	Existing string `json:"existing,omitempty"`
}

// The procedures.
var (
	CheckReady    = transport.NewProcedure[None, None](transport.MethodAdminCheckReady, transport.AccessObserver)
	GetNodeStatus = transport.NewProcedure[StatusRequest, *NodeStatus](
		transport.MethodAdminGetNodeStatus, transport.AccessObserver)
	GetClusterStatus = transport.NewProcedure[StatusRequest, *ClusterStatus](
		transport.MethodAdminGetClusterStatus, transport.AccessObserver)
	ClearCaches      = transport.NewProcedure[None, None](transport.MethodAdminClearCaches, transport.AccessAdmin)
	MeasureRoundTrip = transport.NewProcedure[cluster.NodeID, time.Duration](
		transport.MethodAdminMeasureRoundTrip, transport.AccessAdmin)
	SetDraining = transport.NewProcedure[DrainRequest, None](
		transport.MethodAdminSetDraining, transport.AccessAdmin)
	RemoveNode = transport.NewProcedure[cluster.NodeID, None](
		transport.MethodAdminRemoveNode, transport.AccessAdmin)
	// ConfirmRedundancy takes the LostDisk.Incarnation of the node under which the cluster had no risk.
	ConfirmRedundancy = transport.NewProcedure[uint64, None](transport.MethodAdminConfirmRedundancy, transport.AccessNode)
	// Revoke takes certificate serials, and returns all that are revoked.
	Revoke = transport.NewProcedure[[]string, []string](transport.MethodAdminRevoke, transport.AccessAdmin)
	// Bootstrap takes the deployment's metadata nodes, and creates the cluster if all of them have reported an empty disk.
	Bootstrap = transport.NewProcedure[[]cluster.NodeID, BootstrapStatus](transport.MethodAdminBootstrap, transport.AccessAdmin)
	// FinalizeUpgrade raises the cluster version to the target, and returns the status before that.
	FinalizeUpgrade = transport.NewProcedure[None, UpgradeStatus](
		transport.MethodAdminFinalizeUpgrade, transport.AccessAdmin)
)
