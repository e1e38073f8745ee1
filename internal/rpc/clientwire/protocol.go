// Package clientwire defines the messages between clients and nodes.
package clientwire

import (
	"time"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
)

// Limits of the protocol.
const (
	// BlockSize is the largest upload in one request.
	BlockSize = 4 << 20
	// MaxReadSize bounds the content in one reply.
	MaxReadSize = 4 << 20
	// MaxDirectReadSize bounds the range that a Read returns directly. A longer
	// one would delay the small requests that share its connection.
	MaxDirectReadSize = 1 << 20
	// MaxLayoutLength bounds the segments of Result.Layout.
	MaxLayoutLength = 1024
	// MaxBoundSize is the largest object of which a client gets a binding.
	MaxBoundSize = 64 << 10
	// MaxReadCount bounds the keys in one ReadRequest.
	MaxReadCount = 256
	// TransactionLifetime is the log time during which a commit may be retried.
	TransactionLifetime = 15 * time.Second
	// MaxClockError is how far a client's estimate of log time may be ahead.
	MaxClockError = 5 * time.Second
	// MaxCommitInlineSize bounds the bytes that a client puts into one log entry,
	// and likewise the bytes that a node copies into it. The rest goes to blocks.
	MaxCommitInlineSize = 1 << 20
	// UploadLifetime is the log time within which an uploaded block must be committed.
	UploadLifetime = 5 * time.Minute
	// StagingLifetime is the log time after which an unchanged staging object is deleted.
	StagingLifetime = time.Hour
)

const (
	// ReservedPrefix starts the keys of internal objects.
	ReservedPrefix = object.ReservedPrefix
	// RootKey holds the attributes of the root directory, which has no marker.
	RootKey = object.RootKey
	// StagingPrefix starts the keys that keep the blocks of long uploads alive.
	StagingPrefix = ReservedPrefix + "uploads/"
)

// HelloRequest opens a conversation and probes a node's health.
type HelloRequest struct {
	// HomesHash is the HelloReply.HomesHash that the client has for the node's site, or zero.
	HomesHash uint64
	// KnownNodes is the client's list without its Nodes, or nil if the client needs no list.
	KnownNodes *NodeList
}

// Code implements codec.Message.
func (r *HelloRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.HomesHash)
	codec.Optional(c, &r.KnownNodes)
}

// HelloReply comes only from a node that is serving.
type HelloReply struct {
	LogTime object.Timestamp
	// Prefix and IsReadOnly are the restrictions of the caller's credential.
	Prefix     string
	IsReadOnly bool
	// LocalPartitions has an element for each partition, which says whether the
	// node runs its executor. It is empty if clients should not prefer such nodes.
	LocalPartitions []bool
	// Node is the ID by which blocks are placed on the node.
	Node cluster.NodeID
	// IsReserved asks clients to prefer the site's other nodes.
	IsReserved bool
	// HomesHash identifies the cluster.SiteHomes of the node's site. It is zero if the homes are the executors.
	HomesHash uint64
	// Homes has the address hashes of each group, if HomesHash differs from that of the request.
	Homes [][]uint64
	// Nodes is set if it is newer than the request's KnownNodes and differs from it.
	Nodes *NodeList
	// ClusterVersion is zero in the reply of a node from before protocol.V5.
	ClusterVersion protocol.Version
	// Weight is that by which blocks are placed on the node.
	Weight cluster.Weight
	// IsVoter says that the site's other voters watch the node, and that it watches them.
	IsVoter bool
	// Suspects lists the voters that the node has just found silent.
	Suspects []cluster.NodeID
	// RemoteLookupTime is zero unless the node's site sends all lookups to other sites, and is then their round trip.
	RemoteLookupTime time.Duration
}

// Code implements codec.Message.
func (r *HelloReply) Code(c *codec.Coder) {
	codec.Uint(c, &r.LogTime)
	codec.String(c, &r.Prefix)
	codec.Bool(c, &r.IsReadOnly)
	codec.Slice(c, &r.LocalPartitions, codec.Bool)
	codec.Uint(c, &r.Node)
	codec.Bool(c, &r.IsReserved)
	codec.Uint(c, &r.HomesHash)
	codec.Slice(c, &r.Homes, func(c *codec.Coder, group *[]uint64) { codec.Slice(c, group, codec.Uint) })
	codec.Optional(c, &r.Nodes)
	if c.Includes(protocol.V5) {
		codec.Uint(c, &r.ClusterVersion)
	}
	if c.Includes(protocol.V6) {
		codec.Uint(c, &r.Weight)
		codec.Bool(c, &r.IsVoter)
		codec.Slice(c, &r.Suspects, codec.Uint)
		codec.Int(c, &r.RemoteLookupTime)
	}
}

// SnapshotReply names a snapshot that covers every result seen so far.
type SnapshotReply struct {
	At object.Timestamp
}

// Code implements codec.Message.
func (r *SnapshotReply) Code(c *codec.Coder) { codec.Uint(c, &r.At) }
