// Package clientwire defines the messages between clients and nodes.
package clientwire

import (
	"time"

	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// ProtocolVersion is the version of the messages in this package.
const ProtocolVersion = 1

// The transport methods, each with its request and reply.
const (
	MethodHello       = 70 + iota // HelloRequest, HelloReply
	MethodRead                    // ReadRequest, ReadReply
	MethodReadValue               // Value, DataReply
	MethodList                    // object.ListRequest, object.ListPage
	MethodSnapshot                // codec.Empty, SnapshotReply
	MethodCommit                  // CommitRequest, CommitReply
	MethodUpload                  // UploadRequest, Segment
	MethodAcquireTurn             // TurnRequest, codec.Empty
	MethodReleaseTurn             // TurnRequest, codec.Empty
	MethodLocate                  // LocateRequest, LocateReply
	MethodScan                    // ScanRequest, ScanReply
	MethodUsage                   // codec.Empty, object.Usage
)

// Limits of the protocol.
const (
	// BlockSize is the largest upload in one request.
	BlockSize = 4 << 20
	// MaxReadSize bounds the content in one reply.
	MaxReadSize = 4 << 20
	// MaxReadCount bounds the keys in one ReadRequest.
	MaxReadCount = 256
	// TransactionLifetime is the log time during which a commit may be retried.
	TransactionLifetime = 15 * time.Second
)

// HelloRequest opens a conversation and probes a node's health.
type HelloRequest struct {
	ProtocolVersion uint32
}

// Code implements codec.Message.
func (r *HelloRequest) Code(c *codec.Coder) { codec.Uint(c, &r.ProtocolVersion) }

// HelloReply comes only from a node that is serving.
type HelloReply struct {
	LogTime object.Timestamp
	// Prefix and IsReadOnly are the restrictions of the caller's credential.
	Prefix     string
	IsReadOnly bool
}

// Code implements codec.Message.
func (r *HelloReply) Code(c *codec.Coder) {
	codec.Uint(c, &r.LogTime)
	codec.String(c, &r.Prefix)
	codec.Bool(c, &r.IsReadOnly)
}

// SnapshotReply names a snapshot that covers every result seen so far.
type SnapshotReply struct {
	At object.Timestamp
}

// Code implements codec.Message.
func (r *SnapshotReply) Code(c *codec.Coder) { codec.Uint(c, &r.At) }
