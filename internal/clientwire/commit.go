package clientwire

import (
	"tierstore.example/tierstore/internal/codec"
	"tierstore.example/tierstore/internal/object"
)

// Mutation is an object.Mutation whose content a node has yet to resolve.
type Mutation struct {
	Kind         object.MutationKind
	Key          string
	Number       int64
	Value        Value
	Attributes   object.Attributes
	Mask         object.AttributeMask
	FileID       uint64
	KeepIdentity bool
}

// Code implements codec.Message.
func (m *Mutation) Code(c *codec.Coder) {
	codec.Uint(c, &m.Kind)
	codec.String(c, &m.Key)
	codec.Int(c, &m.Number)
	m.Value.Code(c)
	m.Attributes.Code(c)
	codec.Uint(c, &m.Mask)
	codec.Uint(c, &m.FileID)
	codec.Bool(c, &m.KeepIdentity)
}

// Resolve returns the mutation with value as its content.
func (m *Mutation) Resolve(value object.Value) object.Mutation {
	return object.Mutation{
		Kind: m.Kind, Key: m.Key, Number: m.Number, Value: value,
		Attributes: m.Attributes, Mask: m.Mask, FileID: m.FileID, KeepIdentity: m.KeepIdentity,
	}
}

// CommitRequest is a transaction. Every retry sends the same request.
type CommitRequest struct {
	ID         object.TransactionID
	Deadline   object.Timestamp
	WallTime   int64
	Conditions []object.Condition
	Mutations  []Mutation
}

// Code implements codec.Message.
func (r *CommitRequest) Code(c *codec.Coder) {
	r.ID.Code(c)
	codec.Uint(c, &r.Deadline)
	codec.Int(c, &r.WallTime)
	codec.Messages(c, &r.Conditions)
	codec.Messages(c, &r.Mutations)
}

// CommitReply is the outcome of one submission. The node appends one condition
// for each distinct Source to those of the request, and reports the key of the
// operation that failed.
//
// A node that fails the request with any error but object.ErrUnknownOutcome
// guarantees that this request will never cause the transaction to apply.
type CommitReply struct {
	Outcome   object.Outcome
	FailedKey string
}

// Code implements codec.Message.
func (r *CommitReply) Code(c *codec.Coder) {
	r.Outcome.Code(c)
	codec.String(c, &r.FailedKey)
}

// UploadRequest stores one block.
type UploadRequest struct {
	Data []byte
}

// Code implements codec.Message.
func (r *UploadRequest) Code(c *codec.Coder) { codec.Bytes(c, &r.Data) }
