package router

import (
	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/metadata/executor"
	"tierstore.example/tierstore/internal/metadata/replica"
	"tierstore.example/tierstore/internal/rpc/cachelease"
)

type heartbeatRequest struct {
	Incarnation, MapVersion uint64
	// LogTime is the sender's estimate, or zero.
	LogTime       object.Timestamp
	IsDiskStalled bool
}

func (m *heartbeatRequest) Code(c *codec.Coder) {
	codec.Fixed64(c, &m.Incarnation)
	codec.Uint(c, &m.MapVersion)
	codec.Uint(c, &m.LogTime)
	codec.Bool(c, &m.IsDiskStalled)
}

type heartbeatResponse struct {
	LogTime   object.Timestamp
	IsServing bool
	// Stall is the result of replica.Replica.GetStall.
	Stall string
	// State is the encoded control.State, if needsMapUpdate holds.
	State []byte
	// IsDelta says that State lists only the nodes that differ from MapVersion.
	IsDelta bool
	// Suspects is the result of Router.GetSuspects.
	Suspects []cluster.NodeID
}

func (m *heartbeatResponse) Code(c *codec.Coder) {
	codec.Uint(c, &m.LogTime)
	codec.Bool(c, &m.IsServing)
	codec.String(c, &m.Stall)
	codec.Bytes(c, &m.State)
	codec.Bool(c, &m.IsDelta)
	if c.Includes(protocol.V6) {
		codec.Slice(c, &m.Suspects, codec.Uint)
	}
}

type lookupRequest struct {
	// Lookup.From is not encoded.
	replica.Lookup
	// CachedRevision is the revision of the caller's copy, or zero.
	CachedRevision object.Timestamp
}

func (m *lookupRequest) Code(c *codec.Coder) {
	codec.String(c, &m.Key)
	codec.Uint(c, &m.At)
	m.Request.Code(c)
	codec.Uint(c, &m.CachedRevision)
}

type lookupResponse struct {
	// IsUnchanged says that the record has CachedRevision. Record is then omitted.
	IsUnchanged bool
	Record      *object.Record
	cachelease.Reply
}

func (m *lookupResponse) Code(c *codec.Coder) {
	codec.Bool(c, &m.IsUnchanged)
	codec.Optional(c, &m.Record)
	m.Reply.Code(c)
}

func newLookupResponse(request *lookupRequest, record *object.Record, reply cachelease.Reply) *lookupResponse {
	if request.CachedRevision != 0 && record.GetRevision() == request.CachedRevision {
		return &lookupResponse{IsUnchanged: true, Reply: reply}
	}
	return &lookupResponse{Record: record, Reply: reply}
}

type holdersResponse struct {
	Nodes []cluster.NodeID
}

func (m *holdersResponse) Code(c *codec.Coder) { codec.Slice(c, &m.Nodes, codec.Uint) }

type snapshotResponse struct {
	Timestamp object.Timestamp
}

func (m *snapshotResponse) Code(c *codec.Coder) { codec.Uint(c, &m.Timestamp) }

type listRequest struct {
	Partition cluster.Partition
	object.ListRequest
	ResumeKey string
}

func (m *listRequest) Code(c *codec.Coder) {
	m.Partition.Code(c)
	m.ListRequest.Code(c)
	if c.Includes(protocol.V6) {
		codec.String(c, &m.ResumeKey)
	}
}

type submitRequest struct {
	// Transaction is an encoded object.Transaction.
	Transaction []byte
	// Checksum is that of the transaction.
	Checksum uint64
}

func (m *submitRequest) Code(c *codec.Coder) {
	codec.Bytes(c, &m.Transaction)
	if c.Includes(protocol.V5) {
		codec.Fixed64(c, &m.Checksum)
	}
}

// isDamaged reports whether the encoded transaction has a Checksum that it no longer matches.
func (m *submitRequest) isDamaged() bool {
	transaction := object.Transaction{Checksum: m.Checksum}
	return m.Checksum != 0 && (codec.Decode(m.Transaction, &transaction) != nil || transaction.IsDamaged())
}

// awaitRequest names a transaction that another node has been sent.
type awaitRequest struct {
	ID            object.TransactionID
	Deadline      object.Timestamp
	DecidingSlots cluster.SlotSet
}

func (m *awaitRequest) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Uint(c, &m.Deadline)
	codec.Uint(c, &m.DecidingSlots)
}

type scanRequest struct {
	Partition cluster.Partition
	Cursor    executor.Cursor
	Prefix    string
	At        object.Timestamp
}

func (m *scanRequest) Code(c *codec.Coder) {
	m.Partition.Code(c)
	m.Cursor.Code(c)
	codec.String(c, &m.Prefix)
	codec.Uint(c, &m.At)
}

type scanInlineRequest struct {
	Partition cluster.Partition
	After     string
	MaxBytes  int
}

func (m *scanInlineRequest) Code(c *codec.Coder) {
	m.Partition.Code(c)
	codec.String(c, &m.After)
	codec.Int(c, &m.MaxBytes)
}

type recordsResponse struct {
	Records []object.KeyedRecord
}

func (m *recordsResponse) Code(c *codec.Coder) { codec.Messages(c, &m.Records) }

type usageRequest struct {
	Partition cluster.Partition
}

func (m *usageRequest) Code(c *codec.Coder) { m.Partition.Code(c) }
